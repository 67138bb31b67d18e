package halyard.gateway.core.orders;

import halyard.gateway.core.AwakeClock;
import org.agrona.collections.Long2LongHashMap;

/** Holds each session of a limited firm to its rate, over all shards. A new connection gets no new allowance. */
public final class RateLimits {
    private static final long BURST_NS = 1_000_000_000;

    private final AwakeClock clock;
    /** By session: when its allowance would be whole again. */
    private final Long2LongHashMap wholeNs = new Long2LongHashMap(Long.MIN_VALUE);

    public RateLimits(AwakeClock clock) {
        this.clock = clock;
    }

    /** Takes one order from the allowance and returns 0, or returns the milliseconds until there is one. */
    public int take(int session, int perSecond) {
        long nowNs = clock.busyNs();
        long nextNs = Math.max(wholeNs.get(session), nowNs) + BURST_NS / perSecond;
        long earlyNs = nextNs - nowNs - BURST_NS;
        if (earlyNs > 0) {
            return (int) (earlyNs / 1_000_000) + 1;
        }
        wholeNs.put(session, nextNs);
        return 0;
    }
}
