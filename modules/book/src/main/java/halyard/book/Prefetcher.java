package halyard.book;

import static halyard.book.Books.PREFETCH_GROUP;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.TimeInForce;

/**
 * Loads the memory that a group of actions is about to need. Matching one action is a chain of cache misses, each
 * waiting for the last. Taking one link of every action's chain at a time lets the processor overlap them.
 *
 * <p>No branch within a round depends on what it loads, since a wrong guess would throw the later loads away. A chain
 * that has ended goes on through {@link Slab#NONE}, which reads as zeros.
 */
final class Prefetcher {
    private final RestingOrders resting;
    private final OrderTable orders;
    private final Ladders ladders;
    private final OrderIndex index;

    // One of each for every action.
    private final long[] books = new long[PREFETCH_GROUP];
    private final long[] buckets = new long[PREFETCH_GROUP];

    // Orders that will be changed, with their hashes and any new prices.
    private final int[] named = new int[PREFETCH_GROUP];
    private final int[] hashes = new int[PREFETCH_GROUP];
    private final long[] prices = new long[PREFETCH_GROUP];
    private int namedCount;

    // Searches for a level, with the node that each has reached.
    private final long[] searched = new long[PREFETCH_GROUP];
    private final long[] ranks = new long[PREFETCH_GROUP];
    private final int[] nodes = new int[PREFETCH_GROUP];
    private int searchCount;

    // Ladders that will trade.
    private final long[] makers = new long[PREFETCH_GROUP];
    private int makerCount;

    /** It keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loaded;

    Prefetcher(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
        ladders = resting.ladders();
        index = resting.index();
    }

    void prefetch(Action[] actions, int count) {
        sort(actions, count);
        loadBuckets(count);
        loadNamedOrders();
        loadNeighbours();
        loadLevels();
        loadMakers();
    }

    private void sort(Action[] actions, int count) {
        int searches = 0;
        int names = 0;
        int takers = 0;
        for (int i = 0; i < count; i++) {
            Action action = actions[i];
            long book = resting.existingBook(action.instrument);
            books[i] = book;
            if (action.kind == ActionKind.NEW) {
                buckets[count - 1 - (i - names)] =
                        index.bucketAt(index.hash(action.account, action.instrument, action.clientId));
                long ladder = Book.ladder(book, action.side);
                if (action.timeInForce == TimeInForce.GTC || action.timeInForce == TimeInForce.POST) {
                    searched[searches] = ladder;
                    ranks[searches++] = Ladder.rankOf(ladder, action.price);
                } else {
                    makers[takers++] = Book.opposite(ladder);
                }
            } else {
                hashes[names] = index.hash(action.account, action.instrument, action.refId);
                buckets[names] = index.bucketAt(hashes[names]);
                prices[names++] = action.price & same(action.kind.ordinal(), ActionKind.REPLACE.ordinal());
            }
        }
        searchCount = searches;
        namedCount = names;
        makerCount = takers;
    }

    private void loadBuckets(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            named[i] = OrderIndex.head(buckets[i]);
            sum += Book.sequence(books[i]);
        }
        loaded += sum;
    }

    /** An order is nearly always the first or the second in its bucket. */
    private void loadNamedOrders() {
        long sum = 0;
        for (int i = 0; i < namedCount; i++) {
            long at = orders.at(named[i]);
            named[i] = pick(same(Order.hash(at), hashes[i]), named[i], Order.chain(at));
            sum += Order.stamp(at);
        }
        loaded += sum;
    }

    private void loadNeighbours() {
        long sum = 0;
        int searches = searchCount;
        for (int i = 0; i < namedCount; i++) {
            long at = orders.at(named[i]);
            sum += touchNeighbours(at) + Order.stamp(at);
            named[i] = Node.parent(resting.levelOf(at));
            if (prices[i] != 0) {
                searched[searches] = resting.ladderOf(at);
                ranks[searches] = Ladder.rankOf(searched[searches], prices[i]);
                searches++;
            }
        }
        searchCount = searches;
        loaded += sum;
    }

    private void loadLevels() {
        for (int i = 0; i < searchCount; i++) {
            int shortcut = Ladder.shortcut(searched[i], ranks[i]);
            nodes[i] = pick(same(shortcut, Slab.NONE), Ladder.root(searched[i]), shortcut);
        }
        long sum = 0;
        for (int i = 0; i < namedCount; i++) {
            sum += Node.digits(ladders.at(named[i]));
        }
        for (int left = searchCount; left > 0; ) {
            int going = 0;
            for (int i = 0; i < left; i++) {
                long node = ladders.at(nodes[i]);
                long rank = ranks[i];
                int isLevel = same(Node.span(node), 0);
                sum += Order.next(orders.at(Node.tail(node) & isLevel));
                nodes[going] = Node.child(node, Node.digit(node, rank) & ~isLevel);
                ranks[going] = rank;
                going += 1 + isLevel;
            }
            left = going;
        }
        loaded += sum;
    }

    private void loadMakers() {
        long sum = 0;
        for (int i = 0; i < makerCount; i++) {
            long at = orders.at(resting.first(makers[i]));
            sum += touchNeighbours(at) + Order.stamp(at) + OrderIndex.head(index.bucketAt(Order.hash(at)));
        }
        loaded += sum;
    }

    private int touchNeighbours(long at) {
        return Order.next(orders.at(Order.previous(at))) + Order.next(orders.at(Order.next(at)));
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
