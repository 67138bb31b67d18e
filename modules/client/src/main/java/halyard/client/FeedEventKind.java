package halyard.client;

/** What happened to a resting order. The order of the constants is sent. */
public enum FeedEventKind {
    /** It joined the back of its price level with this open quantity. */
    ADD,
    REMOVE,
    /** It kept its place, and has this open quantity. */
    RESIZE,
    /** It traded this quantity, and leaves the book if none is left. */
    TRADE
}
