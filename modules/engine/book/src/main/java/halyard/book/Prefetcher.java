package halyard.book;

import static halyard.book.Books.PREFETCH_GROUP;

import halyard.orders.Action;
import halyard.orders.ActionKind;

/**
 * Loads the memory that a group of actions is about to need. Matching one action is a chain of cache misses, each
 * waiting for the last. Taking one link of every action's chain at a time lets the processor overlap them.
 *
 * <p>No branch depends on an action or on what is loaded, since a wrong guess would throw the later loads away. A chain
 * that has ended goes on through {@link Slab#NONE}, which reads as zeros.
 */
final class Prefetcher {
    private final RestingOrders resting;
    private final OrderTable orders;
    private final Ladders ladders;
    private final OrderIndex index;

    // In every array the new orders come first, and then the actions that name an order.
    private final int[] places = new int[PREFETCH_GROUP];
    private final long[] books = new long[PREFETCH_GROUP];
    private final long[] buckets = new long[PREFETCH_GROUP];
    private final long[] sides = new long[PREFETCH_GROUP];
    private final long[] ranks = new long[PREFETCH_GROUP];
    private final int[] hashes = new int[PREFETCH_GROUP];
    private final int[] named = new int[PREFETCH_GROUP];
    private final int[] nodes = new int[PREFETCH_GROUP];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Prefetcher(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
        ladders = resting.ladders();
        index = resting.index();
    }

    void prefetch(Action[] actions, int count) {
        int news = sort(actions, count);
        locate(actions, news, count);
        loaded = loadHeads(news, count) + loadOrdersAndForks(news, count) + loadNeighbours(news, count);
    }

    /** Returns how many are new orders. */
    private int sort(Action[] actions, int count) {
        int news = 0;
        for (int i = 0; i < count; i++) {
            int isNew = same(actions[i].kind.ordinal(), ActionKind.NEW.ordinal());
            places[pick(isNew, news, count - 1 - (i - news))] = i;
            news -= isNew;
        }
        return news;
    }

    private void locate(Action[] actions, int news, int count) {
        for (int i = 0; i < news; i++) {
            Action action = actions[places[i]];
            buckets[i] = index.bucketAt(index.hash(action.account, action.instrument, action.clientId));
            books[i] = resting.existingBook(action.instrument);
            sides[i] = Book.ladder(books[i], action.side);
            ranks[i] = Ladder.rankOf(sides[i], action.price);
        }
        for (int i = news; i < count; i++) {
            Action action = actions[places[i]];
            hashes[i] = index.hash(action.account, action.instrument, action.refId);
            buckets[i] = index.bucketAt(hashes[i]);
            books[i] = resting.existingBook(action.instrument);
        }
    }

    private long loadHeads(int news, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            named[i] = OrderIndex.head(buckets[i]);
            sum += Book.sequence(books[i]);
        }
        for (int i = 0; i < news; i++) {
            nodes[i] = Ladder.shortcut(sides[i], ranks[i]);
        }
        return sum;
    }

    private long loadOrdersAndForks(int news, int count) {
        long sum = 0;
        for (int i = news; i < count; i++) {
            long at = orders.at(named[i]);
            // An order is nearly always the first or the second in its bucket.
            named[i] = pick(same(Order.hash(at), hashes[i]), named[i], Order.chain(at));
            sum += Order.level(at) + Order.terms(at);
        }
        for (int i = 0; i < news; i++) {
            long fork = ladders.at(nodes[i]);
            nodes[i] = Node.child(fork, Node.lastDigit(ranks[i]));
            sum += Node.rank(fork);
        }
        return sum;
    }

    /** Loads the levels, the orders on either side of a named one, and the order that a new one will follow. */
    private long loadNeighbours(int news, int count) {
        long sum = 0;
        for (int i = news; i < count; i++) {
            long at = orders.at(named[i]);
            nodes[i] = Order.level(at);
            sum += Order.terms(at) + touch(Order.previous(at)) + touch(Order.next(at));
        }
        for (int i = 0; i < count; i++) {
            named[i] = Node.tail(ladders.at(nodes[i]));
        }
        for (int i = 0; i < news; i++) {
            sum += touch(named[i]);
        }
        return sum;
    }

    private int touch(int order) {
        return Order.next(orders.at(order));
    }

    /** All ones or zero. */
    private static int same(int left, int right) {
        int difference = left ^ right;
        return ~((difference | -difference) >> (Integer.SIZE - 1));
    }

    private static int pick(int mask, int ifOnes, int ifZero) {
        return (ifOnes & mask) | (ifZero & ~mask);
    }
}
