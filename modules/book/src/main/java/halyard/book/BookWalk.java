package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Side;
import java.util.Arrays;

/** Tours chosen books by instrument, side, price and time, at a cost that doesn't depend on the other books. */
final class BookWalk implements OrderCursor {
    private static final Side[] SIDES = Side.values();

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
            Book book = resting.existingBook(instrument);
            count += book == null ? 0 : book.orderCount;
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
        current = resting.behind(resting.ladderOf(current), current);
        skipFinishedLadders();
    }

    @Override
    public boolean isAhead(int order) {
        int instrument = orders.instrument(order);
        if (current == NONE || Arrays.binarySearch(instruments, instrument) < 0) {
            return false;
        }
        if (instrument != orders.instrument(current)) {
            return instrument > orders.instrument(current);
        }
        if (orders.side(order) != orders.side(current)) {
            return orders.side(order).compareTo(orders.side(current)) > 0;
        }
        if (orders.level(order) != orders.level(current)) {
            Ladder ladder = resting.ladderOf(order);
            return ladder.rank(orders.level(order)) > ladder.rank(orders.level(current));
        }
        return orders.priority(order) >= orders.priority(current);
    }

    private void skipFinishedLadders() {
        while (current == NONE && laddersBegun < instruments.length * SIDES.length) {
            Book book = resting.existingBook(instruments[laddersBegun / SIDES.length]);
            if (book != null) {
                current = resting.first(book.ladder(SIDES[laddersBegun % SIDES.length]));
            }
            laddersBegun++;
        }
    }
}
