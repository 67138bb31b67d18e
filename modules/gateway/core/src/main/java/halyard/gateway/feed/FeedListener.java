package halyard.gateway.feed;

import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.StreamListener;
import halyard.orders.InstrumentStatus;
import java.util.List;

/** Hears how a subscription starts, and then its stream. */
public interface FeedListener extends StreamListener {
    /** Whether a shard that is away, and that it has no cursor for, starts at its return. Otherwise the start is refused. */
    default boolean startsLate() {
        return false;
    }

    /** Whether it heeds a reject of a subscription. If not, the answer waits for as long as it takes. */
    default boolean retriesSubscriptions() {
        return true;
    }

    void onSubscribed(long request);

    void onSnapshot(ViewPart part);

    /** Between a snapshot's first and last part: some of its instruments that are not open without limits. */
    default void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {}
}
