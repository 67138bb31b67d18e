package halyard.load.dialect;

import halyard.client.Ack;
import halyard.client.FillReport;
import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelCauseCode;
import halyard.clientprotocol.sbe.CauseCode;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.CloseEncoder;
import halyard.clientprotocol.sbe.FillReportEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.InvalidEncoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonAcceptedEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.RejectEncoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.clientprotocol.sbe.UnknownEncoder;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.Venue;
import java.util.function.IntPredicate;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Takes what a gateway said in a dialect to the client, and so to its record, as the binary protocol's messages. The
 * client leaves a gateway when nothing has come for 300 ms.
 */
public final class Answers {
    private final DialectLink link;
    private final Dialect.Logon logon;
    private final Site site;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final UnsafeBuffer frame = new UnsafeBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AckEncoder ackOut = new AckEncoder();
    private final FillReportEncoder fillOut = new FillReportEncoder();

    Answers(DialectLink link, Dialect.Logon logon, Site site) {
        this.link = link;
        this.logon = logon;
        this.site = site;
    }

    /** The first answer. The client starts to send on a shard once a heartbeat has named it. */
    public void accepted(String firstLogon) {
        Venue venue = logon.venue();
        String digest = Firm.digestOf(logon.key());
        Firm firm = venue.firms().stream()
                .filter(each -> each.keyDigests().contains(digest))
                .findAny()
                .orElseThrow();
        send(begin(new LogonAcceptedEncoder())
                .venueId(venue.id())
                .clockNs(LogonAcceptedEncoder.clockNsNullValue())
                .timeMicros(0)
                .firstAccount(firm.firstAccount())
                .lastAccount(firm.lastAccount())
                .shardCount(venue.shardCount())
                .site(code(site))
                .firstLogon(firstLogon));
    }

    /** For a dialect without streams. It says which shards the gateway can send to, and claims no report as sent. */
    public void heartbeat(IntPredicate reachable) {
        int count = logon.venue().shardCount();
        HeartbeatEncoder out = begin(new HeartbeatEncoder()).silenceMs(0).clockNs(HeartbeatEncoder.clockNsNullValue());
        var shards = out.shardsCount(count);
        for (int shard = 0; shard < count; shard++) {
            shards.next()
                    .shard(shard)
                    .reportPosition(0)
                    .reportNumber(0)
                    .feedPosition(-1)
                    .reachable(code(reachable.test(shard)))
                    .era(0);
        }
        send(out);
    }

    /**
     * Its fills must follow. The reports of a session's stream come once each, in the order of their numbers. Anything
     * else must be a repeat, with number 0.
     */
    public void ack(Ack ack) {
        begin(ackOut)
                .position(ack.position)
                .reportNumber(ack.reportNumber)
                .sequence(ack.sequence)
                .timeMicros(ack.timeMicros)
                .orderId(ack.orderId)
                .openQuantity(ack.openQuantity)
                .filledQuantity(ack.filledQuantity)
                .epoch(ack.epoch)
                .account(ack.account)
                .instrument(ack.instrument)
                .fillCount(ack.fillCount)
                .kind(KindCode.get((short) ack.kind.ordinal()))
                .outcome(OutcomeCode.get((short) ack.outcome.ordinal()))
                .repeat(code(ack.repeat))
                .request(AckEncoder.requestNullValue())
                .attemptTag(0)
                .origin(OriginCode.HOLDER)
                .cancelCause(CancelCauseCode.get((short) ack.cancelCause.ordinal()));
        deliver(putId(putId(ackOut.limit(), ack.clientId), ack.refId));
    }

    public void fill(FillReport fill) {
        begin(fillOut)
                .position(fill.position)
                .reportNumber(fill.reportNumber)
                .sequence(fill.sequence)
                .timeMicros(fill.timeMicros)
                .orderId(fill.orderId)
                .price(fill.price)
                .quantity(fill.quantity)
                .openQuantity(fill.openQuantity)
                .epoch(fill.epoch)
                .account(fill.account)
                .instrument(fill.instrument)
                .fillIndex(fill.fillIndex)
                .side(SideCode.get((short) fill.side.ordinal()))
                .maker(code(fill.maker))
                .repeat(code(fill.repeat));
        deliver(putId(fillOut.limit(), fill.clientId));
    }

    public void reject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        send(begin(new RejectEncoder())
                .request(request)
                .retryAfterMs(retryAfterMs)
                .cause(CauseCode.get((short) cause.ordinal()))
                .trySite(code(trySite)));
    }

    public void invalid(long request, String reason) {
        send(begin(new InvalidEncoder()).request(request).reason(reason));
    }

    public void unknown(long request) {
        send(begin(new UnknownEncoder()).request(request));
    }

    /** The gateway has ended the connection. A bad key or cursor ends the run too. */
    public void ended(CloseCode cause, String reason) {
        send(begin(new CloseEncoder()).cause(cause).reason(reason));
        broken();
    }

    /** The connection broke, or could not be made. */
    public void broken() {
        link.close();
    }

    /** Starts any message of the protocol, for {@link #send}. */
    public <T extends MessageEncoderFlyweight> T begin(T message) {
        header.wrap(buffer, 0)
                .blockLength(message.sbeBlockLength())
                .templateId(message.sbeTemplateId())
                .schemaId(message.sbeSchemaId())
                .version(message.sbeSchemaVersion());
        message.wrap(buffer, MessageHeaderEncoder.ENCODED_LENGTH);
        return message;
    }

    public void send(MessageEncoderFlyweight message) {
        deliver(MessageHeaderEncoder.ENCODED_LENGTH + message.encodedLength());
    }

    private void deliver(int length) {
        frame.wrap(buffer, 0, length);
        link.deliver(frame, length);
    }

    private int putId(int field, ClientId id) {
        buffer.checkLimit(field + 1 + ClientId.MAX_ENCODED_LENGTH);
        int length = id.getText(buffer, field + 1);
        buffer.putByte(field, (byte) length);
        return field + 1 + length;
    }

    private static Bool code(boolean value) {
        return value ? Bool.YES : Bool.NO;
    }

    private static SiteCode code(@Nullable Site site) {
        return site == null ? SiteCode.NONE : SiteCode.get((short) site.ordinal());
    }
}
