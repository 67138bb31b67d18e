package halyard.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/** A histogram of weighted times, with four buckets to each doubling. One thread writes, and any may read. */
public final class Durations {
    private static final int UNIT_SHIFT = 13;
    private static final int STEP_BITS = 2;
    private static final int STEPS = 1 << STEP_BITS;
    /** The last one holds all from about 2 s up. */
    public static final int BUCKETS = 17 * STEPS + 1;

    private static final int SUM = BUCKETS;

    private final AtomicLongArray cells = new AtomicLongArray(BUCKETS + 1);

    public static double upperBoundNs(int bucket) {
        int next = bucket + 1;
        long units = next < STEPS ? next : (long) (STEPS + next % STEPS) << (next / STEPS - 1);
        return next == BUCKETS ? Double.POSITIVE_INFINITY : (double) (units << UNIT_SHIFT);
    }

    /** Of this bucket alone. */
    public long weight(int bucket) {
        return cells.get(bucket);
    }

    /** Each time, multiplied by its weight. */
    public double sumNs() {
        return Double.longBitsToDouble(cells.get(SUM));
    }

    /** A negative time, from clocks that disagree, counts as 0. */
    void add(long signedNs, long weight) {
        long ns = Math.max(0, signedNs);
        long units = ns >> UNIT_SHIFT;
        int shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(units | STEPS) - STEP_BITS;
        int bucket = Math.min(BUCKETS - 1, shift * STEPS + (int) (units >> shift));
        cells.setOpaque(bucket, cells.getPlain(bucket) + weight);
        cells.setOpaque(SUM, Double.doubleToRawLongBits(sumNs() + (double) ns * weight));
    }
}
