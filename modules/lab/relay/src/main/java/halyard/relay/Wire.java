package halyard.relay;

import java.util.concurrent.atomic.AtomicLong;

/** The bandwidth of one direction of a link. All connections share it, on whichever thread. */
final class Wire {
    private final AtomicLong freeNs = new AtomicLong();

    /** Queues bytes behind all others, and returns when the last of them has left. */
    long carry(int bytes, long bytesASecond, long nowNs) {
        if (bytesASecond == LinkConditions.UNLIMITED) {
            return nowNs;
        }
        long takesNs = bytes * 1_000_000_000L / bytesASecond;
        return freeNs.updateAndGet(free -> Math.max(free, nowNs) + takesNs);
    }
}
