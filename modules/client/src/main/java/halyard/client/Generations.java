package halyard.client;

import java.util.BitSet;

/** Numbers a client's connections. They count up from its start, so of two clients the later outranks the other however often that moves. */
final class Generations {
    /** More than the other client will ever move. */
    private static final long LEAP = 1_000_000;

    private final BitSet actedOn = new BitSet();
    private long last;

    Generations(long startedMicros) {
        last = startedMicros;
    }

    long next() {
        return ++last;
    }

    void onActed(int shard) {
        actedOn.set(shard);
    }

    /**
     * Returns whether the client may go on, above that generation. It may be that of a program which has ended, and whose
     * clock was ahead. But where this client has acted, only one that came after it can be ahead. Once it has
     * acted anywhere, it takes a time between its own start and now for a later program's start.
     */
    boolean pass(int shard, long later, long nowMicros) {
        last = Math.max(last, later + LEAP);
        return actedOn.isEmpty() || (!actedOn.get(shard) && later > nowMicros);
    }
}
