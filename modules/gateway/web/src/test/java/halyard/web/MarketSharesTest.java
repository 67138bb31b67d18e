package halyard.web;

import static halyard.web.SimulatedPort.MS;
import static halyard.web.SimulatedPort.send;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.List;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** Nobody's questions about the market crowd out a firm's. In simulated time, since rates and deadlines decide the answers. */
class MarketSharesTest {
    private final SimulatedPort port = new SimulatedPort();

    @Test
    void requestsWithoutAKeyHaveALimitThatFirmsDoNot() {
        String keyless = "GET /v1/depth?instrument=A HTTP/1.1\r\n\r\n";
        String ofAFirm = "GET /v1/depth?instrument=A HTTP/1.1\r\nAuthorization: Bearer key\r\n\r\n";
        var client = new Listener();

        send(client.socket, ofAFirm + keyless.repeat(1000) + ofAFirm);
        port.world.runFor(2000 * MS);

        List<String> statuses = Pattern.compile("HTTP/1.1 (\\d+)")
                .matcher(client.heard)
                .results()
                .map(status -> status.group(1))
                .toList();
        assertThat(statuses).hasSize(1002).endsWith("200");
        assertThat(statuses.subList(0, 501)).containsOnly("200");
        assertThat(statuses.subList(502, 1001)).containsOnly("429");
    }

    private final class Listener implements LinkHandler {
        final StringBuilder heard = new StringBuilder();
        final Link socket = port.connect(port.world.newLoop("client", 0), this);

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            heard.append(frame.getStringWithoutLengthAscii(0, length));
        }

        @Override
        public void onClosed(Link from) {}
    }
}
