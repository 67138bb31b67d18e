package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.orders.CacheLines;

/** Loads all that one side's orders need, a group at a time, shortly before a large order or an uncross fills them. */
public final class SweepPrefetcher {
    /** The orders that an incoming one meets before it counts as large. */
    public static final int FIRST_MEETINGS = 32;

    private static final int GROUP = 64;
    private static final int LINES_AN_ORDER = 5;

    /** The rest of a bucket is left to its misses. */
    private static final int CHAIN_STEPS = 2;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final OrdersAhead ahead;
    private final CacheLines lines = new CacheLines(GROUP * LINES_AN_ORDER);
    /** It ends with {@link halyard.book.memory.Slab#NONE}. */
    private final int[] group = new int[GROUP + 1];

    private final long[] places = new long[GROUP];
    private int next;

    public SweepPrefetcher(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
        ahead = new OrdersAhead(resting);
    }

    /** List the orders there, and then {@link #begin}. */
    public OrdersAhead ahead() {
        return ahead;
    }

    /** Until the {@link #end}, a listed order may leave the books only once it has been met. */
    public void begin() {
        loadGroup();
    }

    /** Call it when an order has become its side's first. */
    public void beforeMeeting(int order) {
        if (order == group[next] && order != NONE && group[++next] == NONE) {
            loadGroup();
        }
    }

    /** Whether every listed order has been met. */
    public boolean isSpent() {
        return group[next] == NONE;
    }

    public void end() {
        ahead.clear();
        group[next] = NONE;
    }

    private void loadGroup() {
        int count = 0;
        for (int order; count < GROUP && (order = ahead.next()) != NONE; count++) {
            group[count] = order;
            places[count] = orders.at(order);
            Order.listLines(places[count], lines);
        }
        group[count] = NONE;
        next = 0;
        lines.load();
        for (int i = 0; i < count; i++) {
            long at = places[i];
            lines.add(orders.at(Order.newer(at)));
            lines.add(orders.at(Order.older(at)));
            lines.add(orders.extraOf(at));
            lines.add(resting.levelOf(at));
            places[i] = resting.index().bucketOf(at);
            lines.add(places[i]);
        }
        lines.load();
        for (int step = 0; step < CHAIN_STEPS; step++) {
            listLinks(count);
            lines.load();
        }
    }

    /** A search that has come to its own order goes on through zeros, since a branch would be a coin toss. */
    private void listLinks(int count) {
        for (int i = 0; i < count; i++) {
            int met = OrderIndex.head(places[i]);
            int allOnesIfOther = -(met ^ group[i]) >> (Integer.SIZE - 1);
            places[i] = Order.chainLink(orders.at(met & allOnesIfOther));
            lines.add(places[i]);
        }
    }
}
