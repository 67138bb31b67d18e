package halyard.journal;

import halyard.runtime.Loop;

/**
 * Gets a journal's tail onto the disk. A few new batches go to the node's {@link CommitLog} at once, and to the
 * segments later. Many go straight to the segments, as do those that no ack waits for, and all while the log can't be used.
 *
 * <p>A start believes the log over the segments, but only under the tag in the state file. So after a cut, nothing
 * past it counts as synced until what lies before it is filed and the state has a new tag. A start does the same.
 */
final class GroupCommit {
    private static final long FILING_DELAY_NS = 50_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private enum Tag {
        IN_USE,
        OUTDATED,
        BEING_REPLACED
    }

    private final Loop loop;
    private final StateFile state;
    private final TailRing ring;
    private final SegmentWriter writer;
    private final CommitLog.Lane lane;
    private final Runnable noteSynced;
    private final int mostForTheLog;
    private final int mostUnfiled;
    private Tag tag = Tag.OUTDATED;
    private long offered;
    private long logged;
    private long trustedUpTo;
    private long fileAtNs = NEVER;

    GroupCommit(
            Loop loop,
            JournalSettings settings,
            StateFile state,
            TailRing ring,
            SegmentWriter writer,
            CommitLog.Lane lane,
            Runnable noteSynced) {
        this.noteSynced = noteSynced;
        this.loop = loop;
        this.state = state;
        this.ring = ring;
        this.writer = writer;
        this.lane = lane;
        // So two shards' bursts fit the log's buffer together.
        mostForTheLog = settings.longestLogWrite() / 2 - settings.maxBatch();
        mostUnfiled = settings.maxTransfer() / 4;
    }

    /** The end of the last batch that a start would find. It moves only in {@link #poll} and the writer's callbacks. */
    long synced() {
        long onDisk = Math.max(writer.filed(), logged);
        return tag == Tag.IN_USE ? onDisk : Math.min(onDisk, trustedUpTo);
    }

    /** Whether the log has a write under the state's tag. */
    boolean hasLogged() {
        return tag == Tag.IN_USE && lane.durable() > 0;
    }

    /** Says that a start has found the journal up to an offset, in the segments or the log. */
    void onFound(long offset) {
        offered = offset;
        logged = offset;
        trustedUpTo = offset;
    }

    /** Says that the journal now begins at a checkpoint. */
    void restartAt(long offset) {
        distrustFrom(offset);
        trustedUpTo = offset;
        writer.restartAt(offset);
    }

    /** Says that the bytes from a batch's offset on have changed. */
    void invalidateFrom(long offset) {
        distrustFrom(offset);
        writer.invalidateFrom(offset);
    }

    /** Takes note of the writes that have ended. */
    void poll() {
        lane.onFiled(writer.filed());
        if (tag == Tag.OUTDATED && writer.filed() >= trustedUpTo) {
            state.setLogTag(loop.random().nextLong() | 1);
            tag = Tag.BEING_REPLACED;
        } else if (tag == Tag.BEING_REPLACED && state.isDurable()) {
            lane.restart(state.logTag());
            offered = 0;
            tag = Tag.IN_USE;
        }
        if (tag == Tag.IN_USE) {
            logged = lane.durable();
        }
    }

    void sync(long end) {
        poll();
        long from = Math.max(offered, writer.filed());
        boolean isTaken = tag == Tag.IN_USE
                && state.isDurableButForNotes()
                && end - from <= mostForTheLog
                && (from >= end || lane.offer(ring, from, end));
        if (isTaken) {
            offered = from < end ? end : offered;
            if (!state.isDurable() && !writer.isBusy()) {
                writer.start(writer.filed());
            }
        } else {
            file(end);
        }
    }

    /** Syncs by way of the segments alone. */
    void file(long end) {
        if (!writer.isBusy()) {
            if (writer.filed() < end) {
                noteSynced.run(); // The log has no note of what passes it by.
            }
            writer.start(end);
        }
    }

    /** Brings the segments up to the log in good time. Returns the next deadline. */
    long fileLogged(long nowNs) {

        if (tag != Tag.IN_USE || writer.isBusy() || writer.filed() >= offered) {
            return NEVER;
        }
        fileAtNs = Math.min(fileAtNs, nowNs + FILING_DELAY_NS);
        if (nowNs >= fileAtNs || offered - writer.filed() >= mostUnfiled) {
            fileAtNs = NEVER;
            writer.start(offered);
        }
        return fileAtNs;
    }

    private void distrustFrom(long offset) {
        if (tag == Tag.IN_USE && offered > offset) {
            tag = Tag.OUTDATED;
            trustedUpTo = offset;
        }
        trustedUpTo = Math.min(trustedUpTo, offset);
        logged = Math.min(logged, offset);
    }
}
