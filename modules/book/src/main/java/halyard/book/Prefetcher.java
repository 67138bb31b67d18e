package halyard.book;

import halyard.orders.Action;
import halyard.orders.Side;

/**
 * Loads the memory that a group of actions is about to need. Matching one action is a chain of cache misses, each
 * waiting for the last. Taking one link of every action's chain at a time lets the processor overlap them.
 */
final class Prefetcher {
    private final RestingOrders resting;
    private final OrderTable orders;
    private final int[] found = new int[Books.PREFETCH_GROUP];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Prefetcher(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
    }

    void prefetch(Action[] actions, int count) {
        OrderIndex index = resting.index();
        for (int i = 0; i < count; i++) {
            Action action = actions[i];
            found[i] =
                    index.bucketOf(action.account, action.instrument, action.hasRef() ? action.refId : action.clientId);
        }
        long sum = 0;
        int named = 0;
        for (int i = 0; i < count; i++) {
            int order = index.head(found[i]);
            found[named] = order;
            named += actions[i].hasRef() && order != Slab.NONE ? 1 : 0;
        }
        for (int i = 0; i < named; i++) {
            sum += orders.next(found[i]) + orders.stamp(found[i]);
        }
        for (int i = 0; i < count; i++) {
            Book book = resting.existingBook(actions[i].instrument);
            sum += book == null
                    ? 0
                    : book.ladder(Side.BUY).touchRoot() + book.ladder(Side.SELL).touchRoot();
        }
        for (int i = 0; i < named; i++) {
            int order = found[i];
            int neighbour = Math.max(orders.previous(order), orders.next(order));
            sum += resting.ladderOf(order).rank(orders.level(order))
                    + (neighbour == Slab.NONE ? 0 : orders.next(neighbour));
        }
        loaded = sum;
    }
}
