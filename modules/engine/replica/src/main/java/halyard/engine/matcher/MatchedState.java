package halyard.engine.matcher;

import halyard.book.BookMemory;
import halyard.book.Books;
import halyard.journal.Anchor;
import halyard.journal.ReplicaIdentity;
import halyard.orders.FeatureLevel;
import org.agrona.collections.Long2LongHashMap;

/** All that follows from the journal up to one batch. It is the same on every replica, and is what a checkpoint holds. */
public final class MatchedState {
    public final Books books;
    /** Each session's last report number. */
    public final Long2LongHashMap reportNumbers;

    public final Sweeps sweeps = new Sweeps();

    /** See {@link ReplicaIdentity#shardMark}. It is 0 when read from a checkpoint of a format before 5. */
    public long shardMark;

    public long journalOffset;
    public int journalChecksum;
    public int journalEpoch;
    public long position;
    public long historyOffset;
    /** Covers every event so far. */
    public long eventDigest;

    /** Spares a primary the work of {@link TrailRestorer}. It changes no event, so replicas need not agree on it. */
    public boolean hasAllTrails;

    private int featureLevel = FeatureLevel.FIRST;

    public MatchedState(Books books, Long2LongHashMap reportNumbers) {
        this.books = books;
        this.reportNumbers = reportNumbers;
    }

    public static MatchedState empty(long hashSeed, BookMemory memory) {
        return new MatchedState(new Books(hashSeed, memory), new Long2LongHashMap(0));
    }

    public int featureLevel() {
        return featureLevel;
    }

    /** It never falls. */
    public void raiseFeatureLevel(int level) {
        featureLevel = Math.max(featureLevel, level);
        if (level >= FeatureLevel.TRAILS) {
            books.keepTrails();
            hasAllTrails |= books.openOrderCount() == 0;
        }
        if (level >= FeatureLevel.DESCRIBED_ORDERS) {
            books.describeOrders();
        }
    }

    public Anchor anchor() {
        return new Anchor(journalOffset, journalChecksum, journalEpoch);
    }

    public long digest() {
        return eventDigest ^ (books.stateHash() + controlsHash());
    }

    /** Covers the rules and the sweeps. It is 0 when there are none, as in a release that had neither. */
    public long controlsHash() {
        return books.rules().hash() + sweeps.hash();
    }

    public long nextReportNumber(int session) {
        long number = reportNumbers.get(session) + 1;
        reportNumbers.put(session, number);
        return number;
    }
}
