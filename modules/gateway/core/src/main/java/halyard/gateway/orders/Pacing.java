package halyard.gateway.orders;

import halyard.gateway.base.AwakeClock;

/**
 * Knows the sessions that send a shard more cancels than it can look up, and keeps as many of those under way as its disk answers
 * without a long queue. The rest wait in the {@link Backlog}, where {@link Triage} finds the cancels of open orders. An outage
 * paces no session. See journal/pacing.md.
 */
final class Pacing {
    private static final long LASTS_NS = 1_000_000_000;
    /** For the wait at the disk, which is 250 ms at most, the read, and the way there and back. */
    private static final long LEAST_CHANCE_NS = 400_000_000;

    private static final int LEAST_WINDOW = 32;
    private static final int MAX_WINDOW = 16_384;
    // For each answer, by whether it met a long queue.
    private static final double SHRINKAGE = 0.5;
    private static final double GROWTH = 0.25;

    private final AwakeClock clock;
    private final int shard;
    private double window = LEAST_WINDOW;
    private int underWay;
    private long anyPacedUntilNs;

    Pacing(AwakeClock clock, int shard) {
        this.clock = clock;
        this.shard = shard;
    }

    boolean isPaced(Sender sender) {
        return clock.nowNs() < sender.on(shard).pacedUntilNs;
    }

    /** Whether no session is paced. */
    boolean isIdle() {
        return clock.nowNs() >= anyPacedUntilNs;
    }

    boolean hasRoom() {
        return underWay < window;
    }

    /** Whether it has waited so long that a lookup might not end in time. */
    boolean isLate(Attempt waiting) {
        return waiting.action.kind.isUrgent()
                && !waiting.isHeldCancel
                && waiting.answerByNs - clock.busyNs() < LEAST_CHANCE_NS;
    }

    /** It has met a long queue or been refused for load, or it was late and came to nothing. */
    void onExcess(Attempt attempt) {
        anyPacedUntilNs = clock.nowNs() + LASTS_NS;
        attempt.owner().on(shard).pacedUntilNs = anyPacedUntilNs;
        attempt.owner().pacedUntilNs = anyPacedUntilNs;
        attempt.isExcess = true;
        onSent(attempt);
    }

    void onSent(Attempt attempt) {
        underWay += attempt.isInWindow ? 0 : 1;
        attempt.isInWindow = true;
    }

    /** Does nothing unless it counts as under way. A window that is half empty doesn't grow. */
    void onEnded(Attempt attempt) {
        if (attempt.isInWindow) {
            double change = attempt.isExcess ? -SHRINKAGE : 2 * underWay >= window ? GROWTH : 0;
            window = Math.max(LEAST_WINDOW, Math.min(MAX_WINDOW, window + change));
            attempt.isInWindow = false;
            attempt.isExcess = false;
            underWay--;
        }
    }
}
