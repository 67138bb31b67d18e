package halyard.runtime;

import org.agrona.collections.Int2IntHashMap;

/**
 * The first {@linkplain Slots slot} of each chain of things with one 32-bit hash. Unlike with buckets, a search touches
 * nothing that has another hash, and each such touch would miss the cache. It shrinks again after a burst.
 */
public final class ChainHeads {
    public static final int NONE = -1;

    private static final int LEAST_CAPACITY = 16;
    /** So much stays in the cache, and is not worth giving back. */
    private static final int KEPT_CAPACITY = 8192;

    private static final int SPARSE_PARTS = 32;
    private static final float LOAD_FACTOR = 0.5f;

    private Int2IntHashMap slotsByHash = new Int2IntHashMap(LEAST_CAPACITY, LOAD_FACTOR, NONE);
    private int sparseRemovals;

    public int get(int hash) {
        return slotsByHash.get(hash);
    }

    /** Returns the one that was first. */
    public int put(int hash, int slot) {
        return slotsByHash.put(hash, slot);
    }

    public void remove(int hash) {
        slotsByHash.remove(hash);
        int capacity = slotsByHash.capacity();
        boolean isSparse = capacity > KEPT_CAPACITY && slotsByHash.size() < capacity / SPARSE_PARTS;
        sparseRemovals = isSparse ? sparseRemovals + 1 : 0;
        if (sparseRemovals > capacity) {
            sparseRemovals = 0;
            var smaller = new Int2IntHashMap(Math.max(KEPT_CAPACITY, capacity / 4), LOAD_FACTOR, NONE);
            slotsByHash.forEachInt(smaller::put);
            slotsByHash = smaller;
        }
    }
}
