package halyard.runtime;

import java.util.Arrays;

/**
 * Finds the {@linkplain Slots slots} that have a 32-bit hash, newest first, without touching what is in them. Its size
 * follows its contents both ways, since only a small table stays in the cache between an action and its answer.
 */
public final class HashChains {
    public static final int NONE = -1;

    private static final int LEAST_BUCKETS = 16;
    /** So few are not worth giving back. */
    private static final int KEPT_BUCKETS = 1024;

    private static final int RESIZE_FACTOR = 4;
    private static final int SPARSE_PARTS = 16;
    private static final int LINK_INTS = 3;

    private int[] buckets = emptyBuckets(LEAST_BUCKETS);
    /** For each slot, its hash and then the next and the previous slot in its bucket. */
    private int[] links = new int[LINK_INTS * LEAST_BUCKETS];

    private int size;
    private int sparseRemovals;

    public int first(int hash) {
        return search(buckets[hash & (buckets.length - 1)], hash);
    }

    /** The next older one with the same hash. */
    public int after(int slot) {
        return search(next(slot), hashOf(slot));
    }

    public void add(int hash, int slot) {
        if (LINK_INTS * slot >= links.length) {
            links = Arrays.copyOf(links, 2 * LINK_INTS * slot);
        }
        if (++size > buckets.length / 2) {
            resize(buckets.length * RESIZE_FACTOR);
        }
        links[LINK_INTS * slot] = hash;
        push(slot);
    }

    public void remove(int slot) {
        int previous = links[LINK_INTS * slot + 2];
        if (previous == NONE) {
            buckets[hashOf(slot) & (buckets.length - 1)] = next(slot);
        } else {
            setNext(previous, next(slot));
        }
        setPrevious(next(slot), previous);
        boolean isSparse = --size < buckets.length / SPARSE_PARTS && buckets.length > KEPT_BUCKETS;
        sparseRemovals = isSparse ? sparseRemovals + 1 : 0;
        if (sparseRemovals > buckets.length / RESIZE_FACTOR) {
            resize(buckets.length / RESIZE_FACTOR);
        }
    }

    private int search(int from, int hash) {
        int slot = from;
        while (slot != NONE && hashOf(slot) != hash) {
            slot = next(slot);
        }
        return slot;
    }

    private void resize(int count) {
        int[] old = buckets;
        buckets = emptyBuckets(count);
        sparseRemovals = 0;
        for (int head : old) {
            for (int slot = reversed(head), next; slot != NONE; slot = next) {
                next = next(slot);
                push(slot);
            }
        }
    }

    /** Turns a chain round, and returns its new head. */
    private int reversed(int head) {
        int last = NONE;
        for (int slot = head, next; slot != NONE; slot = next) {
            next = next(slot);
            setNext(slot, last);
            last = slot;
        }
        return last;
    }

    private void push(int slot) {
        int bucket = hashOf(slot) & (buckets.length - 1);
        setNext(slot, buckets[bucket]);
        setPrevious(slot, NONE);
        setPrevious(buckets[bucket], slot);
        buckets[bucket] = slot;
    }

    private int hashOf(int slot) {
        return links[LINK_INTS * slot];
    }

    private int next(int slot) {
        return links[LINK_INTS * slot + 1];
    }

    private void setNext(int slot, int next) {
        links[LINK_INTS * slot + 1] = next;
    }

    private void setPrevious(int slot, int previous) {
        if (slot != NONE) {
            links[LINK_INTS * slot + 2] = previous;
        }
    }

    private static int[] emptyBuckets(int count) {
        var buckets = new int[count];
        Arrays.fill(buckets, NONE);
        return buckets;
    }
}
