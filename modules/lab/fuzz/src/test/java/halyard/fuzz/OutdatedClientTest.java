package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutdatedClientTest {
    private final FuzzedVenue venue = new FuzzedVenue((site, disk) -> {});
    private final Wire client = new Wire(venue.world, FuzzedVenue.GATEWAY.site(), FuzzedVenue.GATEWAY.address());
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    @ParameterizedTest
    @ValueSource(bytes = {0, 1, 2, 3})
    void aVersionBefore4IsToldWhyItIsClosed(byte version) {
        logOn(version);

        assertThat(client.heard).hasSize(1);
        var close = new CloseDecoder().wrapAndApplyHeader(client.heard.remove(), 0, header);
        assertThat(close.cause()).isEqualTo(CloseCode.MALFORMED);
        assertThat(close.reason()).startsWith("version " + version + " of the protocol is too old: upgrade");
    }

    @Test
    void version4IsAccepted() {
        logOn((byte) 4);

        assertThat(client.heard)
                .anyMatch(frame -> header.wrap(frame, 0).templateId() == LogonAcceptedDecoder.TEMPLATE_ID);
        assertThat(client.closed).isFalse();
    }

    private void logOn(byte version) {
        byte[] frame = Trader.logon(7);
        frame[MessageHeaderDecoder.versionEncodingOffset()] = version;
        client.send(frame);
        venue.world.runFor(20 * FuzzedVenue.MS);
    }
}
