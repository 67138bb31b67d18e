package halyard.relay;

/**
 * Decides when a lane sleeps. Waking a thread can take 0.1 ms on a virtual machine, and all of that would be added to
 * the delay. So a lane polls while a connection is lively, and sleeps when it carries only heartbeats.
 */
final class Pacer {
    /** With fewer, polling would take cores that the nodes need. */
    private static final int MIN_CORES_TO_POLL = 16;

    private static final long PERIOD_NS = 100_000_000;

    /** Heartbeats and their replies make 10. */
    private static final int LIVELY_READS_PER_PERIOD = 20;

    private static final long SHORTEST_SLEEP_NS = 50_000;
    private static final long MAX_EARLY_NS = 200_000;

    /** Longer sleeps end later. Waking early by a share of each also caps the CPU that this can cost. */
    private static final int EARLY_DIVISOR = 20;

    private final boolean mayPoll;
    private long pollUntilNs;

    Pacer(int cores) {
        mayPoll = cores >= MIN_CORES_TO_POLL;
    }

    long nextTurnNs(long nowNs, long dueNs) {
        long waitNs = dueNs - nowNs;
        if (nowNs < pollUntilNs || waitNs < SHORTEST_SLEEP_NS) {
            return nowNs;
        }
        return dueNs - Math.min(MAX_EARLY_NS, waitNs / EARLY_DIVISOR);
    }

    /** Watches one direction of one connection. */
    final class Meter {
        private long periodEndNs;
        private int reads;

        void onRead(long nowNs) {
            if (nowNs >= periodEndNs) {
                periodEndNs = nowNs + PERIOD_NS;
                reads = 0;
            }
            if (++reads >= LIVELY_READS_PER_PERIOD && mayPoll) {
                pollUntilNs = periodEndNs + PERIOD_NS;
            }
        }
    }
}
