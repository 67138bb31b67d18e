package halyard.book;

import halyard.book.memory.BookMemory;
import halyard.book.memory.SessionRows;
import halyard.book.memory.Slab;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Order;
import halyard.book.records.OrderSort;
import halyard.book.records.OrderTable;
import halyard.book.resting.RestingOrders;
import halyard.book.risk.AccountPosition;
import halyard.book.risk.WideSum;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.MalformedDataException;
import halyard.orders.OpenOrder;
import halyard.orders.OrderTerms;
import halyard.orders.SessionKey;
import java.lang.ref.Reference;

/** Rebuilds {@link Books} from a view of all orders and the sequence numbers of the same moment, in any order. */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw.
public final class BooksLoader {

    private final RestingOrders resting;
    private final Books books;
    private int count;
    private boolean finished;

    public BooksLoader(long hashSeed) {
        this(hashSeed, BookMemory.UNBOUNDED);
    }

    public BooksLoader(long hashSeed, BookMemory memory) {
        resting = new RestingOrders(hashSeed, memory);
        books = new Books(resting);
    }

    public SessionRows sessionRows() {
        return books.sessionRows();
    }

    public void sequence(int instrument, long sequence) {
        long book = book(instrument);
        resting.advanceSequence(instrument, book, sequence - Book.sequence(book));
        Reference.reachabilityFence(resting);
    }

    /** Takes what {@link Books#writeMarkets} wrote, before any position or any order with terms. */
    public void markets(ByteReader in) {
        requireUnfinished();
        books.readMarkets(in);
    }

    public void clockGain(long micros) {
        resting.markets().clockGainMicros = micros;
    }

    public void position(AccountPosition position) {
        if (position.account() < 1 || position.firm() < 0 || position.firm() > SessionKey.MAX_FIRM) {
            throw new MalformedDataException("a position has no firm or account");
        }
        resting.exposures().restore(position);
        Reference.reachabilityFence(resting);
    }

    /** Copies the order, or throws {@link MalformedDataException} if no book could have held it. */
    public void order(OpenOrder order) {
        place(order);
        count++;
    }

    /** Loads an order and takes it out again, so that it needs no memory. Returns what it adds to the books' hash. */
    public long tryOrder(OpenOrder order) {
        int created = place(order);
        long at = resting.table().at(created);
        resting.index().add(created, at);
        resting.enqueue(resting.levelOf(at), created, at);
        long hashWithIt = resting.stateHash();
        resting.withdraw(resting.ladderOf(at), created, at);
        resting.discard(resting.existingBook(order.instrument), created, at);
        return hashWithIt - resting.stateHash();
    }

    /** The same for a position. */
    public long tryPosition(AccountPosition position) {
        position(position);
        long hashWithIt = resting.exposures().hash();
        WideSum opposite =
                new WideSum().set(~position.highWord(), ~position.lowWord()).add(1);
        position(new AccountPosition(
                position.firm(), position.account(), position.instrument(), (int) opposite.high, opposite.low));
        return hashWithIt - resting.exposures().hash();
    }

    private int place(OpenOrder order) {
        long book = book(order.instrument);
        if (order.account < 1
                || order.priority < 1
                || !hasPossibleTerms(order)
                || order.price > Action.MAX_PRICE
                || order.openQuantity < 1
                || order.openQuantity > Action.MAX_QUANTITY
                || order.filledQuantity > Action.MAX_QUANTITY) {
            throw new MalformedDataException("order " + order.clientId + " has impossible terms");
        }
        OrderTable table = resting.table();
        int created = table.create(
                order.account, order.instrument, order.clientId, order.side, order.postOnly, order.forTheDay);
        long at = table.at(created);
        Order.setUntied(at, order.isUntied);
        resting.admit(book, created, at, order.session, order.orderId);
        if (order.trail.exists) {
            resting.trails().write(at, order.trail.latestId, order.trail.value);
        }
        if (order.details.exists) {
            resting.giveTerms(created, at, order.details.terms, order.price);
        }
        long ladder = resting.ladderOf(book, at);
        long price =
                resting.terms().isParked(at) ? order.details.terms.stopPrice : Ladder.filingPrice(ladder, order.price);
        resting.place(
                ladder, at, price, order.priority, order.openQuantity, order.filledQuantity, order.details.reserve);
        Reference.reachabilityFence(resting);
        return created;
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
        resting.exposures().sumOpenOrders();
        return books;
    }

    private int[] ordersByPriority() {
        int[] orders = new int[count];
        for (int i = 0, order = Slab.NONE; i < count; i++) {
            order = resting.table().recordAfter(order);
            orders[i] = order;
        }
        return OrderSort.sorted(orders, resting.table(), Order::priority);
    }

    private boolean hasPossibleTerms(OpenOrder order) {
        OrderTerms terms = order.details.terms;
        return order.details.exists
                ? !resting.markets().of(order.instrument).isPlain()
                        && terms.stopPrice <= Action.MAX_PRICE
                        && terms.peak <= Action.MAX_QUANTITY
                        && order.details.reserve < order.openQuantity
                : order.price >= 1;
    }

    private long book(int instrument) {
        requireUnfinished();
        return resting.book(checked(instrument));
    }

    static int checked(int instrument) {
        if (instrument < 1 || instrument > Action.MAX_INSTRUMENT) {
            throw new MalformedDataException("there is no instrument " + instrument);
        }
        return instrument;
    }

    private void requireUnfinished() {
        if (finished) {
            throw new IllegalStateException("the books are already loaded");
        }
    }
}
