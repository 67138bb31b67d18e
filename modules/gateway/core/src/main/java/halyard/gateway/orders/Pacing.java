package halyard.gateway.orders;

import halyard.gateway.base.AwakeClock;

/**
 * Knows the sessions that send a shard more cancels than it can look up. Only the primary can tell which of those name open orders, so
 * they are all still sent, as fast as it takes them. But they leave credit to other sessions, and none leaves the {@link Backlog}
 * so late that its outcome would be read for nobody. An outage paces no session. See journal/pacing.md.
 */
final class Pacing {
    private static final long LASTS_NS = 1_000_000_000;
    /** For the wait at the disk, which is 250 ms at most, the read, and the way there and back. */
    private static final long LEAST_CHANCE_NS = 400_000_000;

    private final AwakeClock clock;
    private final int shard;

    Pacing(AwakeClock clock, int shard) {
        this.clock = clock;
        this.shard = shard;
    }

    boolean isPaced(Attempt attempt) {
        return !attempt.isHeldCancel && clock.nowNs() < attempt.owner().on(shard).pacedUntilNs;
    }

    /** Whether it has waited for credit so long that a lookup might not end in time. */
    boolean isLate(Attempt waiting) {
        return waiting.action.kind.isUrgent()
                && !waiting.isHeldCancel
                && waiting.answerByNs - clock.busyNs() < LEAST_CHANCE_NS;
    }

    /** The primary has refused it for load, or it was late and came to nothing. */
    void onWasted(Attempt attempt) {
        if (attempt.action.kind.isUrgent()) {
            attempt.owner().on(shard).pacedUntilNs = clock.nowNs() + LASTS_NS;
        }
    }
}
