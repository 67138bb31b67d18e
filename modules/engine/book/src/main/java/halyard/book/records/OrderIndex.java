package halyard.book.records;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.Memory;
import halyard.book.memory.Pages;
import halyard.book.memory.Slab;
import halyard.orders.ClientId;
import halyard.orders.Side;

/**
 * Finds a resting order by its account, instrument and client ID. It grows by linear hashing, splitting a few buckets at a
 * time, so there is never a whole table to rehash.
 */
public final class OrderIndex {
    private static final int BUCKETS_PER_ORDER = 2;
    private static final int SPLITS_AT_ONCE = 64;
    private static final Side[] SIDES = Side.values();

    /** A quote is filed under its side, since both sides have one ID. */
    private static final ClientId[] QUOTE_KEYS = {ClientId.of("bid"), ClientId.of("offer")};

    private final OrderTable orders;
    private final long seed;
    private final ClientId name = new ClientId();
    private final QuotedBooks quotedBooks;
    // Two buckets to a word. One-word records have consecutive numbers.
    private final Slab buckets;
    private final int firstWord;
    private int bucketCount = 2;
    /** The bucket count when this round of splits began. Buckets from here up are the split-off halves. */
    private int roundSize = 2;

    private int size;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    // What the last search found and where its number lies, until the index changes. It spares a cancel a second
    // search.
    private int found;
    private long foundLink;

    public OrderIndex(OrderTable orders, long seed, Pages pages) {
        this.orders = orders;
        this.seed = seed;
        quotedBooks = new QuotedBooks(seed, pages);
        buckets = new Slab(pages);
        firstWord = buckets.allocate(1);
    }

    public int size() {
        return size;
    }

    public int hash(int account, int instrument, ClientId id) {
        return (int) id.quickHash(seed, account, instrument);
    }

    public int find(int account, int instrument, ClientId id) {
        long link = bucketAt(hash(account, instrument, id));
        while (head(link) != NONE) {
            long at = orders.at(head(link));
            if (orders.isNamed(at, account, instrument, id)) {
                break;
            }
            link = Order.chainLink(at);
        }
        foundLink = link;
        found = head(link);
        return found;
    }

    public int hashOfQuote(int account, int instrument, Side side) {
        return hash(account, instrument, QUOTE_KEYS[side.ordinal()]);
    }

    public int findQuote(int account, int instrument, Side side) {
        int order = head(bucketAt(hashOfQuote(account, instrument, side)));
        while (order != NONE) {
            long at = orders.at(order);
            if (Order.has(at, Order.QUOTE)
                    && Order.account(at) == account
                    && Order.instrument(at) == instrument
                    && Order.side(at) == side) {
                break;
            }
            order = Order.chain(at);
        }
        return order;
    }

    /** For the venue, which can also name a quote. An order ID of 0 stands for any, so for the bid before the offer. */
    public int findOrderOrQuote(int account, int instrument, ClientId id, long orderId) {
        int order = find(account, instrument, id);
        if (order != NONE) {
            return hasOrderId(order, orderId) ? order : NONE;
        }
        for (Side side : SIDES) {
            int quote = findQuote(account, instrument, side);
            orders.readId(orders.at(quote), name);
            if (quote != NONE && name.equals(id) && hasOrderId(quote, orderId)) {
                return quote;
            }
        }
        return NONE;
    }

    /** See {@link QuotedBooks#instrumentsOf}. */
    public int[] quotedBy(int account) {
        return quotedBooks.instrumentsOf(account);
    }

    public void add(int order, long at) {
        if (Order.has(at, Order.QUOTE)) {
            quotedBooks.add(at);
        }
        found = NONE;
        push(order, at);
        makeRoomFor(++size);
    }

    public void makeRoomFor(int orderCount) {
        while (bucketCount < orderCount * BUCKETS_PER_ORDER) {
            loaded = loadNextToSplit();
            for (int i = 0; i < SPLITS_AT_ONCE; i++) {
                splitOneBucket();
            }
        }
    }

    public void remove(int order, long at) {
        if (Order.has(at, Order.QUOTE)) {
            quotedBooks.remove(at);
        }
        long link = order == found ? foundLink : bucketOf(at);
        while (head(link) != order) {
            link = Order.chainLink(orders.at(head(link)));
        }
        setHead(link, Order.chain(at));
        found = NONE;
        size--;
    }

    /** The place of a hash's bucket, good until the next order is added. */
    public long bucketAt(int hash) {
        int bucket = hash & (2 * roundSize - 1);
        int allOnesIfNotSplitOff = (bucketCount - 1 - bucket) >> 31; // A branch here would be a coin toss.
        return placeOf(bucket - (roundSize & allOnesIfNotSplitOff));
    }

    /** The same for the order at a place. */
    public long bucketOf(long at) {
        if (Order.has(at, Order.QUOTE)) {
            return bucketAt(hashOfQuote(Order.account(at), Order.instrument(at), Order.side(at)));
        }
        orders.readId(at, name);
        return bucketAt(hash(Order.account(at), Order.instrument(at), name));
    }

    /** The first order in a bucket, if any. */
    public static int head(long bucket) {
        return Memory.getHalf(bucket, 0);
    }

    private boolean hasOrderId(int order, long orderId) {
        return orderId == 0 || Order.orderId(orders.at(order)) == orderId;
    }

    /** Loads the first two orders of each bucket, so that their cache misses overlap. */
    private long loadNextToSplit() {
        int first = bucketCount - roundSize;
        int end = Math.min(roundSize, first + SPLITS_AT_ONCE);
        long origins = orders.origins();
        long sum = 0;
        for (int bucket = first; bucket < end; bucket++) {
            long at = Slab.at(origins, head(placeOf(bucket)));
            sum += Order.chain(at) + Order.priority(at);
        }
        for (int bucket = first; bucket < end; bucket++) {
            long at = Slab.at(origins, Order.chain(Slab.at(origins, head(placeOf(bucket)))));
            sum += Order.chain(at) + Order.priority(at);
        }
        return sum;
    }

    private void splitOneBucket() {
        if (bucketCount % 2 == 0) {
            buckets.allocate(1);
        }
        long bucket = placeOf(bucketCount - roundSize);
        int order = head(bucket);
        setHead(bucket, NONE);
        if (++bucketCount == 2 * roundSize) {
            roundSize = bucketCount;
        }
        while (order != NONE) {
            long at = orders.at(order);
            int next = Order.chain(at);
            push(order, at);
            order = next;
        }
    }

    private void push(int order, long at) {
        long bucket = bucketOf(at);
        Order.setChain(at, head(bucket));
        setHead(bucket, order);
    }

    private long placeOf(int bucket) {
        return buckets.at(firstWord + (bucket >>> 1)) + (bucket & 1L) * Integer.BYTES;
    }

    private static void setHead(long bucket, int order) {
        Memory.setHalf(bucket, 0, order);
    }
}
