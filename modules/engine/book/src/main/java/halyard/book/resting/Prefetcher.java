package halyard.book.resting;

import halyard.book.memory.Memory;
import halyard.book.memory.PageReserve;
import halyard.book.memory.SessionRows;
import halyard.book.memory.Slab;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;

/**
 * Loads the memory that a group of actions is about to need. Matching one action is a chain of cache misses, each
 * waiting for the last. Taking one link of every action's chain at a time lets the processor overlap them.
 *
 * <p>No branch depends on an action or on what is loaded, since a wrong guess would throw the later loads away. A chain
 * that has ended goes on through {@link Slab#NONE}, which reads as zeros. The loops touch no object or array, whose checks
 * would leave the processor room for fewer loads.
 */
public final class Prefetcher {
    public static final int GROUP = 64;

    // The words of a row. First come the rows of the orders that are named, of which a quote has two. Then come those
    // of new orders, and then a second one for each named order that is placed again, as a new one is.
    private static final int ACTION = 0;
    /** In place of the action, once that is located. */
    private static final int SESSION = ACTION;

    private static final int BOOK = 1;
    private static final int BUCKET = 2;
    private static final int LADDER = 3;
    private static final int RANK = 4;
    private static final int SCOPE = 5;

    /** Of an action that names an order: all ones if it ends that order. */
    private static final int ENDS = LADDER;

    /** Likewise: its price, or 0 unless it is a replace or a quote. */
    private static final int PRICE = RANK;

    /** In the first rows of new orders: a list of the rows that are searching for their level. */
    private static final int SEARCHER = SCOPE;

    /** Likewise, once the heads are loaded: a list of what the orders that cross will meet. */
    private static final int MAKER = BUCKET;

    private static final int ORDER = 6;
    private static final int NODE = 7;
    private static final long ROW = 8 * Long.BYTES;

    private final RestingOrders resting;
    private final ByteBuffer rows = PageReserve.take((int) (4 * GROUP * ROW));

    /** Where the rows of new orders begin. Those of named orders end there. */
    private final long news = BufferUtil.address(rows) + 2 * GROUP * ROW;

    private long firstNamed;
    private long endOfNews;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    public Prefetcher(RestingOrders resting) {
        this.resting = resting;
    }

    public void prefetch(Action[] actions, int count) {
        sort(actions, Math.min(count, GROUP));
        locate(actions);
        boolean hasQuotes = endOfNews - firstNamed < Math.min(count, GROUP) * ROW;
        long first = hasQuotes ? addQuotes(actions, Math.min(count, GROUP)) : firstNamed;
        long end = endOfNews;
        long orders = resting.table().origins();
        long nodes = resting.ladders().origins();
        long sum = resting.weights().warm(actions, Math.min(count, GROUP))
                + loadHeads(first, end)
                + loadOrders(first, news, orders)
                + loadNeighbours(first, news, orders, resting.table().annexOrigins());
        long last = addReplacements(first, news, end, orders);
        loaded = sum
                + searchFromRoots(news, loadForks(news, last, nodes), nodes)
                + loadLevels(first, news, last, orders, nodes)
                + loadMakers(news, listBestLevelsMet(news, last), orders, nodes);
    }

    /** Gives a row to each action but the quotes. */
    private void sort(Action[] actions, int count) {
        long front = news;
        long back = news;
        for (int i = 0; i < count; i++) {
            if (!actions[i].isQuote()) {
                long isNew = same(actions[i].kind.ordinal(), ActionKind.NEW.ordinal());
                front -= ROW & ~isNew;
                Memory.set(pick(isNew, back, front), ACTION, i);
                back += ROW & isNew;
            }
        }
        firstNamed = front;
        endOfNews = back;
    }

    /** Each side names the account's standing one, which it ends and places again. Returns the first of all rows. */
    private long addQuotes(Action[] actions, int count) {
        long row = firstNamed;
        for (int i = 0; i < count; i++) {
            Action quote = actions[i];
            if (quote.isQuote()) {
                row -= 2 * ROW;
                locateSide(row, quote, Side.BUY, quote.price);
                locateSide(row + ROW, quote, Side.SELL, quote.terms().offerPrice);
            }
        }
        return row;
    }

    private void locateSide(long row, Action quote, Side side, long price) {
        OrderIndex index = resting.index();
        Memory.set(row, SCOPE, OrderTable.scopeOfQuote(quote.account, quote.instrument));
        Memory.set(row, BUCKET, index.bucketAt(index.hashOfQuote(quote.account, quote.instrument, side)));
        Memory.set(row, BOOK, resting.existingBook(quote.instrument));
        Memory.set(row, SESSION, resting.sessions().rows().existingOrdersAt(quote.session));
        Memory.set(row, ENDS, -1);
        Memory.set(row, PRICE, price);
    }

    private void locate(Action[] actions) {
        RestingOrders books = resting;
        OrderIndex index = books.index();
        SessionRows sessions = books.sessions().rows();
        for (long row = firstNamed; row < news; row += ROW) {
            Action action = actions[(int) Memory.get(row, ACTION)];
            int kind = action.kind.ordinal();
            Memory.set(row, SCOPE, OrderTable.scope(action.account, action.instrument));
            Memory.set(row, BUCKET, index.bucketAt(index.hash(action.account, action.instrument, action.refId)));
            Memory.set(row, BOOK, books.existingBook(action.instrument));
            Memory.set(row, SESSION, sessions.existingOrdersAt(action.session));
            Memory.set(row, ENDS, same(kind, ActionKind.CANCEL.ordinal()));
            Memory.set(row, PRICE, action.price & same(kind, ActionKind.REPLACE.ordinal()));
        }
        for (long row = news; row < endOfNews; row += ROW) {
            Action action = actions[(int) Memory.get(row, ACTION)];
            long book = books.existingBook(action.instrument);
            long ladder = Book.ladder(book, action.side);
            Memory.set(row, BUCKET, index.bucketAt(index.hash(action.account, action.instrument, action.clientId)));
            Memory.set(row, BOOK, book);
            Memory.set(row, SESSION, sessions.existingOrdersAt(action.session));
            Memory.set(row, LADDER, ladder);
            Memory.set(row, RANK, Ladder.rankOf(ladder, action.price));
        }
    }

    private static long loadHeads(long first, long end) {
        long sum = 0;
        for (long row = first; row < end; row += ROW) {
            Memory.set(row, ORDER, OrderIndex.head(Memory.get(row, BUCKET)));
            sum += Book.sequence(Memory.get(row, BOOK)) + Memory.get(Memory.get(row, SESSION), 0);
        }
        return sum;
    }

    private static long loadOrders(long first, long news, long orders) {
        long sum = 0;
        for (long row = first; row < news; row += ROW) {
            long at = Slab.at(orders, (int) Memory.get(row, ORDER));
            // An order is nearly always the first or the second in its bucket.
            long isNamed = same(Order.scope(at), Memory.get(row, SCOPE));
            Memory.set(row, ORDER, pick(isNamed, Memory.get(row, ORDER), Order.chain(at)));
            sum += Order.priority(at);
        }
        return sum;
    }

    /** Only its order tells a replace's side. Returns the end of all rows. */
    private static long addReplacements(long first, long news, long end, long orders) {
        long last = end;
        for (long row = first; row < news; row += ROW) {
            long book = Memory.get(row, BOOK);
            long ladder = Book.ladderOf(book, Slab.at(orders, (int) Memory.get(row, ORDER)));
            Memory.set(last, BOOK, book);
            Memory.set(last, LADDER, ladder);
            Memory.set(last, RANK, Ladder.rankOf(ladder, Memory.get(row, PRICE)));
            last += ROW & ~same(Memory.get(row, PRICE), 0);
        }
        return last;
    }

    /** Lists the rows whose shortcut fails, and returns the list's end. */
    private static long loadForks(long first, long end, long nodes) {
        for (long row = first; row < end; row += ROW) {
            Memory.set(row, NODE, Ladder.shortcut(Memory.get(row, LADDER), Memory.get(row, RANK)));
        }
        long listEnd = first;
        for (long row = first; row < end; row += ROW) {
            long fork = Slab.at(nodes, (int) Memory.get(row, NODE));
            long rank = Memory.get(row, RANK);
            long fits = same(Node.rank(fork) >>> Node.DIGIT_BITS, rank >>> Node.DIGIT_BITS);
            Memory.set(
                    row,
                    NODE,
                    pick(fits, Node.child(fork, Node.lastDigit(rank)), Ladder.root(Memory.get(row, LADDER))));
            Memory.set(listEnd, SEARCHER, row);
            listEnd += ROW & ~fits;
        }
        return listEnd;
    }

    /** Each search ends at a level or at none. Returns the number of rounds. */
    private static long searchFromRoots(long first, long listEnd, long nodes) {
        long rounds = 0;
        for (long end = listEnd; end > first; rounds++) {
            long kept = first;
            for (long entry = first; entry < end; entry += ROW) {
                long row = Memory.get(entry, SEARCHER);
                long node = Slab.at(nodes, (int) Memory.get(row, NODE));
                long rank = Memory.get(row, RANK);
                long isLevel = same(Node.span(node), 0);
                long covers = same((Node.rank(node) ^ rank) >>> Node.span(node), 0);
                long child = Node.child(node, Node.digit(node, rank & ~isLevel)) & covers & ~isLevel;
                Memory.set(row, NODE, pick(isLevel, Memory.get(row, NODE), child));
                Memory.set(kept, SEARCHER, row);
                kept += ROW & ~same(child, 0);
            }
            end = kept;
        }
        return rounds;
    }

    /** Loads a named order's annex, the orders beside it in its queue and, if it ends, those in its session's list. */
    private static long loadNeighbours(long first, long end, long orders, long annexes) {
        long sum = 0;
        for (long row = first; row < end; row += ROW) {
            long at = Slab.at(orders, (int) Memory.get(row, ORDER));
            int ends = (int) Memory.get(row, ENDS);
            Memory.set(row, NODE, Order.level(at));
            sum += Order.priority(at) + touch(annexes, Math.abs(Order.extra(at)));
            sum += touch(orders, Order.previous(at)) + touch(orders, Order.next(at));
            sum += touch(orders, Order.newer(at) & ends) + touch(orders, Order.older(at) & ends);
        }
        return sum;
    }

    /** Then loads the fork from which a named order's level may go, and the order that a placed one will follow. */
    private static long loadLevels(long first, long news, long end, long orders, long nodes) {
        for (long row = first; row < end; row += ROW) {
            long level = Slab.at(nodes, (int) Memory.get(row, NODE));
            Memory.set(row, ORDER, Node.tail(level));
            Memory.set(row, NODE, Node.parent(level) & (int) same(Node.head(level), Node.tail(level)));
        }
        long sum = 0;
        for (long row = first; row < news; row += ROW) {
            sum += touch(nodes, (int) Memory.get(row, NODE));
        }
        for (long row = news; row < end; row += ROW) {
            sum += touch(orders, (int) Memory.get(row, ORDER));
        }
        return sum;
    }

    /** Returns the list's end. */
    private static long listBestLevelsMet(long first, long end) {
        long listEnd = first;
        for (long row = first; row < end; row += ROW) {
            long ladder = Memory.get(row, LADDER);
            long makers = Book.opposite(ladder);
            long limit = Ladder.rankOf(makers, Ladder.rankOf(ladder, Memory.get(row, RANK)));
            Memory.set(listEnd, MAKER, Ladder.best(makers));
            Memory.set(listEnd, BOOK, Memory.get(row, BOOK));
            listEnd += ROW & ~((limit - Ladder.bestRank(makers)) >> (Long.SIZE - 1));
        }
        return listEnd;
    }

    /** Loads each level's first order and what its end touches, and the book's prices. */
    private long loadMakers(long first, long end, long orders, long nodes) {
        long sum = 0;
        for (long entry = first; entry < end; entry += ROW) {
            Memory.set(entry, ORDER, Node.head(Slab.at(nodes, (int) Memory.get(entry, MAKER))));
            Memory.set(entry, ENDS, -1);
            sum += Book.lastPrice(Memory.get(entry, BOOK));
        }
        for (long entry = first; entry < end; entry += ROW) {
            long at = Slab.at(orders, (int) Memory.get(entry, ORDER));
            sum += Order.next(at) + Order.priority(at);
            sum += touch(nodes, Node.parent(Slab.at(nodes, (int) Memory.get(entry, MAKER))));
        }
        return sum + loadNeighbours(first, end, orders, resting.table().annexOrigins());
    }

    private static long touch(long origins, int record) {
        return Memory.get(Slab.at(origins, record), 0);
    }

    /** All ones or zero. */
    private static long same(long left, long right) {
        long difference = left ^ right;
        return ~((difference | -difference) >> (Long.SIZE - 1));
    }

    private static long pick(long mask, long ifOnes, long ifZero) {
        return (ifOnes & mask) | (ifZero & ~mask);
    }
}
