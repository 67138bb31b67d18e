package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Book;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.orders.Side;
import java.util.Arrays;

/** Tours chosen books by instrument, ladder, price and time, at a cost that doesn't depend on the other books. */
final class BookWalk implements OrderCursor {
    private static final Side[] SIDES = Side.values();

    /** The sides, and then their parked stops. */
    private static final int LADDERS = 2 * SIDES.length;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final int[] instruments;
    private final int orderCount;
    private int laddersBegun;
    private int current;

    /** The instruments must be distinct and rising. */
    BookWalk(RestingOrders resting, int[] instruments) {
        this.resting = resting;
        this.orders = resting.table();
        this.instruments = instruments;
        int count = 0;
        for (int instrument : instruments) {
            count += Book.orderCount(resting.existingBook(instrument));
        }
        orderCount = count;
        skipFinishedLadders();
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
        current = resting.behind(orders.at(current));
        skipFinishedLadders();
    }

    @Override
    public int stepNs() {
        return 150; // Each step may miss the cache.
    }

    @Override
    public boolean isAhead(int order) {
        long at = orders.at(order);
        int instrument = Order.instrument(at);
        if (current == NONE || Arrays.binarySearch(instruments, instrument) < 0) {
            return false;
        }
        long here = orders.at(current);
        if (instrument != Order.instrument(here)) {
            return instrument > Order.instrument(here);
        }
        if (ladderNumber(at) != ladderNumber(here)) {
            return ladderNumber(at) > ladderNumber(here);
        }
        if (Order.level(at) != Order.level(here)) {
            return Node.rank(resting.levelOf(at)) > Node.rank(resting.levelOf(here));
        }
        return Order.priority(at) >= Order.priority(here);
    }

    private int ladderNumber(long at) {
        return Order.side(at).ordinal() + (resting.terms().isParked(at) ? SIDES.length : 0);
    }

    private void skipFinishedLadders() {
        while (current == NONE && laddersBegun < instruments.length * LADDERS) {
            int instrument = instruments[laddersBegun / LADDERS];
            Side side = SIDES[laddersBegun % SIDES.length];
            current = resting.first(
                    laddersBegun % LADDERS < SIDES.length
                            ? Book.ladder(resting.existingBook(instrument), side)
                            : resting.stopLadder(instrument, side));
            laddersBegun++;
        }
    }
}
