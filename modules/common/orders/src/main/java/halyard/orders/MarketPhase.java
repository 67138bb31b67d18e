package halyard.orders;

/** An instrument's phase as clients are told it. All but the first are calls, in which nothing trades. The order is stored and sent. */
public enum MarketPhase {
    CONTINUOUS,
    OPENING,
    REOPENING,
    CLOSING,
    /** A price outside a corridor began or extended the call. */
    VOLATILITY,
    /** The call's time is up, and its price waits for an operator. */
    HELD;

    public static MarketPhase of(TradingPhase phase, CallKind kind) {
        return switch (phase) {
            case CONTINUOUS -> CONTINUOUS;
            case VOLATILITY -> VOLATILITY;
            case HELD -> HELD;
            case CALL -> valueOf(kind.name());
        };
    }

    public boolean isCall() {
        return this != CONTINUOUS;
    }
}
