package halyard.book.records;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.Memory;
import halyard.book.memory.SessionRows;
import halyard.book.memory.SessionRows.Column;

/** Links each session's resting orders, newest first, so that a disconnect finds them however large the books are. */
public final class SessionLists {
    private static final long ONE_MORE = 1L << Integer.SIZE;

    private final OrderTable orders;
    /** Its column has the count in the high half, and the newest order in the low. */
    private final SessionRows rows;

    public SessionLists(OrderTable orders, SessionRows rows) {
        this.orders = orders;
        this.rows = rows;
    }

    public SessionRows rows() {
        return rows;
    }

    public int count(int session) {
        return (int) (rows.get(session, Column.ORDERS) >>> Integer.SIZE);
    }

    public int newest(int session) {
        return (int) rows.get(session, Column.ORDERS);
    }

    public void add(int order, long at) {
        long head = rows.ordersAt(Order.session(at));
        long list = Memory.get(head, 0);
        int newest = (int) list;
        Order.setNewer(at, NONE);
        Order.setOlder(at, newest);
        if (newest != NONE) {
            Order.setNewer(orders.at(newest), order);
        }
        Memory.set(head, 0, list + ONE_MORE - newest + order);
    }

    public void remove(int order, long at) {
        long head = rows.ordersAt(Order.session(at));
        long list = Memory.get(head, 0) - ONE_MORE;
        int newer = Order.newer(at);
        int older = Order.older(at);
        if (newer == NONE) {
            list += older - order;
        } else {
            Order.setOlder(orders.at(newer), older);
        }
        if (older != NONE) {
            Order.setNewer(orders.at(older), newer);
        }
        Memory.set(head, 0, list);
    }
}
