package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.OpenOrder;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The state of a shard's books. Every change goes through here, which keeps the queues, the level totals, the index, the
 * open views and the state hash in step.
 */
final class RestingOrders {
    private final OrderTable orders = new OrderTable();
    private final OpenViews views = new OpenViews(orders);
    private final Slab ladderNodes = new Slab();
    private final OrderIndex index;
    private @Nullable Book[] books = new Book[4];
    private long stateHash;

    RestingOrders(long hashSeed) {
        index = new OrderIndex(orders, hashSeed);
    }

    OrderTable table() {
        return orders;
    }

    OpenViews views() {
        return views;
    }

    OrderIndex index() {
        return index;
    }

    int count() {
        return index.size();
    }

    long stateHash() {
        return stateHash;
    }

    /** No instrument from this one up has a book. */
    int instrumentLimit() {
        return books.length;
    }

    @Nullable
    Book existingBook(int instrument) {
        return instrument >= 0 && instrument < books.length ? books[instrument] : null;
    }

    Book book(int instrument) {
        Book book = existingBook(instrument);
        return book != null ? book : addBook(instrument);
    }

    Ladder ladderOf(int order) {
        return book(orders.instrument(order)).ladder(orders.side(order));
    }

    void advanceSequence(Book book, long steps) {
        book.sequence += steps;
        stateHash += steps * book.sequenceWeight;
    }

    void read(int order, OpenOrder out) {
        out.instrument = orders.instrument(order);
        out.account = orders.account(order);
        out.session = orders.session(order);
        orders.readId(order, out.clientId);
        out.orderId = orders.orderId(order);
        out.priority = orders.priority(order);
        out.side = orders.side(order);
        out.postOnly = orders.isPostOnly(order);
        out.price = ladderOf(order).price(orders.level(order));
        out.openQuantity = orders.openQuantity(order);
        out.filledQuantity = orders.filledQuantity(order);
    }

    /** Makes an order. {@link OrderIndex#add}, {@link #place} and {@link #enqueue} must follow. */
    int create(Book book, OpenOrder terms) {
        int order = orders.create(terms);
        views.stamp(order);
        index.label(order, terms.account, terms.instrument, terms.clientId);
        book.orderCount++;
        return order;
    }

    /** Sets the level and quantities of an order that is in no queue. */
    void place(Ladder ladder, int order, long price, long priority, long open, long filled) {
        int level = ladder.levelAt(price);
        orders.setPlace(order, level, priority);
        orders.setQuantities(order, open, filled);
        ladder.addQuantity(level, open);
        stateHash += orders.digest(order, price);
    }

    /** Puts a placed order at the back of its level. */
    void enqueue(Ladder ladder, int order) {
        int level = orders.level(order);
        int last = ladder.tail(level);
        orders.setPrevious(order, last);
        orders.setNext(order, NONE);
        ladder.setTail(level, order);
        if (last == NONE) {
            ladder.setHead(level, order);
        } else {
            orders.setNext(last, order);
        }
    }

    /** Changes a queued order's quantities, keeping its place. Something must stay open. */
    void resize(Ladder ladder, int order, long open, long filled) {
        views.beforeChange(order);
        int level = orders.level(order);
        long price = ladder.price(level);
        stateHash -= orders.digest(order, price);
        ladder.addQuantity(level, open - orders.openQuantity(order));
        orders.setQuantities(order, open, filled);
        stateHash += orders.digest(order, price);
    }

    /** Takes an order out of its queue, to be placed again or discarded. */
    void withdraw(Ladder ladder, int order) {
        views.beforeChange(order);
        int level = orders.level(order);
        stateHash -= orders.digest(order, ladder.price(level));
        ladder.addQuantity(level, -orders.openQuantity(order));
        int previous = orders.previous(order);
        int next = orders.next(order);
        if (previous == NONE && next == NONE) {
            ladder.remove(level);
            return;
        }
        if (previous == NONE) {
            ladder.setHead(level, next);
        } else {
            orders.setNext(previous, next);
        }
        if (next == NONE) {
            ladder.setTail(level, previous);
        } else {
            orders.setPrevious(next, previous);
        }
    }

    /** Forgets a withdrawn order. */
    void discard(Book book, int order) {
        index.remove(order);
        orders.free(order);
        book.orderCount--;
    }

    /** The order that trades first on this side, if any. */
    int first(Ladder ladder) {
        return ladder.best() == NONE ? NONE : ladder.head(ladder.best());
    }

    /** The order that trades next on this side, if any. */
    int behind(Ladder ladder, int order) {
        int next = orders.next(order);
        if (next != NONE) {
            return next;
        }
        int level = ladder.after(orders.level(order));
        return level == NONE ? NONE : ladder.head(level);
    }

    private Book addBook(int instrument) {
        if (instrument >= books.length) {
            books = Arrays.copyOf(books, BitUtil.findNextPositivePowerOfTwo(instrument + 1));
        }
        var book = new Book(instrument, ladderNodes);
        books[instrument] = book;
        return book;
    }
}
