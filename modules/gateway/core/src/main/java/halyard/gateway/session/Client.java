package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.base.Meters;
import halyard.gateway.base.RequestListener;
import halyard.gateway.feed.FeedListener;
import halyard.gateway.queries.QueryListener;
import halyard.orders.MassCancelResult;
import halyard.venue.Instrument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A protocol adapter's end of a {@link Session}. Arguments are valid only during a call. Only {@link #onTick} and
 * {@link #onHoldEnded} may call back into the session.
 */
public interface Client extends RequestListener, QueryListener, FeedListener {
    /** Where its session and its answers are counted, if not with the core's own. */
    default @Nullable Meters meters() {
        return null;
    }

    /** Comes every 100 ms, for heartbeats. */
    void onTick();

    /** In place of a report's {@link #onAck}, if that request made it. It gets no other answer. */
    default void onAnswer(long request, EventReader event) {
        onAck(event, false);
    }

    /** In place of a repeat's {@link #onAck}, if the ID had been used before that request. */
    default void onRepeat(long request, EventReader event) {
        onAck(event, true);
    }

    /** In place of a repeat's {@link #onAck}, if the ID was new: the session's own report of it is still far off. */
    default void onOriginalAck(long request, EventReader event) {
        onAck(event, true);
    }

    /** In place of a report's {@link #onAck}, if no request that still waits made it. Any with its ID gets another answer. */
    default void onEarlierAck(EventReader event) {
        onAck(event, false);
    }

    /** Whether its client can't tell {@link #onEarlierAck} from the answer to a request with that ID. */
    default boolean takesAnyReportForAnAnswer() {
        return false;
    }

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

    /** The final answer to {@link Session#massCancel}. Each order's cancel is an ack in its own session's reports. */
    default void onMassCancelled(long request, MassCancelResult result) {}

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
