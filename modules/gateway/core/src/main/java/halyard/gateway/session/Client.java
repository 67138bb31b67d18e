package halyard.gateway.session;

import halyard.gateway.base.Meters;
import halyard.gateway.feed.FeedListener;
import halyard.gateway.orders.OrderListener;
import halyard.gateway.queries.QueryListener;
import halyard.venue.Instrument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A protocol adapter's end of a {@link Session}. Arguments are valid only during a call. Only {@link #onTick} and
 * {@link #onHoldEnded} may call back into the session.
 */
public interface Client extends OrderListener, QueryListener, FeedListener {
    /** Where its session and its answers are counted, if not with the core's own. */
    default @Nullable Meters meters() {
        return null;
    }

    /** Comes every 100 ms, for heartbeats. */
    void onTick();

    /** Whether its client is promised every report from its logon on, and resumes them by cursors of its own. */
    default boolean keepsCursors() {
        return false;
    }

    /** Whether the shards that it has no cursor for wait for {@code SessionStart.endDeferral}, and don't start from now. */
    default boolean defersStart() {
        return false;
    }

    /** The logon of a held session may now be answered. */
    default void onHoldEnded() {}

    /** An operator has listed an instrument. */
    default void onListed(List<Instrument> instruments) {}

    /** The first generation of a program that {@linkplain Tenure.Claim#WANTS_OFFER wants one}. */
    default void onOffer(long generation) {}

    /** The shard has journaled that generation, so this connection is about to end. */
    default void onLaterGeneration(int shard, long generation) {}

    /** The answer to {@link Session#barrier}. */
    default void onBarrierPassed(long request, PassedBarrier passed) {}

    /** How much longer the client may stay silent. For cancel-on-disconnect, it is away while this is not positive. */
    default long responsiveForNs() {
        return Long.MAX_VALUE;
    }
}
