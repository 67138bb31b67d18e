package halyard.engine.matcher;

import halyard.book.BookMemory;
import halyard.book.Books;
import halyard.journal.Anchor;
import halyard.journal.ReplicaIdentity;
import halyard.orders.EncodedLists;
import halyard.orders.FeatureLevel;
import halyard.orders.SessionRecord;
import java.util.List;

/** All that follows from the journal up to one batch. It is the same on every replica, and is what a checkpoint holds. */
public final class MatchedState {
    public final Books books;
    public final SessionRecords sessions;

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

    /** The {@link MarketControl.ByPrimary} entries that this replica has asked for and not yet matched. It changes no event. */
    int ticksInFlight;

    private int featureLevel = FeatureLevel.FIRST;

    public MatchedState(Books books, SessionRecords sessions) {
        this.books = books;
        this.sessions = sessions;
    }

    public static MatchedState empty(long hashSeed, BookMemory memory) {
        return new MatchedState(new Books(hashSeed, memory), new SessionRecords());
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

    /** A checkpoint of an earlier format has no clock, so it starts with the level. */
    void setClock(long stampMicros) {
        if (featureLevel >= FeatureLevel.MARKETS) {
            books.setClock(stampMicros);
        }
    }

    public Anchor anchor() {
        return new Anchor(journalOffset, journalChecksum, journalEpoch);
    }

    public long digest() {
        return eventDigest ^ (books.stateHash() + controlsHash());
    }

    /** Covers the rules, the sweeps and the sessions' values. It is 0 when there are none, as in the first releases. */
    public long controlsHash() {
        return books.rules().hash() + sweeps.hash() + sessions.hash();
    }

    public byte[] recordsOf(List<Integer> keys) {
        return EncodedLists.encode(
                keys.stream().map(key -> sessions.of(key, position)).toList(), SessionRecord::write);
    }
}
