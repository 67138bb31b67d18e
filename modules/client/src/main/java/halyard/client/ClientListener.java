package halyard.client;

import halyard.orders.Action;

/**
 * Hears a {@link ClientCore}, on its loop's thread. Each accepted submission ends in exactly one {@link #onAcked} or
 * {@link #onFailed}. A callback may call the core.
 */
public interface ClientListener {
    /** A submission's final ack, with its fills. */
    default void onAcked(long tag, Ack ack) {}

    default void onFailed(long tag, Action action, Failure failure) {}

    /** The next ack in the session's report stream, whoever submitted the action, the venue too. Its fills follow. */
    default void onReport(Ack ack) {}

    /** The next fill in the session's report stream, as maker or taker. Each comes exactly once. */
    default void onFill(FillReport fill) {}

    /**
     * The next report is of a resting order that lost some or all of its quantity to another order of its account: by
     * self-trade prevention, or to a new quote. It has that order's sequence number, and may come among its fills.
     */
    default void onCut(Ack cut) {}

    /** The next report undoes one of the session's fills. */
    default void onBust(Bust bust) {}

    /**
     * The time to store {@link ClientCore#reportCursors} with all that has been heard. It comes before a shard's first order can leave,
     * and after each turn that brought reports.
     */
    default void onSavePoint() {}

    default void onConnected(GatewayAddress gateway, Listing listing) {}

    /** An instrument has been listed since the logon. */
    default void onListing(Listing listing) {}

    default void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {}

    /** Comes before {@link #onRefused}, if the cursors have seen past a cut. */
    default void onHistoryChanged(HistoryChange change) {}

    /** The ack of a submission that a {@link HistoryChange} voided, but that the venue has kept, with its fills. */
    default void onKept(Ack ack) {}

    /** The venue refused the key or the cursors, another client took the session, or a listener in a {@link ClientGroup} threw, and the client has closed. */
    default void onRefused(String reason) {}
}
