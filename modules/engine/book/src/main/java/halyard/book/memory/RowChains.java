package halyard.book.memory;

import static halyard.book.memory.Slab.NONE;

import org.agrona.collections.IntArrayList;

/** Finds a slab's rows by their key. It splits a block of buckets whenever it has gained as many rows, so it grows without a pause, and off the heap. */
public final class RowChains {
    // What it needs of a row.
    static final int NEXT_HALF = 0;
    public static final int KEY = 1;

    /** The most keys that {@link #warm} takes. */
    public static final int MAX_WARMED = 128;

    private static final int BUCKETS_A_BLOCK = 64;

    private final Slab rows;
    private final long seed;
    private final Slab buckets;
    private final IntArrayList blocks = new IntArrayList();
    private final long[] links = new long[MAX_WARMED];
    private int bucketCount = BUCKETS_A_BLOCK;
    private int rowCount;

    public RowChains(Slab rows, long seed, Pages pages) {
        this.rows = rows;
        this.seed = seed;
        buckets = new Slab(pages);
        addBlock();
    }

    /** The first row of the chain that has all rows with a key, among others. */
    public int first(long key) {
        return Memory.getHalf(bucketOf(key), NEXT_HALF);
    }

    public int next(int row) {
        return Memory.getHalf(rows.at(row), NEXT_HALF);
    }

    /** Loads the chains of some keys, so that their cache misses overlap. */
    public void warm(long[] keys, int count) {
        for (int i = 0; i < count; i++) {
            links[i] = bucketOf(keys[i]);
        }
        followLinks(count);
    }

    public void add(int row) {
        link(row);
        if (++rowCount > bucketCount) {
            split();
        }
    }

    public void remove(int row) {
        long before = bucketOf(rows.get(row, KEY));
        while (Memory.getHalf(before, NEXT_HALF) != row) {
            before = rows.at(Memory.getHalf(before, NEXT_HALF));
        }
        Memory.setHalf(before, NEXT_HALF, next(row));
        rowCount--;
    }

    private void link(int row) {
        long bucket = bucketOf(rows.get(row, KEY));
        Memory.setHalf(rows.at(row), NEXT_HALF, Memory.getHalf(bucket, NEXT_HALF));
        Memory.setHalf(bucket, NEXT_HALF, row);
    }

    /** Takes one step along every chain at a time, with no branch on what it loads. */
    private void followLinks(int count) {
        long[] places = links;
        long origins = rows.origins();
        for (int left = count, kept; left > 0; left = kept) {
            for (int i = 0; i < left; i++) {
                places[i] = Memory.getHalf(places[i], NEXT_HALF);
            }
            kept = 0;
            for (int i = 0; i < left; i++) {
                int row = (int) places[i];
                places[kept] = Slab.at(origins, row);
                kept += -row >>> (Integer.SIZE - 1);
            }
        }
    }

    private void split() {
        addBlock();
        long first = placeOf(bucketCount - Integer.highestOneBit(bucketCount));
        for (int i = 0; i < BUCKETS_A_BLOCK; i++) {
            links[i] = first + (long) i * Integer.BYTES;
        }
        followLinks(BUCKETS_A_BLOCK);
        bucketCount += BUCKETS_A_BLOCK;
        for (int i = 0; i < BUCKETS_A_BLOCK; i++) {
            int row = Memory.getHalf(first, i);
            Memory.setHalf(first, i, NONE);
            while (row != NONE) {
                int next = next(row);
                link(row);
                row = next;
            }
        }
    }

    private long bucketOf(long key) {
        int half = Integer.highestOneBit(bucketCount);
        int index = (int) Hashing.hash(Hashing.hash(key ^ seed)) & (2 * half - 1);
        return placeOf(index < bucketCount ? index : index - half);
    }

    private long placeOf(int index) {
        return buckets.at(blocks.getInt(index / BUCKETS_A_BLOCK)) + (long) (index % BUCKETS_A_BLOCK) * Integer.BYTES;
    }

    private void addBlock() {
        blocks.addInt(buckets.allocate(BUCKETS_A_BLOCK * Integer.BYTES / Long.BYTES));
    }
}
