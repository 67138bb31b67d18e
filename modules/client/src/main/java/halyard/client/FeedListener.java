package halyard.client;

import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.StatusChange;
import java.util.List;

/** Hears the public feed of a {@link ClientCore}, on its loop's thread. */
public interface FeedListener {
    /**
     * Replaces all that is known of one shard's subscribed instruments. Those left out are empty and at sequence 0.
     */
    default void onSnapshot(int shard, long position, List<BookSnapshot> books) {}

    /** Comes just before a snapshot. The shard's other subscribed instruments are open, without limits. */
    default void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {}

    /** A listing, or a change of state or limits, in its place among the updates. */
    default void onStatusChange(StatusChange change) {}

    /** The instrument's next sequence number, whole. */
    void onUpdate(FeedUpdate update);

    /** An indicative or official price, a bust or a delisting, in its place among the updates. */
    default void onNotice(FeedNotice notice) {}

    /** The latest sequence number of an instrument that has been quiet for a second. */
    default void onIdle(int instrument, long sequence) {}

    /** The gateway refused the subscription, which has ended. */
    default void onRefused(String reason) {}
}
