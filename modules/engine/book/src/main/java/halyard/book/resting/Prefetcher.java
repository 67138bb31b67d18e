package halyard.book.resting;

import halyard.book.memory.Memory;
import halyard.book.memory.PageReserve;
import halyard.book.memory.Slab;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CacheLines;
import halyard.orders.Side;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;

/**
 * Loads the memory that a group of actions is about to need. Matching one action is a chain of cache misses, each
 * waiting for the last. So each round lists the next link of every chain, reading only what is loaded, and then loads them together.
 *
 * <p>Hardly a branch depends on an action or on what is loaded, since it would be a coin toss. A chain that has ended goes on through
 * {@link Slab#NONE}, which reads as zeros.
 */
public final class Prefetcher {
    public static final int GROUP = 64;

    /** A quote has a row for each side that it ends, each that it places, and each that it meets. */
    private static final int ROWS_AN_ACTION = 2;

    private static final int MOST_LINES_AN_ACTION = 32;

    // The words of a row.
    private static final int ACTION = 0;
    private static final int BOOK = 1;
    private static final int ORDER = 2;
    private static final int NODE = 3;

    // Only of an order that is there already.
    private static final int BUCKET = 4;
    private static final int SCOPE = 5;
    /** All ones if it leaves the books. */
    private static final int ENDS = 6;
    /** Where it is placed again, or 0. */
    private static final int PRICE = 7;

    // Only of an order that is to be placed.
    private static final int LADDER = 4;
    private static final int RANK = 5;
    /** In the first rows: a list of the rows that are searching for their level. */
    private static final int SEARCHER = 6;

    private static final long ROW = 8 * Long.BYTES;
    private static final long PART = GROUP * ROWS_AN_ACTION * ROW;

    private final RestingOrders resting;
    private final CacheLines lines = new CacheLines(GROUP * MOST_LINES_AN_ACTION);
    private final ByteBuffer rows = PageReserve.take((int) (3 * PART));

    /** The rows of the orders that actions name end here, and those of the orders to be placed begin. */
    private final long middle = BufferUtil.address(rows) + PART;

    /** The rows of the first orders that those will meet. */
    private final long firstMaker = middle + PART;

    private long firstNamed;
    private long endOfPlaced;
    private long endOfSearchers;
    private long endOfMakers;

    // See Slab.origins.
    private long orders;
    private long nodes;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    public Prefetcher(RestingOrders resting) {
        this.resting = resting;
    }

    public void prefetch(Action[] actions, int count) {
        int size = Math.min(count, GROUP);
        orders = resting.table().origins();
        nodes = resting.ladders().origins();
        sort(actions, size);
        locate(actions);
        if (endOfPlaced - firstNamed < size * ROW) {
            locateQuotes(actions, size);
        }
        lines.load();
        loaded = resting.weights().warm(actions, size) + resting.markets().warm(actions, size);
        listFirstInBuckets();
        lines.load();
        listNamedOrders();
        lines.load();
        addReplacements();
        listNeighbours(firstNamed, middle);
        listShortcutsAndLevelsMet();
        lines.load();
        listParents(firstNamed, middle);
        listForks();
        listMakers();
        lines.load();
        listLevels();
        listNeighbours(firstMaker, endOfMakers);
        listParents(firstMaker, endOfMakers);
        listBucketsOfMakers();
        lines.load();
        while (endOfSearchers > middle) {
            descend();
            lines.load();
        }
        listTails();
        lines.load();
    }

    /** Gives a row to each action but the quotes. */
    private void sort(Action[] actions, int count) {
        long front = middle;
        long back = middle;
        for (int i = 0; i < count; i++) {
            if (!actions[i].isQuote()) {
                long isNew = same(actions[i].kind.ordinal(), ActionKind.NEW.ordinal());
                front -= ROW & ~isNew;
                Memory.set(pick(isNew, back, front), ACTION, i);
                back += ROW & isNew;
            }
        }
        firstNamed = front;
        endOfPlaced = back;
    }

    private void locate(Action[] actions) {
        OrderIndex index = resting.index();
        for (long row = firstNamed; row < middle; row += ROW) {
            Action action = actions[(int) Memory.get(row, ACTION)];
            int kind = action.kind.ordinal();
            locate(row, action, index.hash(action.account, action.instrument, action.refId));
            Memory.set(row, SCOPE, OrderTable.scope(action.account, action.instrument));
            Memory.set(row, ENDS, same(kind, ActionKind.CANCEL.ordinal()));
            Memory.set(row, PRICE, action.price & same(kind, ActionKind.REPLACE.ordinal()));
        }
        for (long row = middle; row < endOfPlaced; row += ROW) {
            Action action = actions[(int) Memory.get(row, ACTION)];
            locate(row, action, index.hash(action.account, action.instrument, action.clientId));
            long ladder = Book.ladder(Memory.get(row, BOOK), action.side);
            Memory.set(row, LADDER, ladder);
            Memory.set(row, RANK, Ladder.rankOf(ladder, action.price) & ~same(action.price, Action.MARKET_PRICE));
        }
    }

    private void locateQuotes(Action[] actions, int count) {
        for (int i = 0; i < count; i++) {
            Action quote = actions[i];
            if (quote.isQuote()) {
                locateSide(quote, Side.BUY, quote.price);
                locateSide(quote, Side.SELL, quote.terms().offerPrice);
            }
        }
    }

    /** It names the account's standing side, which it ends and places again. */
    private void locateSide(Action quote, Side side, long price) {
        firstNamed -= ROW;
        locate(firstNamed, quote, resting.index().hashOfQuote(quote.account, quote.instrument, side));
        Memory.set(firstNamed, SCOPE, OrderTable.scopeOfQuote(quote.account, quote.instrument));
        Memory.set(firstNamed, ENDS, -1);
        Memory.set(firstNamed, PRICE, price);
    }

    private void locate(long row, Action action, int hash) {
        long bucket = resting.index().bucketAt(hash);
        long book = resting.existingBook(action.instrument);
        Memory.set(row, BUCKET, bucket);
        Memory.set(row, BOOK, book);
        lines.add(bucket);
        lines.add(book);
        lines.add(resting.sessions().rows().existingOrdersAt(action.session));
    }

    private void listFirstInBuckets() {
        for (long row = firstNamed; row < middle; row += ROW) {
            listOrder(row, OrderIndex.head(Memory.get(row, BUCKET)));
        }
    }

    /** An order is nearly always the first or the second in its bucket. */
    private void listNamedOrders() {
        for (long row = firstNamed; row < middle; row += ROW) {
            long at = Memory.get(row, ORDER);
            long isNamed = same(Order.scope(at), Memory.get(row, SCOPE));
            listOrder(row, (int) pick(isNamed, OrderIndex.head(Memory.get(row, BUCKET)), Order.chain(at)));
        }
    }

    /** Only its order tells a replace's side. */
    private void addReplacements() {
        long last = endOfPlaced;
        for (long row = firstNamed; row < middle; row += ROW) {
            long ladder = Book.ladderOf(Memory.get(row, BOOK), Memory.get(row, ORDER));
            Memory.set(last, LADDER, ladder);
            Memory.set(last, RANK, Ladder.rankOf(ladder, Memory.get(row, PRICE)));
            last += ROW & ~same(Memory.get(row, PRICE), 0);
        }
        endOfPlaced = last;
    }

    /** Lists an order's level and annex, the orders beside it in its queue and, if it ends, those in its session's list. */
    private void listNeighbours(long first, long end) {
        OrderTable table = resting.table();
        for (long row = first; row < end; row += ROW) {
            long at = Memory.get(row, ORDER);
            int ends = (int) Memory.get(row, ENDS);
            listNode(row, Order.level(at));
            lines.add(table.extraOf(at));
            lines.add(Slab.at(orders, Order.previous(at)));
            lines.add(Slab.at(orders, Order.next(at)));
            lines.add(Slab.at(orders, Order.newer(at) & ends));
            lines.add(Slab.at(orders, Order.older(at) & ends));
        }
    }

    /** Lists the fork from which an order's level may go. */
    private void listParents(long first, long end) {
        for (long row = first; row < end; row += ROW) {
            long level = Memory.get(row, NODE);
            lines.add(Slab.at(nodes, Node.parent(level) & (int) same(Node.head(level), Node.tail(level))));
        }
    }

    private void listShortcutsAndLevelsMet() {
        long end = firstMaker;
        for (long row = middle; row < endOfPlaced; row += ROW) {
            long ladder = Memory.get(row, LADDER);
            long rank = Memory.get(row, RANK);
            lines.add(Ladder.shortcutAt(ladder, rank));
            long makers = Book.opposite(ladder);
            long limit = Ladder.rankOf(makers, Ladder.rankOf(ladder, rank));
            Memory.set(end, LADDER, makers);
            end += ROW & ~((limit - Ladder.bestRank(makers)) >> (Long.SIZE - 1));
        }
        endOfMakers = end;
        for (long row = firstMaker; row < end; row += ROW) {
            long makers = Memory.get(row, LADDER);
            listNode(row, Ladder.best(makers));
            lines.add(Book.pricesAt(Book.bidsBeside(makers)));
        }
    }

    private void listMakers() {
        for (long row = firstMaker; row < endOfMakers; row += ROW) {
            listOrder(row, Node.head(Memory.get(row, NODE)));
            Memory.set(row, ENDS, -1);
        }
    }

    private void listBucketsOfMakers() {
        for (long row = firstMaker; row < endOfMakers; row += ROW) {
            lines.add(resting.index().bucketOf(Memory.get(row, ORDER)));
        }
    }

    private void listForks() {
        for (long row = middle; row < endOfPlaced; row += ROW) {
            listNode(row, Ladder.shortcut(Memory.get(row, LADDER), Memory.get(row, RANK)));
        }
    }

    /** A row whose shortcut fails begins a search from its root. */
    private void listLevels() {
        long end = middle;
        for (long row = middle; row < endOfPlaced; row += ROW) {
            long fork = Memory.get(row, NODE);
            long rank = Memory.get(row, RANK);
            long fits = same(Node.rank(fork) >>> Node.DIGIT_BITS, rank >>> Node.DIGIT_BITS);
            int root = Ladder.root(Memory.get(row, LADDER));
            listNode(row, (int) pick(fits, Node.child(fork, Node.lastDigit(rank)), root));
            Memory.set(end, SEARCHER, row);
            end += ROW & ~fits;
        }
        endOfSearchers = end;
    }

    /** Takes each search one step on. It ends at a level or at none. */
    private void descend() {
        long kept = middle;
        for (long entry = middle; entry < endOfSearchers; entry += ROW) {
            long row = Memory.get(entry, SEARCHER);
            long node = Memory.get(row, NODE);
            long rank = Memory.get(row, RANK);
            long isLevel = same(Node.span(node), 0);
            long covers = same((Node.rank(node) ^ rank) >>> Node.span(node), 0);
            long child = Node.child(node, Node.digit(node, rank & ~isLevel)) & covers & ~isLevel;
            listNode(row, (int) child);
            Memory.set(row, NODE, pick(isLevel, node, Memory.get(row, NODE)));
            Memory.set(kept, SEARCHER, row);
            kept += ROW & ~same(child, 0);
        }
        endOfSearchers = kept;
    }

    /** Lists the order that a placed one will follow. */
    private void listTails() {
        for (long row = middle; row < endOfPlaced; row += ROW) {
            lines.add(Slab.at(orders, Node.tail(Memory.get(row, NODE))));
        }
    }

    private void listOrder(long row, int order) {
        long at = Slab.at(orders, order);
        Memory.set(row, ORDER, at);
        Order.listLines(at, lines);
    }

    private void listNode(long row, int node) {
        long at = Slab.at(nodes, node);
        Memory.set(row, NODE, at);
        lines.add(at);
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
