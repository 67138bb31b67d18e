package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.orders.CacheLines;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Loads one side's orders shortly before a large order or an uncross fills them. A level's queue gives one cache miss at a time, so it
 * lists several levels' orders side by side. From those lists it loads all that each needs, a group at a time.
 */
public final class SweepPrefetcher {
    /** The orders that an incoming one meets before it counts as large. */
    public static final int FIRST_MEETINGS = 32;

    private static final int LEVELS = 16;
    private static final int MAX_LISTED = 1 << 14;
    private static final int GROUP = 64;
    private static final int LINES_AN_ORDER = 3;

    /** The rest of a bucket is left to its misses. */
    private static final int CHAIN_STEPS = 2;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final CacheLines lines = new CacheLines(GROUP * LINES_AN_ORDER);
    private final IntArrayList[] queues = new IntArrayList[LEVELS];
    /** Each queue's first order that is not listed, if any. */
    private final int[] unlisted = new int[LEVELS];

    private final long[] places = new long[GROUP];
    private long ladder;
    private long limit;
    private int queueCount;

    // The next order to load.
    private int queue;
    private int index;

    private int met;
    private int loadedAhead;

    public SweepPrefetcher(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
        Arrays.setAll(queues, unused -> new IntArrayList());
    }

    /** No order may be created until the last {@link #beforeOrder}. */
    public void begin(long makers, long limitRank) {
        ladder = makers;
        limit = limitRank;
        queue = queueCount;
        met = 0;
        loadedAhead = 0;
    }

    /** Call it once for each of the side's orders, when that has become the first, with the most that is still to be taken. */
    public void beforeOrder(long quantity) {
        if (loadedAhead == 0) {
            if (queue == queueCount) {
                findQueues(quantity);
            }
            loadedAhead = takeGroup();
            load(loadedAhead);
        }
        loadedAhead = Math.max(0, loadedAhead - 1);
        met++;
    }

    private void findQueues(long quantity) {
        Ladders ladders = resting.ladders();
        queue = 0;
        queueCount = 0;
        index = 0;
        long left = quantity;
        for (int level = Ladder.best(ladder); level != NONE && queueCount < LEVELS && left > 0; ) {
            long at = ladders.at(level);
            if (Node.rank(at) > limit) {
                break;
            }
            queues[queueCount].clear();
            unlisted[queueCount++] = Node.head(at);
            left -= Node.quantity(at);
            level = ladders.after(at);
        }
    }

    private int takeGroup() {
        int count = 0;
        while (queue < queueCount && count < GROUP) {
            if (index < queues[queue].size()) {
                places[count++] = orders.at(queues[queue].getInt(index++));
                continue;
            }
            index = 0;
            queues[queue].clear();
            if (unlisted[queue] == NONE) {
                queue++;
            } else {
                listMore();
            }
        }
        return count;
    }

    /** It goes about as far into each queue as the sweep has come, because an order may stop at any maker of its own account. */
    private void listMore() {
        int steps = Math.min(GROUP + met, MAX_LISTED);
        for (int step = 0; step < steps && unlisted[queue] != NONE; step++) {
            for (int i = queue; i < queueCount; i++) {
                if (unlisted[i] != NONE && queues[i].size() < MAX_LISTED) {
                    queues[i].addInt(unlisted[i]);
                    unlisted[i] = Order.next(orders.at(unlisted[i]));
                    lines.add(orders.at(unlisted[i]));
                }
            }
            lines.load();
        }
    }

    private void load(int count) {
        for (int i = 0; i < count; i++) {
            Order.listLines(places[i], lines);
        }
        lines.load();
        for (int i = 0; i < count; i++) {
            // An uncross may have ended an iceberg that was listed again at the back.
            places[i] = OrderTable.isFree(places[i]) ? orders.at(NONE) : places[i];
            lines.add(orders.at(Order.newer(places[i])));
            lines.add(orders.at(Order.older(places[i])));
            lines.add(orders.extraOf(places[i]));
        }
        lines.load();
        for (int i = 0; i < count; i++) {
            places[i] = resting.index().bucketOf(places[i]);
            lines.add(places[i]);
        }
        lines.load();
        for (int step = 0; step < CHAIN_STEPS; step++) {
            for (int i = 0; i < count; i++) {
                places[i] = Order.chainLink(orders.at(OrderIndex.head(places[i])));
                lines.add(places[i]);
            }
            lines.load();
        }
    }
}
