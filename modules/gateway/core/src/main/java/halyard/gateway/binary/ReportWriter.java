package halyard.gateway.binary;

import halyard.clientprotocol.TermsFields;
import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.BustReportEncoder;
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
import halyard.gateway.orders.IdTexts;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Origin;
import halyard.orders.RejectCause;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.runtime.Link;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes what only a session's own firm may see. */
final class ReportWriter {
    private static final int BLOCK_AT = MessageHeaderEncoder.ENCODED_LENGTH;
    private static final int OPEN_ORDER_ROOM =
            OpenOrdersEncoder.OrdersEncoder.sbeBlockLength() + 1 + ClientId.MAX_TEXT_LENGTH;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AckEncoder ack = new AckEncoder();
    private final EarlierEncoder earlier = new EarlierEncoder();
    private final OriginalEncoder original = new OriginalEncoder();

    private final RejectEncoder reject = new RejectEncoder();
    private final InvalidEncoder invalid = new InvalidEncoder();
    private final UnknownEncoder unknown = new UnknownEncoder();
    private final OrderStatusReplyEncoder orderStatus = new OrderStatusReplyEncoder();
    private final OpenOrdersEncoder openOrders = new OpenOrdersEncoder();

    private final ClientId noId = new ClientId();
    private final FixedFields fields = new FixedFields();
    private final long ackHeader;
    private final long fillHeader;
    private final int shardCount;

    ReportWriter(int shardCount) {
        this.shardCount = shardCount;
        ackHeader = ack.wrapAndApplyHeader(new UnsafeBuffer(new byte[Frames.ROOM]), 0, header)
                .buffer()
                .getLong(0);
        fillHeader = new FillReportEncoder()
                .wrapAndApplyHeader(ack.buffer(), 0, header)
                .buffer()
                .getLong(0);
    }

    void ack(Link link, Origin origin, long request, EventReader event, boolean repeat) {
        writeAckFields(link, origin, request, event, repeat);
        endAck(link, event.action.clientId, event.action.refId);
    }

    /** A Submit ends in the same two texts as its ack. */
    void answer(Link link, Origin origin, long request, EventReader event, IdTexts ids) {
        if (ids.length() == 0) {
            ack(link, origin, request, event, false);
        } else {
            writeAckFields(link, origin, request, event, false);
            ids.copyTo(ack.buffer(), ack.limit());
            link.commit(ack.limit() + ids.length());
        }
    }

    private void writeAckFields(Link link, Origin origin, long request, EventReader event, boolean repeat) {
        Action action = event.action;
        Result result = event.result;
        beginAck(link, event, repeat ? 0 : event.reportNumber);
        fields.putLong(AckEncoder.orderIdEncodingOffset(), result.orderId)
                .putLong(AckEncoder.openQuantityEncodingOffset(), result.openQuantity)
                .putLong(AckEncoder.filledQuantityEncodingOffset(), result.filledQuantity)
                .putInt(AckEncoder.accountEncodingOffset(), action.account)
                .putInt(AckEncoder.fillCountEncodingOffset(), result.fillCount)
                .putCode(AckEncoder.kindEncodingOffset(), kindOf(event))
                .putCode(AckEncoder.outcomeEncodingOffset(), result.outcome.ordinal())
                .putCode(AckEncoder.repeatEncodingOffset(), repeat ? 1 : 0)
                .putCode(AckEncoder.cancelCauseEncodingOffset(), event.cancelCause.ordinal())
                .putLong(AckEncoder.requestEncodingOffset(), request)
                .putInt(AckEncoder.attemptTagEncodingOffset(), action.attemptTag)
                .putCode(AckEncoder.originEncodingOffset(), origin.ordinal());
    }

    void cut(Link link, EventReader event) {
        OpenOrder order = event.cut.order;
        boolean isOpen = order.openQuantity > 0;
        beginAck(link, event, event.reportNumber)
                .fillCount(0)
                .repeat(Bool.NO)
                .request(AckEncoder.requestNullValue())
                .attemptTag(Action.NO_ATTEMPT)
                .orderId(order.orderId)
                .openQuantity(order.openQuantity)
                .filledQuantity(order.filledQuantity)
                .account(order.account)
                .kind(KindCode.CUT)
                .outcome(isOpen ? OutcomeCode.RESTED : OutcomeCode.CANCELLED)
                .cancelCause(CancelCauseCode.get((short) event.cutCause().ordinal()));
        endAck(link, noId, order.clientId);
    }

    void bust(Link link, EventReader event, OwnFill own) {
        MarketControl.Bust trade = event.bust();
        var bust = new BustReportEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .position(event.position)
                .reportNumber(own.reportNumber)
                .sequence(event.result.sequence)
                .timeMicros(event.timeMicros)
                .orderId(own.orderId)
                .price(trade.price())
                .quantity(trade.quantity())
                .tradeSequence(trade.sequence())
                .epoch(event.epoch)
                .account(own.account)
                .instrument(trade.instrument())
                .fillIndex(own.index)
                .side(Frames.side(own.side))
                .maker(Frames.bool(own.maker))
                .shard(Sharding.shardOf(trade.instrument(), shardCount));
        link.commit(Frames.putId(bust.buffer(), bust.limit(), own.orderName));
    }

    void earlier(Link link) {
        link.commit(
                earlier.wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header).limit());
    }

    void original(Link link) {
        link.commit(
                original.wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header).limit());
    }

    void fill(Link link, EventReader event, OwnFill own, boolean repeat) {
        MutableDirectBuffer frame = link.claim(Frames.ROOM);
        frame.putLong(0, fillHeader);
        fields.wrap(frame, BLOCK_AT, FillReportEncoder.BLOCK_LENGTH)
                .putLong(FillReportEncoder.positionEncodingOffset(), event.position)
                .putLong(FillReportEncoder.reportNumberEncodingOffset(), repeat ? 0 : own.reportNumber)
                .putLong(FillReportEncoder.sequenceEncodingOffset(), event.result.sequence)
                .putLong(FillReportEncoder.timeMicrosEncodingOffset(), event.timeMicros)
                .putLong(FillReportEncoder.orderIdEncodingOffset(), own.orderId)
                .putLong(FillReportEncoder.priceEncodingOffset(), event.fill.price)
                .putLong(FillReportEncoder.quantityEncodingOffset(), event.fill.quantity)
                .putLong(FillReportEncoder.openQuantityEncodingOffset(), own.openQuantity)
                .putInt(FillReportEncoder.epochEncodingOffset(), event.epoch)
                .putInt(FillReportEncoder.accountEncodingOffset(), own.account)
                .putInt(FillReportEncoder.instrumentEncodingOffset(), event.action.instrument)
                .putInt(FillReportEncoder.fillIndexEncodingOffset(), own.index)
                .putCode(FillReportEncoder.sideEncodingOffset(), own.side.ordinal())
                .putCode(FillReportEncoder.makerEncodingOffset(), own.maker ? 1 : 0)
                .putCode(FillReportEncoder.repeatEncodingOffset(), repeat ? 1 : 0)
                .putShort(
                        FillReportEncoder.shardEncodingOffset(), Sharding.shardOf(event.action.instrument, shardCount));
        link.commit(Frames.putId(frame, BLOCK_AT + FillReportEncoder.BLOCK_LENGTH, own.orderName));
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
        orderStatus
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .position(position)
                .orderId(order.orderId)
                .price(order.price)
                .openQuantity(order.openQuantity)
                .filledQuantity(order.filledQuantity)
                .side(Frames.side(order.side))
                .status(StatusCode.get((short) status.ordinal()));
        TermsFields.write(
                order.details.terms,
                orderStatus.buffer(),
                orderStatus.offset() + OrderStatusReplyEncoder.stopPriceEncodingOffset());
        link.commit(orderStatus.limit());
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
            int entry = openOrders.limit();
            orders.next()
                    .orderId(order.orderId)
                    .price(order.price)
                    .openQuantity(order.openQuantity)
                    .filledQuantity(order.filledQuantity)
                    .account(order.account)
                    .instrument(order.instrument)
                    .session(SessionKey.number(order.session))
                    .side(Frames.side(order.side))
                    .quote(Frames.bool(order.details.terms.quote));
            int terms = OpenOrdersEncoder.OrdersEncoder.stopPriceEncodingOffset();
            TermsFields.write(order.details.terms, frame, entry + terms);
            openOrders.limit(Frames.putId(frame, openOrders.limit(), order.clientId));
        }
        link.commit(openOrders.limit());
    }

    private AckEncoder beginAck(Link link, EventReader event, long reportNumber) {
        MutableDirectBuffer frame = link.claim(Frames.ROOM);
        frame.putLong(0, ackHeader);
        fields.wrap(frame, BLOCK_AT, AckEncoder.BLOCK_LENGTH)
                .putLong(AckEncoder.positionEncodingOffset(), event.position)
                .putLong(AckEncoder.reportNumberEncodingOffset(), reportNumber)
                .putLong(AckEncoder.sequenceEncodingOffset(), event.result.sequence)
                .putLong(AckEncoder.timeMicrosEncodingOffset(), event.timeMicros)
                .putInt(AckEncoder.epochEncodingOffset(), event.epoch)
                .putCode(AckEncoder.originEncodingOffset(), Origin.HOLDER.ordinal())
                .putInt(AckEncoder.instrumentEncodingOffset(), event.action.instrument)
                .putShort(AckEncoder.shardEncodingOffset(), Sharding.shardOf(event.action.instrument, shardCount));
        return ack.wrap(frame, BLOCK_AT);
    }

    private void endAck(Link link, ClientId clientId, ClientId refId) {
        link.commit(Frames.putId(ack.buffer(), Frames.putId(ack.buffer(), ack.limit(), clientId), refId));
    }

    private static int kindOf(EventReader event) {
        return switch (event.stepKind) {
            case BID -> KindCode.BID.value();
            case OFFER -> KindCode.OFFER.value();
            case TRIGGER -> KindCode.TRIGGER.value();
            default -> event.action.kind.ordinal();
        };
    }
}
