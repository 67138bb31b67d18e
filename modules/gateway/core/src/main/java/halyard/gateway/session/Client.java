package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.base.EndCause;
import halyard.gateway.queries.Barriers;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.uplink.GroupReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.venue.Instrument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A protocol adapter's end of a {@link Session}. Arguments are valid only during a call. Only {@link #onTick} and
 * {@link #onHoldEnded} may call back into the session.
 */
public interface Client {
    /** Bytes that the client has yet to take. The core paces streams by it. */
    int backlog();

    /** Comes every 100 ms, for heartbeats. */
    void onTick();

    /**
     * The final answer to {@code event.action}, or a cancel or trigger that the venue made, which has no client ID. A repeat is
     * outside the session's stream of reports. A quote's offer always comes here, after its bid's ack and fills.
     */
    void onAck(EventReader event, boolean repeat);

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

    /** Whether a shard that is away, and that it has no cursor for, starts at its return. Otherwise the start is refused. */
    default boolean startsLate() {
        return false;
    }

    /** Whether it heeds a reject of a subscription. If not, the answer waits for as long as it takes. */
    default boolean retriesSubscriptions() {
        return true;
    }

    /** The logon of a held session may now be answered. */
    default void onHoldEnded() {}

    /** One party's side of {@code event.fill}. */
    void onFill(EventReader event, OwnFill own, boolean repeat);

    /** The report of {@code event.cut}, for the session of the order that was cut. It may lie among an ack's fills, and is in no repeat. */
    default void onCut(EventReader event) {}

    /** The report of {@code event.bust()}, for one party to the trade. */
    default void onBust(EventReader event, OwnFill own) {}

    /** After {@link Session#copyVenue}: a step, fill, cut or bust of any firm. */
    default void onVenueEvent(int shard, GroupReader group) {}

    /** The final answer to {@link Session#massCancel}. Each order's cancel is an ack in its own session's reports. */
    default void onMassCancelled(long request, MassCancelResult result) {}

    /** An operator has listed an instrument. */
    default void onListed(List<Instrument> instruments) {}

    /** The first generation of a program that {@linkplain Tenure.Claim#WANTS_OFFER wants one}. */
    default void onOffer(long generation) {}

    /** The shard has journaled that generation, so this connection is about to end. */
    default void onLaterGeneration(int shard, long generation) {}

    /** The answer to {@link Session#barrier}. */
    default void onBarrierPassed(long request, Barriers.Passed passed) {}

    /** How much longer the client may stay silent. For cancel-on-disconnect, it is away while this is not positive. */
    default long responsiveForNs() {
        return Long.MAX_VALUE;
    }

    void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite);

    void onInvalid(long request, String reason);

    void onUnknown(long request);

    /** Of {@code order}, the price, side and open quantity are zero unless it is open. */
    void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order);

    void onOpenOrders(long request, ViewPart part, boolean last);

    void onSubscribed(long request);

    void onSnapshot(ViewPart part);

    /** Between a snapshot's first and last part: some of its instruments that are not open without limits. */
    default void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {}

    void onFeedUpdate(FeedUpdate update);

    default void onFeedNotice(FeedNotice notice) {}

    /** A subscribed instrument's listing, or a change of its state or limits, in its place among the updates. */
    default void onStatusChange(StatusChange change) {}

    void onFeedHeartbeat(Sequences idle);

    /** The core has ended the session. */
    void onEnded(EndCause cause, String reason);
}
