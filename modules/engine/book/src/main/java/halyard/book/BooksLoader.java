package halyard.book;

import halyard.orders.Action;
import halyard.orders.MalformedDataException;
import halyard.orders.OpenOrder;
import java.lang.ref.Reference;

/** Rebuilds {@link Books} from a view of all orders and the sequence numbers of the same moment, in any order. */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw.
public final class BooksLoader {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final RestingOrders resting;
    private int count;
    private boolean finished;

    public BooksLoader(long hashSeed) {
        this(hashSeed, BookMemory.UNBOUNDED);
    }

    public BooksLoader(long hashSeed, BookMemory memory) {
        resting = new RestingOrders(hashSeed, memory);
    }

    public void sequence(int instrument, long sequence) {
        long book = book(instrument);
        resting.advanceSequence(instrument, book, sequence - Book.sequence(book));
        Reference.reachabilityFence(resting);
    }

    /** Copies the order, or throws {@link MalformedDataException} if no book could have held it. */
    public void order(OpenOrder order) {
        long book = book(order.instrument);
        if (order.account < 1
                || order.priority < 1
                || order.price < 1
                || order.price > Action.MAX_PRICE
                || order.openQuantity < 1
                || order.openQuantity > Action.MAX_QUANTITY) {
            throw new MalformedDataException("order " + order.clientId + " has impossible terms");
        }
        OrderTable table = resting.table();
        int created = table.create(
                order.account, order.instrument, order.clientId, order.side, order.postOnly, order.forTheDay);
        long at = table.at(created);
        int hash = resting.index().hash(order.account, order.instrument, order.clientId);
        resting.admit(book, created, at, hash, order.session, order.orderId);
        if (order.trail.exists) {
            resting.trails().write(at, order.trail.latestId, order.trail.value);
        }
        resting.place(
                Book.ladder(book, order.side),
                at,
                order.price,
                order.priority,
                order.openQuantity,
                order.filledQuantity);
        count++;
        Reference.reachabilityFence(resting);
    }

    /** Ends the loader's use. */
    public Books finish() {
        requireUnfinished();
        finished = true;
        int[] orders = ordersByPriority();
        // Indexing last, at full size and in a loop of its own, spares the splits and overlaps the cache misses.
        resting.index().makeRoomFor(count);
        for (int order : orders) {
            resting.index().add(order, resting.table().at(order));
        }
        for (int order : orders) {
            long at = resting.table().at(order);
            resting.enqueue(resting.levelOf(at), order, at);
        }
        return new Books(resting);
    }

    /** A radix sort, since the JDK can't sort one primitive array by another. */
    private int[] ordersByPriority() {
        OrderTable table = resting.table();
        var from = new Column(new long[count], new int[count]);
        var to = new Column(new long[count], new int[count]);
        long usedBits = 0;
        for (int i = 0, order = Slab.NONE; i < count; i++) {
            order = table.recordAfter(order);
            from.orders[i] = order;
            from.priorities[i] = Order.priority(table.at(order));
            usedBits |= from.priorities[i];
        }
        for (int shift = 0; shift < Long.SIZE && usedBits >>> shift != 0; shift += DIGIT_BITS) {
            from.sortByDigitInto(to, shift);
            Column sorted = to;
            to = from;
            from = sorted;
        }
        return from.orders;
    }

    private long book(int instrument) {
        requireUnfinished();
        if (instrument < 1 || instrument > Action.MAX_INSTRUMENT) {
            throw new MalformedDataException("there is no instrument " + instrument);
        }
        return resting.book(instrument);
    }

    private void requireUnfinished() {
        if (finished) {
            throw new IllegalStateException("the books are already loaded");
        }
    }

    private static final class Column {
        final long[] priorities;
        final int[] orders;

        Column(long[] priorities, int[] orders) {
            this.priorities = priorities;
            this.orders = orders;
        }

        void sortByDigitInto(Column target, int shift) {
            int[] starts = new int[DIGIT_MASK + 2];
            for (long priority : priorities) {
                starts[1 + ((int) (priority >>> shift) & DIGIT_MASK)]++;
            }
            for (int digit = 1; digit < starts.length; digit++) {
                starts[digit] += starts[digit - 1];
            }
            for (int i = 0; i < orders.length; i++) {
                int place = starts[(int) (priorities[i] >>> shift) & DIGIT_MASK]++;
                target.priorities[place] = priorities[i];
                target.orders[place] = orders[i];
            }
        }
    }
}
