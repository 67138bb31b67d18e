package halyard.replication;

import halyard.runtime.Loop;

/**
 * The times that a primary gives its batches. They are its time of day, except that within an epoch they never advance
 * slower than time does, even if that clock is set back. Where a session's reports start depends on it.
 */
final class StampClock {
    /** Stamps that are ahead lose one part in this many. That is half of what their readers allow for drift. */
    private static final long SLEW_PARTS = 2000;

    private static final long FAR_AHEAD_MICROS = 1_000_000;

    /** A clock that was set by mistake may be set right again. */
    private static final long PATIENCE_NS = 2_000_000_000;

    private final Loop loop;
    private int epoch;
    // The last stamp that was the time of day, and when it was made.
    private long baseMicros;
    private long baseNs;
    private long farAheadSinceNs = Long.MAX_VALUE;

    StampClock(Loop loop) {
        this.loop = loop;
    }

    long next(int batchEpoch) {
        long wallMicros = loop.wallMicros();
        long nowNs = loop.nanoTime();
        long passedNs = nowNs - baseNs;
        long leastMicros = baseMicros + (passedNs - passedNs / SLEW_PARTS) / 1000;
        long aheadMicros = batchEpoch == epoch ? Math.max(0, leastMicros - wallMicros) : 0;
        farAheadSinceNs = aheadMicros > FAR_AHEAD_MICROS ? Math.min(farAheadSinceNs, nowNs) : Long.MAX_VALUE;
        if (aheadMicros == 0) {
            epoch = batchEpoch;
            baseMicros = wallMicros;
            baseNs = nowNs;
        }
        return wallMicros + aheadMicros;
    }

    /** Whether only a new epoch would soon bring the stamps back to the time of day. */
    boolean isFarAheadIn(int ledEpoch, long nowNs) {
        return ledEpoch == epoch && nowNs - farAheadSinceNs > PATIENCE_NS;
    }
}
