package halyard.engine.sequencer;

import halyard.journal.Journal;
import halyard.replication.Replication;
import halyard.runtime.AckStage;
import halyard.runtime.Loop;
import org.agrona.collections.LongArrayQueue;

/** Times a replica's batches on their way to being synced, final and matched, for the node's metrics. */
public final class BatchTimes {
    /** Past this many, as behind a stuck disk, later batches are timed together. */
    private static final int MAX_UNSYNCED_WORDS = 3 << 12;

    private final Loop loop;
    private final Journal journal;
    private final Replication replication;
    // Each stretch of the journal is its end, its length and when it was noted. An unmatched one also has when it was
    // stamped.
    private final LongArrayQueue unsynced = new LongArrayQueue();
    private final LongArrayQueue unmatched = new LongArrayQueue();
    private long notedEnd;

    public BatchTimes(Loop loop, Journal journal, Replication replication) {
        this.loop = loop;
        this.journal = journal;
        this.replication = replication;
        notedEnd = journal.end();
    }

    void follow(long matchedOffset, long nowNs) {
        if (journal.end() < notedEnd) {
            unsynced.clear();
            notedEnd = journal.end();
        } else if (journal.end() > notedEnd && unsynced.size() < MAX_UNSYNCED_WORDS) {
            note(unsynced, journal.end(), journal.end() - notedEnd, nowNs);
            notedEnd = journal.end();
        }
        while (!unsynced.isEmpty() && unsynced.peekLong() <= journal.synced()) {
            timeOldest(unsynced, AckStage.SYNC, nowNs);
        }
        while (!unmatched.isEmpty() && unmatched.peekLong() <= matchedOffset) {
            long length = timeOldest(unmatched, AckStage.MATCH, nowNs);
            loop.time(AckStage.STAMP_TO_MATCHED, replication.isPrimary(), nowNs - unmatched.pollLong(), length);
        }
    }

    void onFinal(long end, int length, long stampMicros, long nowNs) {
        long ageNs = (loop.wallMicros() - stampMicros) * 1000;
        loop.time(AckStage.STAMP_TO_FINAL, replication.isPrimary(), ageNs, length);
        note(unmatched, end, length, nowNs);
        unmatched.addLong(nowNs - ageNs);
    }

    private static void note(LongArrayQueue stretches, long end, long length, long nowNs) {
        stretches.addLong(end);
        stretches.addLong(length);
        stretches.addLong(nowNs);
    }

    /** Returns its length. */
    private long timeOldest(LongArrayQueue stretches, AckStage stage, long nowNs) {
        stretches.pollLong();
        long length = stretches.pollLong();
        loop.time(stage, replication.isPrimary(), nowNs - stretches.pollLong(), length);
        return length;
    }
}
