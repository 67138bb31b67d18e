package halyard.history;

import java.util.Arrays;

/** The entries for one new run. Reused. */
final class Batch {
    private static final int INDEX_BITS = Long.SIZE - IdHasher.HEAD_BITS;
    private static final long REST_MASK = (1L << IdHasher.REST_BITS) - 1;
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    private static final int RADIX_SHIFT = Long.SIZE - 2 * DIGIT_BITS;

    private final int maxCount;
    /** Each is a hash's head, above the index that its place had before sorting. */
    private long[] keys = {};

    /** Each is relative to {@link #base}, above the rest of its hash. */
    private long[] places = {};

    private long base;
    private long[] spare = {};
    private int count;

    Batch(int maxCount) {
        this.maxCount = maxCount;
    }

    int count() {
        return count;
    }

    long hash(int index) {
        return keys[index] >>> INDEX_BITS << IdHasher.REST_BITS | (places[index] & REST_MASK);
    }

    long place(int index) {
        return base + (places[index] >>> IdHasher.REST_BITS);
    }

    void startAt(long offset) {
        base = Place.base(offset);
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
            keys[count] = IdHasher.head(entries.hashes[i]) << INDEX_BITS | count;
            places[count] = (entries.places[i] - base) << IdHasher.REST_BITS | (entries.hashes[i] & REST_MASK);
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
        sortEqualHeads();
    }

    private void sortEqualHeads() {
        for (int next = 1; next < count; next++) {
            for (int i = next; i > 0 && hash(i) < hash(i - 1); i--) {
                long place = places[i];
                places[i] = places[i - 1];
                places[i - 1] = place;
            }
        }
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
