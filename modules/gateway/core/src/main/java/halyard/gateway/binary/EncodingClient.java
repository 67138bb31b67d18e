package halyard.gateway.binary;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import halyard.clientprotocol.sbe.AckEncoder;
import halyard.events.EventReader;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.Client;
import halyard.gateway.session.PassedBarrier;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.runtime.Link;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the core's answers, reports and feed into frames. A connection extends
 * it, so that an ack has no further object to reach.
 */
abstract class EncodingClient implements Client {
    final Port port;
    /** A {@link HeldLink} until the logon has its answer. */
    Link link;

    @SuppressWarnings("NullAway.Init") // Set by the logon.
    Session sender;

    EncodingClient(Port port, Link link) {
        this.port = port;
        this.link = link;
    }

    /** Call it before anything that may name one of them. Returns how many there were. */
    abstract int tellNewListings();

    @Override
    public int backlog() {
        return link.backlog();
    }

    @Override
    public long warm() {
        DirectBuffer room = link.claim(Frames.ROOM);
        return (long) room.getByte(0) + room.getByte(CACHE_LINE_LENGTH) + room.getByte(2 * CACHE_LINE_LENGTH);
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        tellNewListings();
        port.reports.ack(link, sender.originOf(event.action), AckEncoder.requestNullValue(), event, repeat);
    }

    @Override
    public void onAnswer(long request, EventReader event, IdTexts ids) {
        port.reports.answer(link, sender.originOf(event.action), request, event, ids);
        sender.onAckSent();
    }

    @Override
    public void onRepeat(long request, EventReader event) {
        port.reports.ack(link, sender.originOf(event.action), request, event, true);
    }

    @Override
    public void onOriginalAck(long request, EventReader event) {
        port.reports.original(link);
        onRepeat(request, event);
    }

    @Override
    public void onEarlierAck(EventReader event) {
        if (!takesAnyReportForAnAnswer()) {
            port.reports.earlier(link);
        }
        onAck(event, false);
    }

    @Override
    public void onMassCancelled(long request, MassCancelResult result) {
        port.reports.massCancelled(link, request, result);
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        tellNewListings();
        port.reports.fill(link, event, own, repeat);
    }

    @Override
    public void onCut(EventReader event) {
        tellNewListings();
        port.reports.cut(link, event);
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        tellNewListings();
        port.reports.bust(link, event, own);
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        port.reports.reject(link, request, cause, retryAfterMs, trySite);
    }

    @Override
    public void onInvalid(long request, String reason) {
        port.reports.invalid(link, request, reason);
    }

    @Override
    public void onUnknown(long request) {
        port.reports.unknown(link, request);
    }

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {
        port.reports.orderStatus(link, request, position, status, order);
    }

    @Override
    public void onOpenOrders(long request, ViewPart part, boolean last) {
        port.reports.openOrders(link, request, part, last);
    }

    @Override
    public void onSubscribed(long request) {
        port.feed.subscribed(link, request);
    }

    @Override
    public void onSnapshot(ViewPart part) {
        port.feed.snapshot(link, part);
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        port.statuses.snapshot(link, shard, restricted);
    }

    @Override
    public void onStatusChange(StatusChange change) {
        port.statuses.change(link, change);
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        port.feed.update(link, update);
    }

    @Override
    public void onFeedNotice(FeedNotice notice) {
        if (notice.isForClients()) {
            port.feed.notice(link, notice);
        }
    }

    @Override
    public void onFeedHeartbeat(Sequences idle) {
        port.feed.heartbeat(link, idle);
    }

    @Override
    public void onOffer(long generation) {
        port.sessions.generationOffer(link, generation);
    }

    @Override
    public void onLaterGeneration(int shard, long generation) {
        port.sessions.laterGeneration(link, shard, generation);
    }

    @Override
    public void onBarrierPassed(long request, PassedBarrier passed) {
        port.sessions.barrierPassed(link, request, passed);
    }
}
