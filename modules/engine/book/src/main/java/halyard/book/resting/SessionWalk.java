package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.book.records.SessionLists;
import java.util.Arrays;
import java.util.BitSet;

/** Tours the orders of chosen sessions, at a cost that doesn't depend on the others. */
final class SessionWalk implements OrderCursor {
    private final SessionLists lists;
    private final OrderTable orders;
    private final int[] sessions;
    private final int orderCount;
    /** A list has no rank that could say which orders are behind. */
    private final BitSet visited = new BitSet();

    private int sessionsBegun;
    private int current;

    /** The sessions must be distinct and rising. */
    SessionWalk(RestingOrders resting, int[] sessions) {
        lists = resting.sessions();
        orders = resting.table();
        this.sessions = sessions;
        orderCount = Arrays.stream(sessions).map(lists::count).sum();
        skipFinishedSessions();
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
        visited.set(current / Order.WORDS);
        current = Order.older(orders.at(current));
        skipFinishedSessions();
    }

    @Override
    public int stepNs() {
        return 150; // Each step may miss the cache.
    }

    @Override
    public boolean isAhead(int order) {
        return !visited.get(order / Order.WORDS) && Arrays.binarySearch(sessions, Order.session(orders.at(order))) >= 0;
    }

    private void skipFinishedSessions() {
        while (current == NONE && sessionsBegun < sessions.length) {
            current = lists.newest(sessions[sessionsBegun++]);
        }
    }
}
