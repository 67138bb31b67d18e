package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.venue.GatewayNode;
import org.agrona.DirectBuffer;

/** An honest client that hears the whole feed, and requires every ID in its reports to be a valid text. */
final class Trader {
    static final int SESSION = 1;

    private final FakeWorld world;
    private final Wire wire;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    Trader(FakeWorld world, GatewayNode gateway) {
        this.world = world;
        wire = new Wire(world, gateway.site(), gateway.address());
        wire.send(logon(SESSION));
        wire.send(Frames.encode(frame -> {
            var subscribe = new SubscribeEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
            subscribe.snapshot(Bool.NO).instrumentsCount(0);
            subscribe.cursorsCount(0);
            return subscribe.limit();
        }));
    }

    static byte[] logon(int session) {
        return Frames.encode(frame -> {
            var logon = new LogonEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
            logon.startedMicros(0)
                    .wantsGeneration(Bool.NO)
                    .ageMicros(0)
                    .defersStart(Bool.NO)
                    .session(session)
                    .cursorsCount(0);
            return logon.key(FuzzedVenue.KEY).limit();
        });
    }

    static byte[] submit(Action action) {
        return Frames.encode(frame -> new SubmitEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .price(action.price)
                .quantity(action.quantity)
                .account(action.account)
                .instrument(action.instrument)
                .kind(KindCode.valueOf(action.kind.name()))
                .side(SideCode.valueOf(action.side.name()))
                .timeInForce(TimeInForceCode.valueOf(action.timeInForce.name()))
                .resubmission(Bool.YES)
                .attemptTag(0)
                .clientId(action.clientId.toString())
                .refId(action.refId.toString())
                .limit());
    }

    /** Sends an action until it is acked, and returns its position. */
    long trade(Action action) {
        long deadlineNs = world.nowNs() + 20 * FuzzedVenue.SECOND;
        wire.send(submit(action));
        while (world.runUntil(() -> !wire.heard.isEmpty(), deadlineNs - world.nowNs())) {
            DirectBuffer frame = wire.heard.removeFirst();
            switch (header.wrap(frame, 0).templateId()) {
                case AckDecoder.TEMPLATE_ID -> {
                    var ack = new AckDecoder().wrapAndApplyHeader(frame, 0, header);
                    String id = ack.clientId();
                    assertThat(id).matches(ack.cancelCauseRaw() == 0 ? "[ -~]{1,36}" : "");
                    if (ack.kind() != KindCode.NEW) {
                        assertThat(ack.refId()).matches("[ -~]{1,36}");
                    }
                    if (id.equals(action.clientId.toString()) && ack.account() == action.account) {
                        return ack.position();
                    }
                }
                case FillReportDecoder.TEMPLATE_ID ->
                    assertThat(new FillReportDecoder()
                                    .wrapAndApplyHeader(frame, 0, header)
                                    .clientId())
                            .matches("[ -~]{1,36}");
                case RejectDecoder.TEMPLATE_ID, UnknownDecoder.TEMPLATE_ID -> {
                    world.runFor(50 * FuzzedVenue.MS);
                    wire.send(submit(action));
                }
                case CloseDecoder.TEMPLATE_ID ->
                    throw new AssertionError(new CloseDecoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .reason());
                default -> {}
            }
        }
        throw new AssertionError("no ack for " + action + ": " + world.logs());
    }
}
