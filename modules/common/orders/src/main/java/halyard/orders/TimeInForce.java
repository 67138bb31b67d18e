package halyard.orders;

/** The order of the constants is stored and sent. */
public enum TimeInForce {
    GTC,
    IOC,
    FOK,
    POST,
    /** Rests until an operator ends the day. */
    DAY,
    /** Both {@link #POST} and {@link #DAY}. */
    DAY_POST;

    /** Whether what is left of a limit order stays in the book. */
    public boolean mayRest() {
        return this != IOC && this != FOK;
    }

    public boolean isPostOnly() {
        return this == POST || this == DAY_POST;
    }

    public boolean isForTheDay() {
        return this == DAY || this == DAY_POST;
    }
}
