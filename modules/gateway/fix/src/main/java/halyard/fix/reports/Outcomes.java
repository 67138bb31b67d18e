package halyard.fix.reports;

import halyard.orders.Outcome;

/** The venue's outcomes, in FIX's codes and in words. */
public final class Outcomes {
    // Values of OrdRejReason.
    static final int UNKNOWN_ORDER = 5;
    private static final int EXCHANGE_CLOSED = 2;
    private static final int EXCEEDS_LIMIT = 3;
    private static final int OTHER = 99;

    private Outcomes() {}

    public static int rejectReason(Outcome outcome) {
        return switch (outcome) {
            case REFUSED_HALTED, REFUSED_CANCEL_ONLY -> EXCHANGE_CLOSED;
            case REFUSED_TOO_LARGE, REFUSED_RISK, REFUSED_TOO_MANY -> EXCEEDS_LIMIT;
            default -> OTHER;
        };
    }

    /** The ID may be that of a failed replace, so this must not say that its sender's order has ended. */
    static String explainUnknownOrder(Outcome outcome) {
        return outcome == Outcome.RESERVED || outcome == Outcome.REFUSED_NO_OPEN_ORDER
                ? "no order was cancelled or changed; yours may still be open"
                : explain(outcome);
    }

    static String explain(Outcome outcome) {
        return switch (outcome) {
            case CANCELLED_UNFILLED -> "the rest could not fill at once";
            case CANCELLED_SELF_TRADE -> "it reached an order of its own account";
            case CANCELLED_ON_ARRIVAL -> "a cancel had named its ClOrdID";
            case REFUSED_WOULD_CROSS -> "a post-only order would have crossed";
            case REFUSED_NO_OPEN_ORDER -> "the order is finished";
            case REFUSED_HALTED -> "the instrument is halted";
            case REFUSED_CANCEL_ONLY -> "the instrument takes only cancels";
            case REFUSED_BLOCKED -> "the firm is blocked, or the account is";
            case REFUSED_TOO_LARGE -> "the quantity is over the instrument's limit";
            case REFUSED_PRICE_BAND -> "the price, or the best on the other side, is outside the band";
            case REFUSED_PHASE -> "orders must be able to rest in a call; auction orders need one of their kind";
            case REFUSED_EXPIRED -> "its expiry has passed";
            case REFUSED_STOP_PRICE -> "the last price has reached StopPx, or the order is not parked";
            case REFUSED_FROZEN -> "the account's protection has tripped";
            case REFUSED_RISK -> "it would take the account over a risk limit";
            case REFUSED_TOO_MANY -> "the book has all the orders of this kind that it takes";
            default -> outcome.name();
        };
    }
}
