package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.CauseCode;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A client of the protocol's version 1 hears no code that it doesn't know, and no gap in its reports. */
class EarlierClientTest {
    private final FuzzedVenue venue = new FuzzedVenue((site, disk) -> {});
    private final Wire client = new Wire(venue.world, FuzzedVenue.GATEWAY.site(), FuzzedVenue.GATEWAY.address());
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    EarlierClientTest() {
        send(Trader.logon(7));
        send(order("resting"));
        client.heard.clear();
    }

    @Test
    void aBlockCancelsAndRefusesInWordsThatItKnows() {
        change(new Setting.Block(1, true));
        send(order("refused"));

        assertThat(heard(AckDecoder.TEMPLATE_ID))
                .map(frame -> {
                    var ack = new AckDecoder().wrapAndApplyHeader(frame, 0, header);
                    return List.<Object>of(ack.reportNumber(), ack.kind(), ack.outcome(), ack.clientId(), ack.refId());
                })
                .containsExactly(
                        List.of(2L, KindCode.CANCEL, OutcomeCode.CANCELLED, "", "resting"),
                        List.of(3L, KindCode.NEW, OutcomeCode.REFUSED_WOULD_CROSS, "refused", ""));
    }

    @Test
    void aRateLimitIsAnOverloadAndAListingWaitsForTheNextLogon() {
        change(new Setting.Rate(1, 1));
        change(new Setting.Listing(3, "C", "1", "1"));
        send(order("first"));
        send(order("second"));

        assertThat(heard(RejectDecoder.TEMPLATE_ID))
                .map(frame ->
                        new RejectDecoder().wrapAndApplyHeader(frame, 0, header).cause())
                .containsExactly(CauseCode.OVERLOAD);
        assertThat(heard(ListingDecoder.TEMPLATE_ID)).isEmpty();
    }

    private List<DirectBuffer> heard(int templateId) {
        return client.heard.stream()
                .filter(frame -> header.wrap(frame, 0).templateId() == templateId)
                .toList();
    }

    private void send(byte[] frame) {
        frame[MessageHeaderDecoder.versionEncodingOffset()] = 1;
        client.send(frame);
        venue.world.runFor(20 * FuzzedVenue.MS);
    }

    private void change(Setting setting) {
        byte[] bytes = Setting.encode(List.of(setting));
        var out = new MessageHeaderEncoder();
        Wire operator = venue.connect(venue.primary());
        operator.send(ReplicaPortFuzzTest.hello());
        operator.send(Frames.encode(frame -> new ChangeRulesEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .putSettings(bytes, 0, bytes.length)
                .limit()));
        venue.world.runFor(50 * FuzzedVenue.MS);
    }

    private static byte[] order(String id) {
        return Trader.submit(Actions.order(3, id, Side.BUY, TimeInForce.GTC, 5, 5));
    }
}
