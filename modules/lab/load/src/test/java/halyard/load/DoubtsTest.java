package halyard.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CauseCode;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OrderStatusReplyEncoder;
import halyard.clientprotocol.sbe.OrderStatusRequestDecoder;
import halyard.clientprotocol.sbe.RejectEncoder;
import halyard.clientprotocol.sbe.SelfTradeCode;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.clientprotocol.sbe.StatusCode;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.UnknownEncoder;
import halyard.fakeruntime.FreePorts;
import halyard.flow.FlowFile;
import halyard.flow.FlowScope;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.NettyLoop;
import halyard.venue.Firm;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DoubtsTest {
    private static final int ROOM = 256;

    private final List<String> warnings = new CopyOnWriteArrayList<>();

    @Test
    void aRowInDoubtIsAbandonedOnlyIfTheReportsShowThatItWasNeverSequenced() throws IOException {
        Address address = FreePorts.one();
        List<Firm> firms = List.of(new Firm(1, "a", 1, 1000, List.of()));
        Venue venue = Rehearsal.behind(
                address,
                new Venue(
                        7, 1, List.of(), List.of(), FlowScope.DEFAULT.instruments(), firms, Map.of(), Tuning.DEFAULT));
        var rows = new ByteArrayInputStream("""
                time_us,account,instrument,action,client_id,side,price,quantity,site
                0,17,I0001,new,sequenced,buy,100,5,north
                0,17,I0001,new,lost,buy,100,5,north
                """.getBytes(UTF_8));
        var flow = new FlowFile("flow", rows, FlowScope.DEFAULT, (line, cause) -> warnings.add("line " + line));
        var settings = new LoadSettings(venue, Firm::name)
                .threads(1)
                .sessionsPerSite(1)
                .warmUp(false)
                .silence(Duration.ofSeconds(20))
                .warnings(warnings::add);

        try (var gatewayLoop = new NettyLoop("stand-in", 0, cause -> warnings.add(cause.toString()))) {
            var gateway = new StandInGateway(venue);
            gatewayLoop.start(loop -> {
                loop.listen(address, 1 << 16, link -> new AfterAnOutage(gateway.accept(link)));
                return gateway;
            });

            LoadReport report = new LoadRun(settings, flow).run(progress -> {});

            assertThat(report.acked()).isEqualTo(1);
            assertThat(report.abandoned()).isEqualTo(1);
            assertThat(warnings).isEmpty();
        }
    }

    /** Leaves each order in doubt and sheds resubmissions unseen. The first order's ack lags behind a query's answer. */
    private static final class AfterAnOutage implements LinkHandler {
        private final LinkHandler gateway;
        private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();
        private final MessageHeaderEncoder header = new MessageHeaderEncoder();
        private @Nullable UnsafeBuffer first;
        private int shedBeforeAck = Integer.MAX_VALUE;

        AfterAnOutage(LinkHandler gateway) {
            this.gateway = gateway;
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            switch (headerIn.wrap(frame, 0).templateId()) {
                case SubmitDecoder.TEMPLATE_ID -> onSubmit(link, frame, length);
                case OrderStatusRequestDecoder.TEMPLATE_ID -> onQuery(link, frame);
                default -> gateway.onFrame(link, frame, length);
            }
        }

        @Override
        public void onClosed(Link link) {
            gateway.onClosed(link);
        }

        private void onSubmit(Link link, DirectBuffer frame, int length) {
            var submit = new SubmitDecoder().wrapAndApplyHeader(frame, 0, headerIn);
            if (submit.resubmission() == Bool.NO) {
                if (first == null) {
                    first = new UnsafeBuffer(new byte[length]);
                    first.putBytes(0, frame, 0, length);
                }
                link.commit(new UnknownEncoder()
                        .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                        .request(submit.request())
                        .limit());
            } else if (shedBeforeAck < 0 && submit.clientId().equals("sequenced")) {
                gateway.onFrame(link, frame, length);
            } else {
                link.commit(new RejectEncoder()
                        .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                        .request(submit.request())
                        .retryAfterMs(1)
                        .cause(CauseCode.OVERLOAD)
                        .trySite(SiteCode.NONE)
                        .limit());
                if (shedBeforeAck-- == 0 && first != null) {
                    gateway.onFrame(link, first, first.capacity());
                }
            }
        }

        private void onQuery(Link link, DirectBuffer frame) {
            var query = new OrderStatusRequestDecoder().wrapAndApplyHeader(frame, 0, headerIn);
            shedBeforeAck = Math.min(shedBeforeAck, 6);
            link.commit(new OrderStatusReplyEncoder()
                    .wrapAndApplyHeader(link.claim(ROOM), 0, header)
                    .stopPrice(0)
                    .peak(0)
                    .expiresMicros(0)
                    .selfTrade(SelfTradeCode.CANCEL_INCOMING)
                    .auctionOnly(Bool.NO)
                    .request(query.request())
                    .position(1)
                    .side(SideCode.BUY)
                    .status(StatusCode.UNKNOWN)
                    .limit());
        }
    }
}
