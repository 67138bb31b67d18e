package halyard.engine.matcher;

import halyard.engine.Crossing;
import halyard.engine.Progress;
import halyard.engine.sequencer.DiskSpace;
import halyard.engine.sequencer.MatcherView;
import halyard.history.IdState;
import halyard.journal.Anchor;
import halyard.journal.Journal;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.Directory;
import halyard.orders.DirectoryMark;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.runtime.Mailbox;
import halyard.shardprotocol.Meaning;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The sequencer as the matcher's thread knows it: what it last said, and the ways to tell it something. */
public final class SequencerView {
    /** What the matcher must know of replication. The sequencer sends a new one whenever it changes. */
    public record Standing(
            boolean hasCaughtUp,
            boolean standsAside,
            boolean isDiverged,
            boolean isDiskLow,
            boolean isDiskFull,
            @Nullable Site checkpointSource,
            int incarnation) {

        /** Nothing is written until the disk is known to have room. */
        public static final Standing AT_START = new Standing(false, false, false, true, true, null, 0);

        public static Standing of(Replication replication, DiskSpace space) {
            return new Standing(
                    replication.hasCaughtUp(),
                    replication.standsAside(),
                    replication.isDiverged(),
                    space.isLow(),
                    space.isFull(),
                    replication.checkpointSource(),
                    replication.incarnation());
        }

        /** Like comparing it with {@link #of}, but makes no garbage. */
        public boolean isOf(Replication replication, DiskSpace space) {
            return hasCaughtUp == replication.hasCaughtUp()
                    && standsAside == replication.standsAside()
                    && isDiverged == replication.isDiverged()
                    && isDiskLow == space.isLow()
                    && isDiskFull == space.isFull()
                    && checkpointSource == replication.checkpointSource()
                    && incarnation == replication.incarnation();
        }
    }

    private static final int ANSWER_LENGTH = Long.BYTES + 2;

    private final Mailbox.Sender news;
    private final ByteWriter out = new ByteWriter();
    private final UnsafeBuffer latestProgress = new UnsafeBuffer(new byte[Progress.ENCODED_LENGTH]);
    private final UnsafeBuffer sentProgress = new UnsafeBuffer(new byte[Progress.ENCODED_LENGTH]);

    // Only for the tasks that are posted to the sequencer's thread.
    private final MatcherView otherEnd;
    private final Replication replication;
    private final Journal journal;

    private Standing standing = Standing.AT_START;
    private boolean foundDiverged;

    public SequencerView(Crossing crossing, MatcherView otherEnd, Replication replication, Journal journal) {
        news = crossing.news.sender;
        this.otherEnd = otherEnd;
        this.replication = replication;
        this.journal = journal;
    }

    public Standing standing() {
        return standing;
    }

    void onStanding(Standing latest) {
        standing = latest;
    }

    public boolean isDiverged() {
        return foundDiverged || standing.isDiverged;
    }

    /** See {@link Replication#diverge}. */
    public void diverge(String why) {
        foundDiverged = true;
        news.post(() -> replication.diverge(why));
    }

    /** This thread's last word. See {@link Replication#stop}. */
    public void stop(String why) {
        news.post(() -> {
            otherEnd.onStopped();
            replication.stop(why);
        });
        news.flush();
    }

    /** See {@link Replication#mark}. */
    void mark(long position, long digest) {
        news.post(() -> replication.mark(position, digest));
    }

    /** See {@link Replication#markRest}. */
    void markRest(long position, long digest) {
        news.post(() -> replication.markRest(position, digest));
    }

    /** See {@link Replication#passOver}. */
    public void passOver(Site source) {
        news.post(() -> replication.passOver(source));
    }

    /** See {@link Replication#adopt}. The copy began in the given incarnation. */
    public void adopt(Anchor checkpoint, Site source, int incarnation) {
        news.post(() -> {
            if (incarnation == replication.incarnation() || replication.isOfThisIncarnation(source)) {
                replication.onStateCopied(source);
                replication.adopt(checkpoint);
            } else {
                replication.diverge("it took a checkpoint from " + source + " just as an operator left that out");
            }
        });
    }

    /** Adopts a checkpoint only if the journal already reaches it, and then tells this thread whether it did. */
    public void adoptIfReached(Anchor checkpoint, int incarnation, Consumer<Boolean> then) {
        news.post(() -> {
            boolean reached = incarnation == replication.incarnation() && journal.holdsInTail(checkpoint);
            if (reached) {
                replication.adopt(checkpoint);
            }
            otherEnd.tell(stage -> then.accept(reached));
        });
    }

    /** Tells this thread {@link Replication#heldByPeers}. */
    public void askHeldByPeers(LongConsumer then) {
        news.post(() -> {
            long offset = replication.heldByPeers();
            otherEnd.tell(stage -> then.accept(offset));
        });
    }

    /** Tells this thread {@link Replication#hasBeenLinkedTo}. */
    public void askWhetherLinked(Site peer, long periodNs, Consumer<Boolean> then) {
        news.post(() -> {
            boolean isLinked = replication.hasBeenLinkedTo(peer, periodNs);
            otherEnd.tell(stage -> then.accept(isLinked));
        });
    }

    void answer(long ticket, IdState own, IdState ref) {
        MutableDirectBuffer message = news.claim(ANSWER_LENGTH);
        message.putLong(0, ticket);
        message.putByte(8, (byte) own.ordinal());
        message.putByte(9, (byte) ref.ordinal());
        news.commit(Crossing.ANSWER, ANSWER_LENGTH);
    }

    void meanings(long ticket, Meaning ofReference, Meaning ofRoot) {
        out.wrap(news.claim(Long.BYTES + 2 * Meaning.MAX_ENCODED_LENGTH), 0);
        out.writeWord(ticket, Long.BYTES);
        ofReference.write(out);
        ofRoot.write(out);
        news.commit(Crossing.MEANINGS, out.offset());
    }

    void setAside(long ticket) {
        news.claim(Long.BYTES).putLong(0, ticket);
        news.commit(Crossing.SET_ASIDE, Long.BYTES);
    }

    void onSweepsChanged(Map<Integer, Integer> byFirm) {
        news.post(() -> otherEnd.onSweepsChanged(byFirm));
    }

    void onDirectoryChanged(Directory directory) {
        Map<Integer, DirectoryMark> losses = DirectoryMark.lastLossesIn(directory);
        news.post(() -> otherEnd.accessLosses.set(losses));
    }

    void journalSweepEntries(int epoch, List<Control> entries) {
        news.post(() -> otherEnd.onSweepEntries(epoch, entries));
    }

    /** Sends the progress if it is news, and wakes the sequencer if anything was sent. */
    void report(Progress progress) {
        progress.write(latestProgress);
        if (!Arrays.equals(latestProgress.byteArray(), sentProgress.byteArray())) {
            progress.write(sentProgress);
            progress.write(news.claim(Progress.ENCODED_LENGTH));
            news.commit(Crossing.PROGRESS, Progress.ENCODED_LENGTH);
        }
        news.flush();
    }
}
