package halyard.history;

import java.util.concurrent.TimeUnit;

/**
 * Says when the ranges and the merges may wait for a spike to end. They are two thirds of the index's work, and the filter
 * and the stems' marks can do without them for a while. See journal/lagging-ranges.md.
 */
final class SpikeWatch {
    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** About 40,000 actions a second, which is twice what the busiest shard has in normal load. */
    private static final long SPIKE_BYTES_A_WINDOW = 1 << 20;

    /** About one action in 2,000. */
    private static final long LOG_BYTES_A_LOOKUP = 100_000;

    private enum State {
        CALM,
        SPIKE,
        /** A spike in which nothing waits any more. */
        NEEDED
    }

    private final long maxBytes;
    private State state = State.CALM;
    private long windowStartNs;
    private long logAtStart;
    private long lookupsAtStart;

    SpikeWatch(HistorySettings settings, long nowNs, long logEnd) {
        maxBytes = settings.periodBytes();
        windowStartNs = nowNs;
        logAtStart = logEnd;
    }

    /** Returns when it may next change its mind with no new block. */
    long work(long nowNs, long logEnd, long futileLookups) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            long grown = logEnd - logAtStart;
            if (grown / ((nowNs - windowStartNs) / WINDOW_NS) < SPIKE_BYTES_A_WINDOW) {
                state = State.CALM;
            } else if (futileLookups - lookupsAtStart > grown / LOG_BYTES_A_LOOKUP) {
                state = State.NEEDED;
            } else if (state == State.CALM) {
                state = State.SPIKE;
            }
            windowStartNs = nowNs;
            logAtStart = logEnd;
            lookupsAtStart = futileLookups;
        }
        return state == State.SPIKE ? windowStartNs + WINDOW_NS : Long.MAX_VALUE;
    }

    /** The filter always covers more than a period, so ranges that lag by less leave no ID to the disk. */
    void onRangesBehindBy(long bytes) {
        if (bytes > maxBytes && state == State.SPIKE) {
            state = State.NEEDED;
        }
    }

    boolean letsWorkWait() {
        return state == State.SPIKE;
    }

    boolean needsRanges() {
        return state == State.NEEDED;
    }
}
