package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.SparseLongs;

/** Links each session's resting orders, newest first, so that a disconnect finds them however large the books are. */
final class SessionLists {
    private static final long ONE_MORE = 1L << Integer.SIZE;

    private final OrderTable orders;
    /** The count in the high half, and the newest order in the low. */
    private final SparseLongs bySession = new SparseLongs();

    SessionLists(OrderTable orders) {
        this.orders = orders;
    }

    int count(int session) {
        return (int) (bySession.get(session) >>> Integer.SIZE);
    }

    int newest(int session) {
        return (int) bySession.get(session);
    }

    void add(int order, long at) {
        int slot = bySession.slotOf(Order.session(at));
        long list = bySession.getAt(slot);
        int newest = (int) list;
        Order.setNewer(at, NONE);
        Order.setOlder(at, newest);
        if (newest != NONE) {
            Order.setNewer(orders.at(newest), order);
        }
        bySession.setAt(slot, list + ONE_MORE - newest + order);
    }

    void remove(int order, long at) {
        int slot = bySession.slotOf(Order.session(at));
        long list = bySession.getAt(slot) - ONE_MORE;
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
        bySession.setAt(slot, list);
    }
}
