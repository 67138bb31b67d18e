package halyard.orders;

/** What an instrument takes. The order of the constants is stored. */
public enum TradingState {
    OPEN,
    /** Cancels and reduces. */
    CANCEL_ONLY,
    /** Nothing that names an order. Mass cancels still work. */
    HALTED
}
