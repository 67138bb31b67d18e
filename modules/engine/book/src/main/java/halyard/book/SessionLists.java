package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.book.SessionRows.Column;

/** Links each session's resting orders, newest first, so that a disconnect finds them however large the books are. */
final class SessionLists {
    private static final long ONE_MORE = 1L << Integer.SIZE;

    private final OrderTable orders;
    /** Its column has the count in the high half, and the newest order in the low. */
    private final SessionRows rows;

    SessionLists(OrderTable orders, SessionRows rows) {
        this.orders = orders;
        this.rows = rows;
    }

    SessionRows rows() {
        return rows;
    }

    int count(int session) {
        return (int) (rows.get(session, Column.ORDERS) >>> Integer.SIZE);
    }

    int newest(int session) {
        return (int) rows.get(session, Column.ORDERS);
    }

    void add(int order, long at) {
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

    void remove(int order, long at) {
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
