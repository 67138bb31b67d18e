package halyard.engine.matcher;

import halyard.book.Books;
import halyard.book.memory.BookMemory;
import halyard.journal.Anchor;
import halyard.journal.Batch;
import halyard.journal.ReplicaIdentity;
import halyard.orders.EncodedLists;
import halyard.orders.Era;
import halyard.orders.FeatureLevel;
import halyard.orders.HistoryCut;
import halyard.orders.SessionRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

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

    /** The last batch's time. It is 0 before {@link FeatureLevel#CUTS}, since older checkpoints lack it. */
    public long journalMicros;

    /** See {@link UncountedTime}. It is no part of a checkpoint. */
    long uncountedMicros;

    public long position;
    public long historyOffset;
    /** Covers every event so far. */
    public long eventDigest;

    /**
     * From this position on, an event without a latest ID is of an order that has had no amendment. It is out of reach until
     * the {@link TrailRestorer} has finished. It changes no event, and a later one is true too, so replicas need not agree on it.
     */
    public long trailsWholeFrom = Long.MAX_VALUE;

    /** The {@link MarketControl.ByPrimary} entries that this replica has asked for and not yet matched. It changes no event. */
    int ticksInFlight;

    private int featureLevel = FeatureLevel.FIRST;

    public MatchedState(Books books, SessionRecords sessions) {
        this.books = books;
        this.sessions = sessions;
        books.setSweptOrders(sweeps.ordersUnder(books.rules()), sweeps.disconnectedUnder(books.rules()));
        books.rules().setFeatureLevel(featureLevel);
    }

    public static MatchedState empty(long hashSeed, BookMemory memory) {
        var books = new Books(hashSeed, memory);
        return new MatchedState(books, new SessionRecords(books.sessionRows()));
    }

    public int featureLevel() {
        return featureLevel;
    }

    public boolean hasAllTrails() {
        return trailsWholeFrom != Long.MAX_VALUE;
    }

    void onAllTrails() {
        if (featureLevel >= FeatureLevel.TRAILS) {
            trailsWholeFrom = Math.min(trailsWholeFrom, position + 1);
        }
    }

    /** It never falls. */
    public void raiseFeatureLevel(int level) {
        FeatureLevel.requireKnown(level);
        if (featureLevel < FeatureLevel.COUNTED_POSITIONS && level >= FeatureLevel.COUNTED_POSITIONS) {
            // Half a day's trades would give a flat account a position, so books in use wait for a recount.
            // A checkpoint is loaded at position 0, and its books already know the place.
            books.countEveryFirmFrom(position == 0 || sequences().isEmpty() ? position : Long.MAX_VALUE);
        }
        featureLevel = Math.max(featureLevel, level);
        books.rules().setFeatureLevel(featureLevel);
        if (level >= FeatureLevel.TRAILS) {
            books.keepTrails();
            if (books.openOrderCount() == 0) {
                onAllTrails();
            }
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

    /** Moves past a start record's position. */
    void startEpoch(DirectBuffer buffer, int batch) {
        raiseFeatureLevel(Batch.featureLevel(buffer, batch));
        books.startEpoch(Batch.timeMicros(buffer, batch));
        int era = Era.of(Batch.epoch(buffer, batch));
        if (era > Era.of(journalEpoch) && featureLevel >= FeatureLevel.CUTS) {
            books.rules()
                    .apply(new HistoryCut(
                            era,
                            Era.of(journalEpoch),
                            position,
                            Batch.positionsInDoubt(buffer, batch),
                            journalMicros,
                            sequences(),
                            Batch.barsOrders(buffer, batch)));
        }
        position++;
    }

    /** Of each book that has had a step. */
    private NavigableMap<Integer, Long> sequences() {
        var sequences = new TreeMap<Integer, Long>();
        books.forEachSequence(sequences::put);
        return sequences;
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
                keys.stream()
                        .map(key -> sessions.of(key, position))
                        .map(record -> record.atLevel(featureLevel))
                        .toList(),
                SessionRecord::write);
    }
}
