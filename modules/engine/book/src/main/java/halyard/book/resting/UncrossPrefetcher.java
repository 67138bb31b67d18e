package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Loads one side's orders shortly before an uncross fills them. A {@link SweepPrefetcher} must walk its queues again and again, since its
 * order may stop anywhere. This one lists several levels' orders once, side by side, and then loads all that each needs from those lists.
 */
public final class UncrossPrefetcher {
    private static final int LEVELS = 16;
    private static final int GROUP = 32;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final long ladder;
    private final long limit;
    private final IntArrayList[] queues = new IntArrayList[LEVELS];
    private final int[] heads = new int[LEVELS];
    private final long[] places = new long[GROUP];

    // The next order to load.
    private int queue = LEVELS;
    private int index;

    private int loadedAhead;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    public UncrossPrefetcher(RestingOrders resting, long ladder, long price) {
        this.resting = resting;
        this.ladder = ladder;
        orders = resting.table();
        limit = Ladder.rankOf(ladder, price);
        Arrays.setAll(queues, unused -> new IntArrayList());
    }

    /** Call it once for each of the side's orders, when that has become the first. */
    public void beforeOrder() {
        if (loadedAhead == 0) {
            if (queue == LEVELS) {
                listNextLevels();
            }
            loadGroup();
        }
        loadedAhead = Math.max(0, loadedAhead - 1);
    }

    private void listNextLevels() {
        Ladders ladders = resting.ladders();
        int count = 0;
        for (int level = Ladder.best(ladder);
                count < LEVELS && level != NONE && Node.rank(ladders.at(level)) <= limit;
                level = ladders.after(ladders.at(level))) {
            heads[count++] = Node.head(ladders.at(level));
        }
        for (IntArrayList each : queues) {
            each.clear();
        }
        for (boolean more = true; more; ) {
            more = false;
            for (int i = 0; i < count; i++) {
                if (heads[i] != NONE) {
                    queues[i].addInt(heads[i]);
                    heads[i] = Order.next(orders.at(heads[i]));
                    more = true;
                }
            }
        }
        queue = 0;
    }

    private void loadGroup() {
        long sum = 0;
        while (queue < LEVELS && loadedAhead < GROUP) {
            if (index < queues[queue].size()) {
                places[loadedAhead++] = orders.at(queues[queue].getInt(index++));
            } else {
                queue++;
                index = 0;
            }
        }
        for (int i = 0; i < loadedAhead; i++) {
            sum += Order.next(places[i]) + Order.priority(places[i]);
        }
        for (int i = 0; i < loadedAhead; i++) {
            sum += orders.warmAround(places[i]);
        }
        for (int i = 0; i < loadedAhead; i++) {
            places[i] = resting.index().bucketOf(places[i]);
        }
        for (int i = 0; i < loadedAhead; i++) {
            sum += OrderIndex.head(places[i]);
        }
        for (int i = 0; i < loadedAhead; i++) {
            sum += Order.chain(orders.at(OrderIndex.head(places[i])));
        }
        loaded = sum;
    }
}
