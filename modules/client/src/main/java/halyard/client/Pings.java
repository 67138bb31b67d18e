package halyard.client;

/**
 * When a connection pings. One that has long had nothing to ask polls instead: that is rarer, and gets one heartbeat in place
 * of ten a second. So it notices a dead gateway later, unless it sends a request.
 */
final class Pings {
    static final long INTERVAL_NS = 250_000_000;
    static final long LONGEST_INTERVAL_NS = 950_000_000;

    /** Longer than any answer may take. */
    private static final long IDLE_AFTER_NS = 3_000_000_000L;

    /** Clients that poll at the same moments of a gateway's clock wake it once. */
    private static final long POLL_GRID_NS = 20_000_000;

    /** Not a whole interval, because a gateway may hold a lone request until the next frame. */
    private static final long RECENT_NS = 100_000_000;

    private long requestedNs;
    private long nextNs;
    private boolean isPolling;

    Pings(long nowNs) {
        requestedNs = nowNs;
        nextNs = nowNs + INTERVAL_NS;
    }

    /** Leaves most of a grace period for noticing the silence and moving. */
    static long longestIntervalNs(int graceMs) {
        return graceMs == 0 ? LONGEST_INTERVAL_NS : Math.min(LONGEST_INTERVAL_NS, graceMs * 1_000_000L / 5);
    }

    long nextNs() {
        return nextNs;
    }

    /** Then the gateway owes a frame only for each poll. */
    boolean isPolling() {
        return isPolling;
    }

    void onRequest(long nowNs) {
        requestedNs = nowNs;
        isPolling = false;
        nextNs = Math.min(nextNs, nowNs + INTERVAL_NS);
    }

    /** Only heartbeats show when trouble is over, and only a ping brings them back. */
    void onTrouble(long nowNs) {
        nextNs = isPolling ? nowNs : nextNs;
    }

    /** Puts off the one that is due now if a request has just said as much. */
    boolean yieldsToARequest(long nowNs) {
        boolean yields = nowNs - requestedNs < RECENT_NS;
        nextNs = yields ? requestedNs + INTERVAL_NS : nextNs;
        return yields;
    }

    /** Decides whether the one that is due now is a poll, and when the next is. */
    void onDue(long nowNs, long longestIntervalNs, long gatewayAheadNs) {
        isPolling = longestIntervalNs > INTERVAL_NS && nowNs - requestedNs >= IDLE_AFTER_NS;
        nextNs = nowNs + (isPolling ? longestIntervalNs : INTERVAL_NS);
        nextNs -= isPolling ? Math.floorMod(nextNs + gatewayAheadNs, POLL_GRID_NS) : 0;
    }
}
