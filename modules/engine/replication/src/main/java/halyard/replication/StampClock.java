package halyard.replication;

/**
 * The times that a primary gives its batches. They are the {@link AgreedClock}'s, except that within an epoch they never
 * advance slower than time does, even if that clock is set back. Where a session's reports start depends on it.
 */
final class StampClock {
    /** Stamps that are ahead lose one part in this many. That is half of what their readers allow for drift. */
    private static final long SLEW_PARTS = 2000;

    private static final long FAR_AHEAD_MICROS = 1_000_000;

    /** Clocks that were set by mistake may be set right again. */
    private static final long PATIENCE_NS = 2_000_000_000;

    private final AgreedClock clock;
    private int epoch;
    // The last stamp that was the time of day, and when it was made.
    private long baseMicros;
    private long baseNs;
    private long farAheadSinceNs = Long.MAX_VALUE;

    StampClock(AgreedClock clock) {
        this.clock = clock;
    }

    long next(int batchEpoch, long atNs) {
        long micros = clock.microsAt(atNs) - withheldMicros(batchEpoch, atNs);
        long aheadMicros = batchEpoch == epoch ? aheadMicros(atNs) : 0;
        if (aheadMicros == 0) {
            epoch = batchEpoch;
            baseMicros = micros;
            baseNs = atNs;
            farAheadSinceNs = Long.MAX_VALUE;
        }
        return micros + aheadMicros;
    }

    /** A step forward that the stamps don't follow until it is {@linkplain #take taken}, or 0. */
    long withheldMicros(int batchEpoch, long atNs) {
        long stepMicros = clock.microsAt(atNs) - baseMicros - (atNs - baseNs) / 1000;
        return batchEpoch == epoch && stepMicros > FAR_AHEAD_MICROS ? stepMicros : 0;
    }

    void take(long stepMicros) {
        baseMicros += stepMicros;
    }

    /** For every turn, since a quiet shard stamps nothing. */
    void watch(long nowNs) {
        farAheadSinceNs = aheadMicros(nowNs) > FAR_AHEAD_MICROS ? Math.min(farAheadSinceNs, nowNs) : Long.MAX_VALUE;
    }

    /** Whether only a new epoch would soon bring the stamps back to the time of day. */
    boolean isFarAheadIn(int ledEpoch, long nowNs) {
        return ledEpoch == epoch && nowNs - farAheadSinceNs > PATIENCE_NS;
    }

    private long aheadMicros(long atNs) {
        long passedNs = atNs - baseNs;
        long leastMicros = baseMicros + (passedNs - passedNs / SLEW_PARTS) / 1000;
        return Math.max(0, leastMicros - clock.microsAt(atNs));
    }
}
