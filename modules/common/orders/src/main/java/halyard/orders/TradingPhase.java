package halyard.orders;

/** How an instrument's orders meet, whatever its trading state. All but the first are calls, in which nothing trades. The order is stored. */
public enum TradingPhase {
    CONTINUOUS,
    /** An operator's call. */
    CALL,
    /** A call that a price outside a corridor began or extended. */
    VOLATILITY,
    /** A call whose time is up, and whose price waits for an operator. */
    HELD
}
