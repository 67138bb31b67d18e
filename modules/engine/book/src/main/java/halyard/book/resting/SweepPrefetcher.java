package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;

/**
 * Loads the makers that a large order is about to fill. A level's queue gives one cache miss at a time, so it walks the
 * queues of several levels side by side.
 */
public final class SweepPrefetcher {
    /** The fills that an order makes before it counts as large. */
    public static final int FIRST_FILLS = 32;

    private static final int LEVELS = 16;
    private static final int MAX_STEPS = 2048;

    private final RestingOrders resting;
    private final int[] queues = new int[LEVELS];
    private final long[] places = new long[LEVELS];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    public SweepPrefetcher(RestingOrders resting) {
        this.resting = resting;
    }

    /**
     * Returns after how many more fills to call again. It goes no further into a queue than the fills made so far, because
     * the order may stop at any maker of its own account.
     */
    public int prefetch(long makers, long limit, long quantity, int fillsMade) {
        int queueCount = findQueues(makers, limit, quantity);
        int steps = Math.min(fillsMade, MAX_STEPS);
        int count = 0;
        for (int step = 0; step < steps && queueCount > 0; step++) {
            count += queueCount;
            queueCount = advance(queueCount);
        }
        return queueCount == 0 ? count : steps;
    }

    private int findQueues(long makers, long limit, long quantity) {
        Ladders ladders = resting.ladders();
        int count = 0;
        long left = quantity;
        for (int level = Ladder.best(makers); level != NONE && count < LEVELS && left > 0; ) {
            long at = ladders.at(level);
            if (Node.rank(at) > limit) {
                break;
            }
            queues[count++] = Node.head(at);
            left -= Node.quantity(at);
            level = ladders.after(at);
        }
        return count;
    }

    /** Loads one order of each queue, and returns how many queues go on. */
    private int advance(int queueCount) {
        OrderTable orders = resting.table();
        long sum = 0;
        int going = 0;
        for (int i = 0; i < queueCount; i++) {
            long at = orders.at(queues[i]);
            int next = Order.next(at);
            places[i] = at;
            sum += Order.stamp(at);
            queues[going] = next;
            going += Integer.signum(next);
        }
        for (int i = 0; i < queueCount; i++) {
            sum += orders.warmAround(places[i]);
        }
        for (int i = 0; i < queueCount; i++) {
            places[i] = resting.index().bucketOf(places[i]);
        }
        for (int i = 0; i < queueCount; i++) {
            sum += Order.chain(orders.at(OrderIndex.head(places[i])));
        }
        loaded = sum;
        return going;
    }
}
