package halyard.referencebook;

import halyard.orders.Outcome;
import org.jspecify.annotations.Nullable;

/** Every {@link Outcome}, in the order of the rules. Of two refusals that apply, the earlier is given. */
public enum Decision {
    RESTED,
    /** A stop waits for its trigger. */
    PARKED,
    TRADED,
    CANCELLED,
    CANCELLED_UNFILLED,
    CANCELLED_SELF_TRADE,
    CANCELLED_ON_ARRIVAL,
    RESERVED,
    REFUSED_NO_OPEN_ORDER,
    REFUSED_BLOCKED,
    REFUSED_HALTED,
    REFUSED_CANCEL_ONLY,
    REFUSED_TOO_LARGE,
    REFUSED_PRICE_BAND,
    /** The time in force doesn't suit a call, or suits nothing else. */
    REFUSED_PHASE,
    /** The expiry is not after the order's own stamp. */
    REFUSED_EXPIRED,
    /** The last price has reached the stop price, or a replace gives one to an order that is not parked. */
    REFUSED_STOP_PRICE,
    /** The account's protection has tripped. */
    REFUSED_FROZEN,
    REFUSED_RISK,
    /** Never given here: it is the engine's bound on a book's work and memory. */
    REFUSED_TOO_MANY,
    REFUSED_WOULD_CROSS;

    private final Outcome outcome = Outcome.valueOf(name());

    static @Nullable Decision of(@Nullable Outcome outcome) {
        return outcome == null ? null : valueOf(outcome.name());
    }

    static @Nullable Decision firstOf(@Nullable Decision one, @Nullable Decision other) {
        return one == null || (other != null && other.compareTo(one) < 0) ? other : one;
    }

    public boolean isRefusal() {
        return compareTo(REFUSED_NO_OPEN_ORDER) >= 0;
    }

    public Outcome outcome() {
        return outcome;
    }
}
