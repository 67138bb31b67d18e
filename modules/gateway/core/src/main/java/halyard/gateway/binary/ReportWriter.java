package halyard.gateway.binary;

import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.CancelCauseCode;
import halyard.clientprotocol.sbe.CauseCode;
import halyard.clientprotocol.sbe.EarlierEncoder;
import halyard.clientprotocol.sbe.FillReportEncoder;
import halyard.clientprotocol.sbe.InvalidEncoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.MassCancelledEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OpenOrdersEncoder;
import halyard.clientprotocol.sbe.OrderStatusReplyEncoder;
import halyard.clientprotocol.sbe.OriginalEncoder;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.RejectEncoder;
import halyard.clientprotocol.sbe.StatusCode;
import halyard.clientprotocol.sbe.UnknownEncoder;
import halyard.events.EventReader;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.queries.ViewPart;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.runtime.Link;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes what only a session's own firm may see. */
final class ReportWriter {
    private static final int OPEN_ORDER_ROOM =
            OpenOrdersEncoder.OrdersEncoder.sbeBlockLength() + 1 + ClientId.MAX_TEXT_LENGTH;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AckEncoder ack = new AckEncoder();
    private final EarlierEncoder earlier = new EarlierEncoder();
    private final OriginalEncoder original = new OriginalEncoder();
    private final FillReportEncoder fill = new FillReportEncoder();
    private final RejectEncoder reject = new RejectEncoder();
    private final InvalidEncoder invalid = new InvalidEncoder();
    private final UnknownEncoder unknown = new UnknownEncoder();
    private final OrderStatusReplyEncoder orderStatus = new OrderStatusReplyEncoder();
    private final OpenOrdersEncoder openOrders = new OpenOrdersEncoder();

    private final int shardCount;

    ReportWriter(int shardCount) {
        this.shardCount = shardCount;
    }

    void ack(Link link, ClientVersion version, long request, EventReader event, boolean repeat) {
        boolean isUnknown = version.isOldest() && event.cancelCause == CancelCause.END_OF_DAY;
        CancelCause cause = isUnknown ? CancelCause.MASS_CANCEL : event.cancelCause;
        Action action = event.action;
        Result result = event.result;
        MutableDirectBuffer frame = link.claim(Frames.ROOM);
        ack.wrapAndApplyHeader(frame, 0, header)
                .position(event.position)
                .reportNumber(repeat ? 0 : event.reportNumber)
                .sequence(result.sequence)
                .timeMicros(event.timeMicros)
                .orderId(result.orderId)
                .openQuantity(result.openQuantity)
                .filledQuantity(result.filledQuantity)
                .epoch(event.epoch)
                .account(action.account)
                .instrument(action.instrument)
                .fillCount(result.fillCount)
                .kind(KindCode.get((short) action.kind.ordinal()))
                .outcome(OutcomeCode.get(
                        (short) version.nearestTo(result.outcome).ordinal()))
                .repeat(Frames.bool(repeat))
                .cancelCause(CancelCauseCode.get((short) cause.ordinal()))
                .request(request)
                .attemptTag(action.attemptTag)
                .shard(Sharding.shardOf(action.instrument, shardCount));
        version.endBlock(ack, AckEncoder.requestEncodingOffset());
        int refId = Frames.putId(frame, ack.limit(), action.clientId);
        link.commit(Frames.putId(frame, refId, action.refId));
    }

    void earlier(Link link) {
        link.commit(
                earlier.wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header).limit());
    }

    void original(Link link) {
        link.commit(
                original.wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header).limit());
    }

    void fill(Link link, ClientVersion version, EventReader event, OwnFill own, boolean repeat) {
        MutableDirectBuffer frame = link.claim(Frames.ROOM);
        fill.wrapAndApplyHeader(frame, 0, header)
                .position(event.position)
                .reportNumber(repeat ? 0 : own.reportNumber)
                .sequence(event.result.sequence)
                .timeMicros(event.timeMicros)
                .orderId(own.orderId)
                .price(event.fill.price)
                .quantity(event.fill.quantity)
                .openQuantity(own.openQuantity)
                .epoch(event.epoch)
                .account(own.account)
                .instrument(event.action.instrument)
                .fillIndex(own.index)
                .side(Frames.side(own.side))
                .maker(Frames.bool(own.maker))
                .repeat(Frames.bool(repeat))
                .shard(Sharding.shardOf(event.action.instrument, shardCount));
        version.endBlock(fill, FillReportEncoder.shardEncodingOffset());
        link.commit(Frames.putId(frame, fill.limit(), own.orderName));
    }

    void reject(Link link, long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        link.commit(reject.wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .retryAfterMs(retryAfterMs)
                .cause(CauseCode.get((short) cause.ordinal()))
                .trySite(Frames.site(trySite))
                .limit());
    }

    void massCancelled(Link link, long request, MassCancelResult result) {
        int room = Frames.ROOM + result.shards().size() * MassCancelledEncoder.ShardsEncoder.sbeBlockLength();
        var message = new MassCancelledEncoder()
                .wrapAndApplyHeader(link.claim(room), 0, header)
                .request(request)
                .repeat(Frames.bool(result.repeat()));
        var shards = message.shardsCount(result.shards().size());
        for (MassCancelResult.Shard part : result.shards()) {
            shards.next()
                    .start(part.start())
                    .end(part.end())
                    .cancelled(part.cancelled())
                    .epoch(part.epoch())
                    .shard(part.shard());
        }
        link.commit(message.limit());
    }

    void invalid(Link link, long request, String reason) {
        link.commit(invalid.wrapAndApplyHeader(link.claim(Frames.roomFor(reason)), 0, header)
                .request(request)
                .reason(reason)
                .limit());
    }

    void unknown(Link link, long request) {
        link.commit(unknown.wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .limit());
    }

    void orderStatus(Link link, long request, long position, OrderStatus status, OpenOrder order) {
        link.commit(orderStatus
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .position(position)
                .orderId(order.orderId)
                .price(order.price)
                .openQuantity(order.openQuantity)
                .filledQuantity(order.filledQuantity)
                .side(Frames.side(order.side))
                .status(StatusCode.get((short) status.ordinal()))
                .limit());
    }

    void openOrders(Link link, long request, ViewPart part, boolean last) {
        MutableDirectBuffer frame = link.claim(Frames.ROOM + part.orderCount * OPEN_ORDER_ROOM);
        var orders = openOrders
                .wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .position(part.position)
                .shard(part.shard)
                .last(Frames.bool(last))
                .ordersCount(part.orderCount);
        for (int i = 0; i < part.orderCount; i++) {
            OpenOrder order = part.order(i);
            orders.next()
                    .orderId(order.orderId)
                    .price(order.price)
                    .openQuantity(order.openQuantity)
                    .filledQuantity(order.filledQuantity)
                    .account(order.account)
                    .instrument(order.instrument)
                    .session(SessionKey.number(order.session))
                    .side(Frames.side(order.side));
            openOrders.limit(Frames.putId(frame, openOrders.limit(), order.clientId));
        }
        link.commit(openOrders.limit());
    }
}
