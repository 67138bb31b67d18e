package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.ClientId;

/**
 * Finds a resting order by its account, instrument and client ID. It grows by linear hashing, splitting one bucket at a
 * time, so there is never a whole table to rehash.
 */
final class OrderIndex {
    private static final int BUCKETS_PER_ORDER = 2;

    private final OrderTable orders;
    private final long seed;
    // Two buckets to a word. One-word records have consecutive numbers.
    private final Slab buckets;
    private final int firstWord;
    private int bucketCount = 2;
    /** The bucket count when this round of splits began. Buckets from here up are the split-off halves. */
    private int roundSize = 2;

    private int size;

    OrderIndex(OrderTable orders, long seed, Pages pages) {
        this.orders = orders;
        this.seed = seed;
        buckets = new Slab(pages);
        firstWord = buckets.allocate(1);
    }

    int size() {
        return size;
    }

    int hash(int account, int instrument, ClientId id) {
        return (int) id.quickHash(seed, account, instrument);
    }

    int find(int account, int instrument, ClientId id) {
        int order = head(bucketAt(hash(account, instrument, id)));
        while (order != NONE) {
            long at = orders.at(order);
            if (orders.isNamed(at, account, instrument, id)) {
                break;
            }
            order = Order.chain(at);
        }
        return order;
    }

    /** The order must have its hash. */
    void add(int order, long at) {
        push(order, at);
        makeRoomFor(++size);
    }

    void makeRoomFor(int orderCount) {
        while (bucketCount < orderCount * BUCKETS_PER_ORDER) {
            splitOneBucket();
        }
    }

    void remove(int order, long at) {
        size--;
        long bucket = bucketAt(Order.hash(at));
        if (head(bucket) == order) {
            setHead(bucket, Order.chain(at));
            return;
        }
        long before = orders.at(head(bucket));
        while (Order.chain(before) != order) {
            before = orders.at(Order.chain(before));
        }
        Order.setChain(before, Order.chain(at));
    }

    /** The place of a hash's bucket, good until the next order is added. */
    long bucketAt(int hash) {
        int bucket = hash & (2 * roundSize - 1);
        int allOnesIfNotSplitOff = (bucketCount - 1 - bucket) >> 31; // A branch here would be a coin toss.
        return placeOf(bucket - (roundSize & allOnesIfNotSplitOff));
    }

    /** The first order in a bucket, if any. */
    static int head(long bucket) {
        return Memory.getHalf(bucket, 0);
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
        long bucket = bucketAt(Order.hash(at));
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
