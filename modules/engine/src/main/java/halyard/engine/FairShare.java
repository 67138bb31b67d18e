package halyard.engine;

/**
 * Decides how many new orders one session, or one instrument, may have waiting. There is no limit until a backlog has
 * stood for longer than any burst. Then the limit moves to keep the longest wait near a target, so the loudest take the
 * rejects and the quiet never reach it.
 */
final class FairShare {
    static final long STEP_NS = 1_000_000;

    private static final long TARGET_WAIT_NS = 4_000_000;
    private static final long SHEDDING_MAX_WAIT_NS = 2 * TARGET_WAIT_NS;
    private static final long BURST_NS = 25_000_000;
    private static final long BURST_MAX_WAIT_NS = 400_000_000;
    private static final int MIN_LIMIT = 4;

    private final int unlimited;
    private int limit;
    private long lastCalmNs;

    FairShare(int unlimited) {
        this.unlimited = unlimited;
        limit = unlimited;
    }

    boolean allows(int waiting) {
        return waiting < limit;
    }

    boolean isShedding() {
        return limit < unlimited;
    }

    /** A new order that has waited this long is rejected. */
    long maxWaitNs() {
        return isShedding() ? SHEDDING_MAX_WAIT_NS : BURST_MAX_WAIT_NS;
    }

    void onNothingWaiting(long nowNs) {
        lastCalmNs = nowNs;
    }

    /** Called about every {@link #STEP_NS} while anything waits or it is shedding. */
    void step(long nowNs, long longestWaitNs, int waiting) {
        if (longestWaitNs <= TARGET_WAIT_NS) {
            lastCalmNs = nowNs;
            limit = Math.min(unlimited, limit + limit / 16 + 1);
        } else if (isShedding() || nowNs - lastCalmNs > BURST_NS) {
            limit = Math.max(MIN_LIMIT, Math.min(limit, waiting) * 7 / 8);
        }
    }
}
