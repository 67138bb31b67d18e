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
    // Two buckets to a word. One-word records have consecutive addresses.
    private final Slab buckets = new Slab();
    private final int firstWord = buckets.allocate(1);
    private int bucketCount = 2;
    /** The bucket count when this round of splits began. Buckets from here up are the split-off halves. */
    private int roundSize = 2;

    private int size;

    OrderIndex(OrderTable orders, long seed) {
        this.orders = orders;
        this.seed = seed;
    }

    int size() {
        return size;
    }

    int find(int account, int instrument, ClientId id) {
        int order = head(bucketOf(account, instrument, id));
        while (order != NONE && !orders.isNamed(order, account, instrument, id)) {
            order = orders.chain(order);
        }
        return order;
    }

    /** Notes the hash of an order's name, ready for {@link #add}. */
    void label(int order, int account, int instrument, ClientId id) {
        orders.setHash(order, hash(account, instrument, id));
    }

    void add(int order) {
        push(order);
        makeRoomFor(++size);
    }

    void makeRoomFor(int orderCount) {
        while (bucketCount < orderCount * BUCKETS_PER_ORDER) {
            splitOneBucket();
        }
    }

    void remove(int order) {
        size--;
        int bucket = bucketOf(orders.hash(order));
        int before = head(bucket);
        if (before == order) {
            setHead(bucket, orders.chain(order));
            return;
        }
        while (orders.chain(before) != order) {
            before = orders.chain(before);
        }
        orders.setChain(before, orders.chain(order));
    }

    private void splitOneBucket() {
        if (bucketCount % 2 == 0) {
            buckets.allocate(1);
        }
        int bucket = bucketCount - roundSize;
        int order = head(bucket);
        setHead(bucket, NONE);
        if (++bucketCount == 2 * roundSize) {
            roundSize = bucketCount;
        }
        while (order != NONE) {
            int next = orders.chain(order);
            push(order);
            order = next;
        }
    }

    private void push(int order) {
        int bucket = bucketOf(orders.hash(order));
        orders.setChain(order, head(bucket));
        setHead(bucket, order);
    }

    private int hash(int account, int instrument, ClientId id) {
        return (int) id.quickHash(seed, account, instrument);
    }

    private int bucketOf(int hash) {
        int bucket = hash & (2 * roundSize - 1);
        int allOnesIfNotSplitOff = (bucketCount - 1 - bucket) >> 31; // A branch here would be a coin toss.
        return bucket - (roundSize & allOnesIfNotSplitOff);
    }

    int bucketOf(int account, int instrument, ClientId id) {
        return bucketOf(hash(account, instrument, id));
    }

    /** The first order in a bucket, if any. */
    int head(int bucket) {
        return buckets.getHalf(firstWord + (bucket >>> 1), bucket & 1);
    }

    private void setHead(int bucket, int order) {
        buckets.setHalf(firstWord + (bucket >>> 1), bucket & 1, order);
    }
}
