package halyard.history;

import java.util.Arrays;

/** The entries for one new run. Reused. */
final class Batch {
    private static final int INDEX_BITS = Long.SIZE - IdHasher.BITS;
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    private static final int RADIX_SHIFT = Long.SIZE - 2 * DIGIT_BITS;

    private final int maxCount;
    /** Each is a hash, above the index that its place had before sorting. */
    private long[] keys = {};

    private long[] places = {};
    private long[] spare = {};
    private int count;

    Batch(int maxCount) {
        this.maxCount = maxCount;
    }

    int count() {
        return count;
    }

    long hash(int index) {
        return keys[index] >>> INDEX_BITS;
    }

    long place(int index) {
        return places[index];
    }

    void clear() {
        count = 0;
    }

    void add(EntryScanner entries) {
        if (count + entries.count > keys.length) {
            int length = Math.min(4 * (count + entries.count), maxCount);
            keys = Arrays.copyOf(keys, length);
            places = Arrays.copyOf(places, length);
            spare = new long[length];
        }
        for (int i = 0; i < entries.count; i++, count++) {
            keys[count] = entries.hashes[i] << INDEX_BITS | count;
            places[count] = entries.places[i];
        }
    }

    /** Sorts by hash. Two radix passes over the top bits leave only a few neighbours to compare. */
    void sort() {
        distribute(keys, spare, RADIX_SHIFT);
        distribute(spare, keys, RADIX_SHIFT + DIGIT_BITS);
        for (int from = 0, to = 1; from < count; from = to++) {
            while (to < count && (keys[to] ^ keys[from]) >>> RADIX_SHIFT == 0) {
                to++;
            }
            if (to - from > 1) {
                Arrays.sort(keys, from, to);
            }
        }
        long[] sorted = spare;
        for (int i = 0; i < count; i++) {
            sorted[i] = places[(int) keys[i] & ((1 << INDEX_BITS) - 1)];
        }
        spare = places;
        places = sorted;
    }

    private void distribute(long[] from, long[] to, int shift) {
        int[] starts = new int[DIGIT_MASK + 2];
        for (int i = 0; i < count; i++) {
            starts[((int) (from[i] >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 0; digit < DIGIT_MASK; digit++) {
            starts[digit + 1] += starts[digit];
        }
        for (int i = 0; i < count; i++) {
            to[starts[(int) (from[i] >>> shift) & DIGIT_MASK]++] = from[i];
        }
    }
}
