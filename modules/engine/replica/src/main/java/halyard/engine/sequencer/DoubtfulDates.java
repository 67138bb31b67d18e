package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import halyard.replication.StampClock;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: while two clocks differ and nothing shows which is right, an order whose date lies between them may
 * neither trade nor expire. So its book takes only cancels and reduces.
 */
final class DoubtfulDates {

    /** A new order shows in the census only once it is matched, and its date must not fall into doubt before that. */
    private static final long UNMATCHED_MICROS = 1_000_000;

    /** Statuses that are held up as a link opens make a brief doubt. */
    private static final long ALARM_AFTER_NS = 2_000_000_000;

    private static final long NO_DOUBT = Long.MIN_VALUE;

    private final StampClock stamps;
    private final Census census;
    private long latestMicros = NO_DOUBT;
    private long inheritedEnd;
    private long doubtSinceNs = Long.MAX_VALUE;
    private boolean isAlarming;

    DoubtfulDates(StampClock stamps, Census census) {
        this.stamps = stamps;
        this.census = census;
    }

    void restart(long journalEnd) {
        inheritedEnd = journalEnd;
    }

    /** Returns whether that raises the alarm. */
    boolean refresh(boolean leads, long nowNs) {
        long doubtMicros = leads ? stamps.doubtMicros() : 0;
        latestMicros = doubtMicros == 0 ? NO_DOUBT : stamps.microsAt(nowNs) + doubtMicros;
        doubtSinceNs = doubtMicros == 0 ? Long.MAX_VALUE : Math.min(doubtSinceNs, nowNs);
        boolean wasAlarming = isAlarming;
        isAlarming = doubtMicros != 0 && nowNs - doubtSinceNs > ALARM_AFTER_NS;
        return isAlarming && !wasAlarming;
    }

    @Nullable
    RejectCause refusal(Action action) {
        if (latestMicros == NO_DOUBT || action.kind.isUrgent()) {
            return null;
        }
        if (census.offset() < inheritedEnd) {
            return RejectCause.NO_PRIMARY;
        }
        boolean isDoubtful = census.weights().firstExpiryOf(action.instrument) <= latestMicros
                || action.terms().expiresMicros <= latestMicros + UNMATCHED_MICROS;
        return isDoubtful ? RejectCause.RECOVERING : null;
    }

    /** For operators, or an empty text. */
    String alarm() {
        return isAlarming
                ? "its clock and its only peer's differ, so a book with an order that expires between them takes only"
                        + " cancels and reduces. Set the wrong clock, or start the third replica"
                : "";
    }
}
