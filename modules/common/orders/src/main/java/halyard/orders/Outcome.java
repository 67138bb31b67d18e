package halyard.orders;

/** How a sequenced action ended. The order of the constants is stored and sent. */
public enum Outcome {
    /** The order is open in the book, perhaps after some fills. */
    RESTED,
    /** The order has filled completely. */
    TRADED,
    /** A cancel, reduce or replace left nothing open. */
    CANCELLED,
    /** An ioc, fok or market order could not fill, or any order reached {@link Result#MAX_MEETINGS}, and what was left of it is cancelled. */
    CANCELLED_UNFILLED,
    /** The order reached one of its own account, and what was left of it is cancelled. Not for fok. */
    CANCELLED_SELF_TRADE,
    /** A cancel had reserved this new order's ID. */
    CANCELLED_ON_ARRIVAL,
    /** No action has had the ID that this cancel names, so an order that comes with it will never trade. */
    RESERVED,
    /** A post-only order, or its replace, would have crossed. */
    REFUSED_WOULD_CROSS,
    /** The named order is finished or was never made. */
    REFUSED_NO_OPEN_ORDER,
    /** The instrument is halted. */
    REFUSED_HALTED,
    /** The instrument takes only cancels and reduces. */
    REFUSED_CANCEL_ONLY,
    /** The firm is blocked. */
    REFUSED_BLOCKED,
    /** The quantity is above the instrument's limit. */
    REFUSED_TOO_LARGE,
    /** The price, or that of the first trade, is outside the instrument's band. */
    REFUSED_PRICE_BAND,
    /** A stop order is open, and waits off the book for its trigger. */
    PARKED,
    /** The time in force doesn't suit a call, or suits nothing else. */
    REFUSED_PHASE,
    /** The expiry is not after the order's own stamp. */
    REFUSED_EXPIRED,
    /** The last price has reached the stop price, or a replace gives one to an order that is not parked. */
    REFUSED_STOP_PRICE,
    /** The account's protection has tripped. */
    REFUSED_FROZEN,
    /** It would take the account over a risk limit. */
    REFUSED_RISK,
    /** The book has all the stops, good-till-date orders or hidden peaks that it takes. */
    REFUSED_TOO_MANY;

    /** Whether the action was turned down, and changed nothing. */
    public boolean isRefusal() {
        return compareTo(REFUSED_WOULD_CROSS) >= 0 && this != PARKED;
    }

    /** Whether it was one of an operator's {@link Rules} that turned the action down. */
    public boolean isByRule() {
        return compareTo(REFUSED_HALTED) >= 0 && compareTo(REFUSED_PRICE_BAND) <= 0;
    }
}
