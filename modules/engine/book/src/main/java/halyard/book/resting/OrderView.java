package halyard.book.resting;

import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.orders.OpenOrder;
import java.lang.ref.Reference;
import java.util.function.Consumer;

/**
 * Delivers each selected order exactly once, as it was when the view was opened, while matching goes on. Orders come in
 * no set order: from {@link #advance}, or from within {@link halyard.book.Books#apply} when one is about to change. So one action may
 * deliver as many orders as it fills.
 *
 * <p>The consumer must copy what it keeps. It may close the view, but must not call the books.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw.
public final class OrderView implements AutoCloseable {
    private final RestingOrders resting;
    private final OrderTable orders;
    private final OrderFilter filter;
    private final Consumer<OpenOrder> consumer;
    private final OrderCursor cursor;
    private final Candidates candidates;
    private final OpenOrder delivered = new OpenOrder();
    private final long generation;
    // Counting what is owed ends the tour even if new orders arrive faster than it moves.
    private int owed;
    private long passedOver;

    OrderView(RestingOrders resting, OrderFilter filter, Consumer<OpenOrder> consumer, long generation) {
        this.resting = resting;
        this.orders = resting.table();
        this.filter = filter;
        this.consumer = consumer;
        this.generation = generation;
        cursor = cheapestTour(resting, filter);
        candidates = filter.candidatesIn(resting);
        owed = candidates.anyLeft() ? cursor.orderCount() : 0;
    }

    private static OrderCursor cheapestTour(RestingOrders resting, OrderFilter filter) {
        OrderCursor books =
                filter.instruments().length == 0 ? new TableScan(resting) : new BookWalk(resting, filter.instruments());
        int[] sessions = filter.onlySessions();
        if (sessions.length == 0) {
            return books;
        }
        OrderCursor own = new SessionWalk(resting, sessions);
        return (long) own.orderCount() * own.stepNs() < (long) books.orderCount() * books.stepNs() ? own : books;
    }

    /** An estimate, the same on every machine, of the time that has gone on orders that it doesn't select. */
    public long wastedNs() {
        return passedOver * cursor.stepNs();
    }

    /** Looks at up to {@code budget} more orders. Returns true once nothing more will be delivered. */
    public boolean advance(int budget) {
        for (int i = 0; i < budget && owed > 0; i++) {
            int order = cursor.current();
            cursor.step();
            if (isUnchanged(order)) {
                settle(order);
            }
        }
        Reference.reachabilityFence(resting);
        if (owed > 0) {
            return false;
        }
        close();
        return true;
    }

    /** Stops deliveries. A view that has advanced to its end is already closed. */
    @Override
    public void close() {
        owed = 0;
        resting.views().remove(this);
    }

    void beforeChange(int order) {
        if (owed == 0) {
            return;
        }
        boolean due = isUnchanged(order) && cursor.isAhead(order);
        if (order == cursor.current()) {
            cursor.step();
        }
        if (due) {
            settle(order);
        }
    }

    private boolean isUnchanged(int order) {
        return Order.stamp(orders.at(order)) < generation;
    }

    private void settle(int order) {
        long at = orders.at(order);
        candidates.meet(Order.session(at));
        owed = candidates.anyLeft() ? owed - 1 : 0;
        if (filter.selects(at)) {
            resting.read(order, delivered);
            consumer.accept(delivered);
        } else {
            passedOver++;
        }
    }
}
