package halyard.orders;

/** What an action did to its own order in the visible book. The order of the constants is stored and sent. */
public enum BookChange {
    NONE,
    /** After any fills, the order joined the back of its price level. */
    ADDED,
    /** The order left the book, before any fills. */
    REMOVED,
    /** The order kept its place, with the same or a smaller open quantity. */
    RESIZED,
    /** The order left the book, perhaps traded, and joined the back of a price level. */
    MOVED
}
