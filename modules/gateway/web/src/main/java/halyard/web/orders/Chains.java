package halyard.web.orders;

import halyard.gateway.core.ChainResolver;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** What the {@link ChainFollower}s of a port share. It gives turns to those that have something waiting. */
public final class Chains {
    private static final long LOOK_NS = 10_000_000;

    final ChainResolver resolver;
    /** Runs its tasks on the port's thread, outside any core. */
    final Executor later;

    private final Set<ChainFollower> busy = new LinkedHashSet<>();
    private long nextLookNs = Long.MIN_VALUE;

    public Chains(Executor later, long seed) {
        resolver = new ChainResolver(seed);
        this.later = later;
    }

    void watch(ChainFollower follower) {
        busy.add(follower);
    }

    public void work(long nowNs) {
        if (!busy.isEmpty() && nowNs >= nextLookNs) {
            nextLookNs = nowNs + LOOK_NS;
            List.copyOf(busy).forEach(ChainFollower::look);
            busy.removeIf(ChainFollower::isIdle);
        }
    }

    public long dueNs() {
        return busy.isEmpty() ? Long.MAX_VALUE : nextLookNs;
    }
}
