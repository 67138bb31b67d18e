package halyard.gateway.core;

import halyard.orders.Action;
import halyard.venue.Instrument;
import java.util.Arrays;

/**
 * Holds each session and each instrument to the fair rate that an overloaded primary asks for. A reject from here costs
 * the primary nothing, and reaches the client before it sends more about that order.
 *
 * <p>Each allowance is one time: when it would be whole again. Taking from it moves that time on.
 */
final class Throttle {
    private static final long CANCEL_INTERVAL_NS = 1_000_000_000 / 50_000;
    private static final long CANCEL_BURST_NS = 8192 * CANCEL_INTERVAL_NS;
    private static final long BURST_NS = 1_000_000;
    private static final int LEAST_BURST = 48;
    /** An overloaded primary repeats itself every few milliseconds. */
    private static final long HOLDS_FOR_NS = 100_000_000;

    private final AwakeClock clock;
    private final int shard;
    private long[] instrumentsWholeNs;
    private long intervalNs;
    private long untilNs;

    Throttle(Context context, int shard) {
        this.shard = shard;
        clock = context.clock();
        int lastInstrument = context.venue().instruments().stream()
                .mapToInt(Instrument::id)
                .max()
                .orElse(0);
        instrumentsWholeNs = new long[lastInstrument + 1];
    }

    /** A rate of 0 lifts the limit. */
    void onFairRate(int perSecond) {
        intervalNs = 1_000_000_000 / Math.max(1, perSecond);
        untilNs = perSecond > 0 ? clock.nowNs() + HOLDS_FOR_NS : 0;
    }

    /** Counts a cancel or a reduce against its session's own limit. False means that it is past that. */
    boolean assures(Session session) {
        boolean within = session.cancelsWholeNs[shard] - clock.nowNs() < CANCEL_BURST_NS;
        if (within) {
            take(session.cancelsWholeNs, shard, CANCEL_INTERVAL_NS);
        }
        return within;
    }

    /** For new orders, and for cancels and reduces that are not assured. */
    boolean passes(Session session, Action action) {
        long nowNs = clock.nowNs();
        if (nowNs >= untilNs) {
            return true;
        }
        if (action.instrument >= instrumentsWholeNs.length) {
            instrumentsWholeNs = Arrays.copyOf(instrumentsWholeNs, action.instrument + 1); // Listed since the start.
        }
        long spentNs = nowNs + Math.max(BURST_NS, LEAST_BURST * intervalNs);
        // What was taken at a far lower rate must not keep a session out once the rate has risen.
        session.ordersWholeNs[shard] = Math.min(session.ordersWholeNs[shard], spentNs + intervalNs);
        instrumentsWholeNs[action.instrument] = Math.min(instrumentsWholeNs[action.instrument], spentNs + intervalNs);
        if (session.ordersWholeNs[shard] >= spentNs || instrumentsWholeNs[action.instrument] >= spentNs) {
            return false;
        }
        take(session.ordersWholeNs, shard, intervalNs);
        take(instrumentsWholeNs, action.instrument, intervalNs);
        return true;
    }

    private void take(long[] wholeNs, int index, long costNs) {
        wholeNs[index] = Math.max(wholeNs[index], clock.nowNs()) + costNs;
    }
}
