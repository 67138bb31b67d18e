package halyard.gateway.base;

import halyard.orders.RejectCause;

/** How long one session is asked to wait after a reject. */
final class RetryAdvice {
    private static final int OVERLOAD_PAUSE_MS = 10;
    private static final long MAX_SHED_PAUSE_NS = 250_000_000;

    private long shedSinceNs;
    private long lastShedNs = Long.MIN_VALUE / 2;

    static int pauseMs(RejectCause cause, int rateWaitMs) {
        return switch (cause) {
            case EPOCH_ENDED -> 1;
            case OVERLOAD -> OVERLOAD_PAUSE_MS;
            case NO_PRIMARY, UNREACHABLE -> 20;
            case DISK_FULL, BOOK_FULL, RECOVERING -> 1000;
            case RATE_LIMIT -> Math.max(1, rateWaitMs);
        };
    }

    /** The longer shedding goes on, the later the client is asked back, or its retries would keep the overload going. */
    int pauseMsAfterShedding(long nowNs) {
        shedSinceNs = nowNs - lastShedNs > MAX_SHED_PAUSE_NS ? nowNs : shedSinceNs;
        lastShedNs = nowNs;
        long pauseMs = Math.min(MAX_SHED_PAUSE_NS, (nowNs - shedSinceNs) / 2) / 1_000_000;
        return (int) Math.max(OVERLOAD_PAUSE_MS, pauseMs);
    }
}
