package halyard.web.viewers;

/** The streams for people. */
enum Channel {
    TOP,
    DEPTH,
    STATUS,
    TRADES,
    TICKER,
    CANDLES;

    /** The others need only the trades. */
    boolean needsBook() {
        return compareTo(TRADES) < 0;
    }
}
