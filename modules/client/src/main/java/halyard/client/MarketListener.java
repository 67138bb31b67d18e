package halyard.client;

import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.StatusChange;

/** Hears the public feed of a {@link HalyardClient}, on the client's thread. */
public interface MarketListener {
    /** Replaces all that is known of the instrument. Its updates go on from the book's sequence number. */
    default void onSnapshot(String symbol, BookSnapshot book) {}

    /** The instrument's state and limits at its snapshot, which follows. */
    default void onStatus(String symbol, InstrumentStatus status) {}

    /** A listing, or a change of state or limits, in its place among the updates. {@link InstrumentStatus#with} applies it. */
    default void onStatusChange(String symbol, StatusChange change) {}

    /** The instrument's next sequence number. */
    void onUpdate(MarketUpdate update);

    /** An indicative or official price, a bust or a delisting, in its place among the updates. */
    default void onNotice(String symbol, FeedNotice notice) {}

    /** The gateway refused the subscription, which has ended. The client goes on, and says so to {@code onNotice}. */
    default void onRefused(String reason) {}
}
