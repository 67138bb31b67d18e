package halyard.gateway.core.orders;

import halyard.gateway.core.AwakeClock;
import halyard.orders.Action;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A shard's cancels that an {@link OrderSearch} has yet to pass on. Only a primary can end a search that misses, so a new
 * primary gets no new orders until those that were waiting for it have had time for that.
 */
public final class SoughtCancels {
    /** A round trip between the farthest sites, and an adapter's pause before it asks again. */
    private static final long LOOKUP_NS = 150_000_000;
    /** By then its adapter has given up. */
    private static final long KEPT_NS = 1_500_000_000;

    private final AwakeClock clock;
    /** By identity, oldest first. */
    private final Map<Action, Long> sinceNs = new LinkedHashMap<>();

    private long primarySinceNs = -LOOKUP_NS;

    public SoughtCancels(AwakeClock clock) {
        this.clock = clock;
    }

    void add(Action cancel) {
        forgetOld();
        sinceNs.put(cancel, clock.nowNs());
    }

    /** Does nothing if it isn't here. */
    void remove(Action cancel) {
        if (!sinceNs.isEmpty()) {
            sinceNs.remove(cancel);
        }
    }

    void onPrimary() {
        forgetOld();
        primarySinceNs = clock.nowNs();
    }

    boolean holdOrders() {
        return clock.since(primarySinceNs) < LOOKUP_NS && !sinceNs.isEmpty() && oldestNs() <= primarySinceNs;
    }

    private void forgetOld() {
        while (!sinceNs.isEmpty() && clock.since(oldestNs()) > KEPT_NS) {
            sinceNs.remove(sinceNs.keySet().iterator().next());
        }
    }

    private long oldestNs() {
        return sinceNs.values().iterator().next();
    }
}
