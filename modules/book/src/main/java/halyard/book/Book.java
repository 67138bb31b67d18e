package halyard.book;

import halyard.orders.Side;

/** One instrument's two sides and its counters. */
final class Book {
    /** What each sequence number adds to the state hash. */
    final long sequenceWeight;

    long sequence;
    int orderCount;

    private final Ladder bids;
    private final Ladder asks;

    Book(int instrument, Slab nodes) {
        sequenceWeight = Hashing.hash(Hashing.hash(instrument)) | 1;
        bids = new Ladder(nodes, Side.BUY);
        asks = new Ladder(nodes, Side.SELL);
    }

    Ladder ladder(Side side) {
        return side == Side.BUY ? bids : asks;
    }
}
