package halyard.gateway.binary;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/** Tells connections of new instruments a few in each turn. A whole shard's, to thousands at once, would hold up every ack. */
final class NewListings {
    private static final int INSTRUMENTS_PER_TURN = 4096;

    /** A write costs as much as this many more instruments in it. */
    private static final int LEAST_COST = 64;

    private final ArrayDeque<IntSupplier> untold = new ArrayDeque<>();

    /** {@code teller} tells one connection, and returns how many instruments that was. */
    void add(IntSupplier teller) {
        untold.add(teller);
    }

    /** Returns whether more are waiting. */
    boolean work() {
        for (int told = 0; told < INSTRUMENTS_PER_TURN && !untold.isEmpty(); ) {
            told += LEAST_COST + untold.remove().getAsInt();
        }
        return !untold.isEmpty();
    }
}
