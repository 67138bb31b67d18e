package halyard.gateway.directory;

import halyard.orders.Directory;
import java.util.concurrent.atomic.AtomicLong;

/** While it holds, the gateway has every key whose command has succeeded. All cores share it, on their loops' clock. */
public final class KeyLease {
    private static final long RENEWAL_NS = Directory.KEY_LEASE_NS / 4;

    private final AtomicLong endNs = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong renewalNs = new AtomicLong(Long.MIN_VALUE);

    boolean holdsAt(long nowNs) {
        return nowNs < endNs.get();
    }

    /** True for one core, each time that a renewal is due. */
    public boolean claimRenewal(long nowNs) {
        long dueNs = renewalNs.get();
        return nowNs >= dueNs && renewalNs.compareAndSet(dueNs, nowNs + RENEWAL_NS);
    }

    void end() {
        endNs.set(Long.MIN_VALUE);
    }

    public void renewFrom(long askedNs) {
        endNs.accumulateAndGet(askedNs + Directory.KEY_LEASE_NS, Math::max);
    }
}
