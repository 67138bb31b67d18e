package halyard.client;

/** How long a caller is kept waiting. A thread that has lately run late may do so again, so it gives up sooner. */
final class Patience {
    private static final long LATE_NS = 25_000_000;
    private static final long MEMORY_NS = 30_000_000_000L;

    private final long usualNs;
    /** Still past an order's deadline, so that none enters the market after its caller has heard the end. */
    private final long shortenedNs;

    private long lateUntilNs = Long.MIN_VALUE;
    private boolean isShortened;

    Patience(ClientSettings settings) {
        usualNs = settings.patienceNs();
        shortenedNs = settings.orderLifeNs() + (usualNs - settings.orderLifeNs()) / 8;
    }

    /** For a turn that was asked for at {@code dueNs}, which is 0 for the first. */
    void onTurn(long dueNs, long nowNs) {
        if (dueNs != 0 && nowNs - dueNs > LATE_NS) {
            lateUntilNs = nowNs + MEMORY_NS;
        }
        isShortened = nowNs < lateUntilNs;
    }

    long ns() {
        return isShortened ? shortenedNs : usualNs;
    }
}
