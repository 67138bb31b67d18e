package halyard.gateway.core.orders;

import halyard.gateway.core.SharedLimits;
import halyard.runtime.Loop;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Holds each session of a limited firm to its rate, over all shards and protocols. A new connection gets no new allowance. */
public final class RateLimits {
    private static final long BURST_NS = 1_000_000_000;

    private final Loop loop;
    private final IntFunction<AtomicLong> shared;
    /** Spares each order the boxing of its key. */
    private final Int2ObjectHashMap<AtomicLong> known = new Int2ObjectHashMap<>();

    public RateLimits(Loop loop, SharedLimits limits) {
        this.loop = loop;
        shared = limits::allowanceOf;
    }

    /** Takes one order from the allowance and returns 0, or returns the milliseconds until there is one. */
    public int take(int session, int perSecond) {
        AtomicLong allowance = known.computeIfAbsent(session, shared);
        long nowNs = loop.recentNanoTime();
        while (true) {
            long wholeNs = allowance.get();
            long nextNs = Math.max(wholeNs, nowNs) + BURST_NS / perSecond;
            long earlyNs = nextNs - nowNs - BURST_NS;
            if (earlyNs > 0) {
                return (int) (earlyNs / 1_000_000) + 1;
            }
            if (allowance.compareAndSet(wholeNs, nextNs)) {
                return 0;
            }
        }
    }
}
