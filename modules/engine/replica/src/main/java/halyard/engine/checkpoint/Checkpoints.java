package halyard.engine.checkpoint;

import halyard.engine.matcher.MatcherParts;
import halyard.engine.matcher.ShardMatcher;
import halyard.history.DigestAt;
import halyard.orders.FeatureLevel;
import halyard.runtime.Worker;
import org.jspecify.annotations.Nullable;

/** Decides when to write a checkpoint, and puts a finished one in place once it has been loaded on trial and the history under it is on disk. */
public final class Checkpoints {
    private final MatcherParts parts;
    private final Worker worker;
    private @Nullable CheckpointWriter writer;
    private long writersDigest;
    private boolean installing;
    private boolean requested;
    private long installs;
    private long journalOffset;
    private long dueAtOffset;

    public Checkpoints(MatcherParts parts, Worker worker) {
        this.parts = parts;
        this.worker = worker;
        onInstalled(parts.matcher().offset(), 0);
    }

    /** The thread that does all work on checkpoint files, in order. */
    public Worker worker() {
        return worker;
    }

    /** Where a restart would begin to replay. */
    public long journalOffset() {
        return journalOffset;
    }

    /** Changes each time that a new checkpoint is in place. */
    public long installs() {
        return installs;
    }

    /** How much there is of the checkpoint that is being written. */
    public long unfinishedLength() {
        return writer == null ? 0 : writer.length();
    }

    public boolean isIdle() {
        return writer == null && !installing;
    }

    public boolean isInstalling() {
        return installing;
    }

    public void request() {
        requested = true;
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {
        if (installing) {
            return Long.MAX_VALUE;
        }
        if (writer == null) {
            ShardMatcher matcher = parts.matcher();
            boolean due = requested || matcher.offset() >= dueAtOffset;
            if (!due
                    || !matcher.hasWholeHistory()
                    || !matcher.historyCheck().isDone()
                    || parts.sequencer().isDiverged()) {
                return Long.MAX_VALUE;
            }
            requested = false;
            writersDigest = matcher.state().eventDigest;
            writer = new CheckpointWriter(
                    matcher.state(), parts.disk(), worker, parts.settings().chunkBytes());
        }
        if (!writer.isWritten()) {
            return writer.work(nowNs);
        }
        if (writer.loadFailure() != null) {
            // Peers have the same state, so their checkpoints may be no better. Only the journal can then rebuild it.
            parts.loop()
                    .log("keeps its last checkpoint and the journal since, because its new checkpoint can't be loaded: "
                            + writer.loadFailure());
            scheduleAfter(writer.journalOffset, writer.length());
            writer = null;
            return nowNs;
        }
        install(
                CheckpointWriter.UNFINISHED,
                writer.journalOffset,
                new DigestAt(writer.historyOffset, writersDigest),
                writer.length(),
                () -> {});
        writer = null;
        return nowNs;
    }

    /** Makes a synced file the checkpoint. */
    public void install(String name, long atJournalOffset, DigestAt events, long length, Runnable then) {
        installing = true;
        Runnable saveUnchecked = parts.history().archiveProof().saver();
        boolean storesDoubts = parts.matcher().state().featureLevel() >= FeatureLevel.STORED_DOUBTS;
        Runnable rename = () -> {
            if (storesDoubts) {
                saveUnchecked.run(); // No later start makes those blocks again.
            }
            parts.disk().rename(name, CheckpointFile.NAME);
            parts.disk().syncFolder();
            parts.history().saveDigest(events);
        };
        parts.history()
                .sync(() -> worker.run(rename, () -> {
                    onInstalled(atJournalOffset, length);
                    then.run();
                }));
    }

    private void onInstalled(long atJournalOffset, long length) {
        installing = false;
        installs++;
        journalOffset = atJournalOffset;
        scheduleAfter(atJournalOffset, length);
    }

    /** A large checkpoint waits for as much journal, and a random part keeps the replicas from writing together. */
    private void scheduleAfter(long offset, long length) {
        long interval = Math.max(parts.settings().checkpointBytes(), length);
        dueAtOffset = offset + interval + parts.loop().random().nextLong(interval / 2);
    }
}
