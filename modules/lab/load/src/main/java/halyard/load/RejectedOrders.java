package halyard.load;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import org.agrona.collections.LongHashSet;

/** The orders that a sender gave up on, so that it doesn't cancel or change what never was. */
final class RejectedOrders {
    /** An order whose cancel left before its reject came is never removed, so the set starts over at this size. */
    private static final int MAX_ORDERS = 1 << 19;

    private final LongHashSet hashes = new LongHashSet(2 * MAX_ORDERS);

    void add(Action rejected) {
        boolean couldRest = rejected.timeInForce.mayRest();
        if (rejected.kind == ActionKind.NEW && couldRest && rejected.price != Action.MARKET_PRICE) {
            if (hashes.size() == MAX_ORDERS) {
                hashes.clear();
            }
            hashes.add(rejected.clientId.hash(0, rejected.account, rejected.instrument));
        }
    }

    /** Whether the row names a rejected order. A cancel is the last that does. */
    boolean makesMoot(Action row) {
        if (!row.hasRef()) {
            return false;
        }
        long hash = row.refId.hash(0, row.account, row.instrument);
        return row.kind == ActionKind.CANCEL ? hashes.remove(hash) : hashes.contains(hash);
    }
}
