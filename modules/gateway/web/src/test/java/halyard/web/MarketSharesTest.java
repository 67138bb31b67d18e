package halyard.web;

import static halyard.web.SimulatedPort.MS;
import static halyard.web.SimulatedPort.send;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.gateway.base.GatewaySettings;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.List;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nobody's questions about the market crowd out a firm's. In simulated time, since rates and deadlines decide the answers. */
class MarketSharesTest {
    private final SimulatedPort port = new SimulatedPort(GatewaySettings.TINY);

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

    @ParameterizedTest
    @CsvSource({"trading_status, instruments/status", "depth, depth"})
    void oneFirmsQuestionsLeaveRoomForOthers(String type, String path) {
        var flooder = new Listener();
        var other = new Listener();
        send(flooder.socket, RawSocket.UPGRADE);
        port.world.runFor(10 * MS);
        send(flooder.socket, RawSocket.framed("{'type':'logon','key':'key'}"));
        port.world.runFor(300 * MS);

        port.engines.forEach(FakeLoop::pause);
        send(
                flooder.socket,
                RawSocket.framed("{'type':'%s','instrument':'A'}".formatted(type))
                        .repeat(100));
        port.world.runFor(20 * MS);
        send(other.socket, "GET /v1/" + path + "?instrument=A HTTP/1.1\r\n\r\n");
        port.world.runFor(5 * MS);
        port.engines.forEach(FakeLoop::resume);
        port.world.runFor(2000 * MS);

        assertThat(flooder.heard.indexOf("overload")).isPositive();
        assertThat(other.heard).startsWith("HTTP/1.1 200");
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
