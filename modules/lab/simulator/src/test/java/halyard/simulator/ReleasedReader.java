package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.EarlierDecoder;
import halyard.clientprotocol.sbe.FeedStateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.SnapshotStatusesDecoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.TradingStateCode;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Reads a session's reports from their start, and the feed's statuses, as strictly as release 0.2.0 does with protocol 3. */
final class ReleasedReader implements LinkHandler {
    final List<String> acks = new ArrayList<>();
    final List<TradingStateCode> states = new ArrayList<>();
    long reports;

    private final MessageHeaderDecoder in = new MessageHeaderDecoder();
    private final int session;
    private int fillsDue;

    ReleasedReader(SimulatedVenue venue, Site site, int session) {
        this.session = session;
        venue.world
                .newLoop("released-" + session, site.ordinal())
                .connect(venue.gateway(site).node.address(), 1 << 20, this);
        venue.world.runFor(300 * SimulatedVenue.MS);
    }

    @Override
    public void onOpen(Link link) {
        var out = new MessageHeaderEncoder();
        var logon = new LogonEncoder().wrapAndApplyHeader(zeroed(link), 0, out).session(session);
        logon.cursorsCount(1).next();
        out.version(3);
        link.commit(logon.key(SimulatedVenue.KEY).limit());
        var subscribe =
                new SubscribeEncoder().wrapAndApplyHeader(zeroed(link), 0, out).snapshot(Bool.YES);
        subscribe.instrumentsCount(0);
        subscribe.cursorsCount(0);
        out.version(3);
        link.commit(subscribe.limit());
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        switch (in.wrap(frame, 0).templateId()) {
            case AckDecoder.TEMPLATE_ID -> onAck(new AckDecoder().wrapAndApplyHeader(frame, 0, in));
            case FillReportDecoder.TEMPLATE_ID -> {
                var fill = new FillReportDecoder().wrapAndApplyHeader(frame, 0, in);
                assertThat(fill.reportNumber()).isEqualTo(++reports);
                fillsDue = Math.max(0, fillsDue - (fill.maker() == Bool.NO ? 1 : 0));
            }
            case FeedStateDecoder.TEMPLATE_ID ->
                states.add(
                        new FeedStateDecoder().wrapAndApplyHeader(frame, 0, in).state());
            case SnapshotStatusesDecoder.TEMPLATE_ID -> {
                var statuses = new SnapshotStatusesDecoder()
                        .wrapAndApplyHeader(frame, 0, in)
                        .instruments();
                assertThat(length).isEqualTo(14 + 29 * statuses.count());
                statuses.forEach(status -> states.add(status.state()));
            }
            default -> assertThat(in.templateId()).isLessThanOrEqualTo(EarlierDecoder.TEMPLATE_ID);
        }
    }

    @Override
    public void onClosed(Link link) {}

    private void onAck(AckDecoder ack) {
        assertThat(ack.reportNumber()).isEqualTo(++reports);
        assertThat(fillsDue).as("the fills that the last ack still lacks").isZero();
        fillsDue = ack.fillCount();
        String id = ack.clientId();
        acks.add((id.isEmpty() ? ack.cancelCause() : id) + " " + ack.kind() + " " + ack.refId() + " " + ack.outcome());
    }

    private static MutableDirectBuffer zeroed(Link link) {
        MutableDirectBuffer frame = link.claim(256);
        frame.setMemory(0, 256, (byte) 0);
        return frame;
    }
}
