package halyard.replication;

/**
 * The times that a primary gives its batches. An epoch begins at the {@link AgreedClock}'s time. From there they follow the
 * monotonic clock alone, except for the steps that the primary has journaled. So the books can tell time that has passed
 * from a clock that was set.
 */
public final class StampClock {

    private static final long TOLERANCE_MICROS = 1000;

    /** The agreed time jitters with the trips of statuses, so a small error must last to be worth an entry. */
    private static final long PATIENCE_NS = 2_000_000_000;

    private final AgreedClock clock;

    /** The stamps less the monotonic clock. */
    private volatile long offsetMicros;

    private int errorSign;
    private long errorSinceNs;

    StampClock(AgreedClock clock) {
        this.clock = clock;
    }

    /** Returns the start record's stamp. */
    long beginEpoch(long nowNs) {
        take(errorMicros(nowNs));
        return microsAt(nowNs);
    }

    /** For any thread of the primary's process. */
    public long microsAt(long atNs) {
        return offsetMicros + atNs / 1000;
    }

    /** See {@link AgreedClock#doubtMicros}. */
    public long doubtMicros() {
        return clock.doubtMicros();
    }

    /** For every turn: a correction to journal and then {@link #take}, or 0. */
    public long dueStepMicros(long nowNs) {
        long errorMicros = errorMicros(nowNs);
        int sign = Math.abs(errorMicros) > TOLERANCE_MICROS ? Long.signum(errorMicros) : 0;
        if (sign != errorSign) {
            errorSign = sign;
            errorSinceNs = nowNs;
        }
        boolean hasLasted = sign != 0 && nowNs - errorSinceNs > PATIENCE_NS;
        return hasLasted || Math.abs(errorMicros) > AgreedClock.AGREE_MICROS ? errorMicros : 0;
    }

    public void take(long stepMicros) {
        offsetMicros = microsAt(0) + stepMicros;
        errorSign = 0;
    }

    private long errorMicros(long nowNs) {
        return clock.microsAt(nowNs) - microsAt(nowNs);
    }
}
