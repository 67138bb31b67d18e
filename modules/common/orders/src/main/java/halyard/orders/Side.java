package halyard.orders;

/** The order of the constants is stored and sent. */
public enum Side {
    BUY,
    SELL;

    public Side opposite() {
        return this == BUY ? SELL : BUY;
    }
}
