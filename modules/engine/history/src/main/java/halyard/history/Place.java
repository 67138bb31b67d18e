package halyard.history;

import halyard.events.EventBlock;

/** What an index entry points to, in one long: a block's offset, an event's start within it, and the entry's kind. */
final class Place {
    /** The action that had the ID. */
    static final int ACTION = 0;
    /** A cancel that reserved the ID. */
    static final int RESERVATION = 1;
    /** The event that ended an order which had rested, and which has filled something. From level 7, an amendment or an expiry will do. */
    static final int ENDING = 2;
    /** Events of any kind, somewhere in the stretch that starts at the offset. See {@link ThinFormat}. */
    static final int STRETCH = 3;

    /** A bust of one of the order's trades. */
    static final int BUST = 4;

    /** Three kinds are still free. Thin entries store none. */
    private static final int KIND_BITS = 3;

    private static final int FORMER_KIND_BITS = 2;
    private static final int BLOCK_SHIFT = KIND_BITS + Integer.numberOfTrailingZeros(EventBlock.MAX_LENGTH);

    private Place() {}

    static long of(long blockOffset, int startInBlock, int kind) {
        return base(blockOffset) | (long) startInBlock << KIND_BITS | kind;
    }

    /** From a place as releases before 0.3.0 stored it. */
    static long ofFormer(long place) {
        return place >>> FORMER_KIND_BITS << KIND_BITS | (place & ((1 << FORMER_KIND_BITS) - 1));
    }

    /** What to subtract to make places relative to an offset. */
    static long base(long offset) {
        return offset << BLOCK_SHIFT;
    }

    static long blockOffset(long place) {
        return place >>> BLOCK_SHIFT;
    }

    static int startInBlock(long place) {
        return (int) (place >>> KIND_BITS) & (EventBlock.MAX_LENGTH - 1);
    }

    static int kind(long place) {
        return (int) place & ((1 << KIND_BITS) - 1);
    }
}
