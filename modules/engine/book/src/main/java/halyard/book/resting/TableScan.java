package halyard.book.resting;

import halyard.book.memory.Slab;
import halyard.book.records.OrderTable;

/** Tours all orders by their number, which is the quickest way to read many. */
final class TableScan implements OrderCursor {
    private final OrderTable orders;
    private final int orderCount;
    private int current;

    TableScan(RestingOrders resting) {
        orders = resting.table();
        orderCount = resting.count();
        current = orders.recordAfter(Slab.NONE);
    }

    @Override
    public int orderCount() {
        return orderCount;
    }

    @Override
    public int current() {
        return current;
    }

    @Override
    public void step() {
        current = orders.recordAfter(current);
    }

    @Override
    public int stepNs() {
        return 20;
    }

    @Override
    public boolean isAhead(int order) {
        return current != Slab.NONE && order >= current;
    }
}
