package halyard.web;

import static halyard.web.SimulatedPort.MS;
import static halyard.web.SimulatedPort.send;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To a gateway, a reader that works through its own socket's buffer looks like one that has stopped. */
class SlowClearingTest {
    private static final String CLEARING = "/v1/clearing/orders";
    private static final String FIRM = "/v1/firm/orders";
    private static final int ORDERS = 15_000;
    private static final int ORDERS_AT_ONCE = 100;

    private final SimulatedPort port = new SimulatedPort();

    private Reader fallBehindOn(String path) {
        Reader slow = open(path);
        slow.loop.pause();
        var trader = new Reader();
        for (int i = 1; i <= ORDERS; i++) {
            String order = "{'client_id':'o%d','account':1,'instrument':'A','side':'buy','price':1,'quantity':1}"
                    .formatted(i)
                    .replace('\'', '"');
            send(
                    trader.socket,
                    "POST /v1/orders HTTP/1.1\r\nAuthorization: Bearer key\r\nContent-Length: " + order.length()
                            + "\r\n\r\n" + order);
            if (i % ORDERS_AT_ONCE == 0) {
                port.world.runFor(50 * MS);
            }
        }
        port.world.runFor(30_000 * MS);
        return slow;
    }

    @ParameterizedTest
    @ValueSource(strings = {CLEARING, FIRM})
    void itKeepsItsStream(String path) {
        Reader slow = fallBehindOn(path);

        assertThat(lastEventOf(slow)).contains("\"o" + ORDERS + "\"");
        assertThat(slow.socket.isOpen()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({CLEARING + ",32," + FIRM, FIRM + ",8," + CLEARING})
    void untilAnotherOfItsKindNeedsItsPlace(String path, int places, String otherKind) {
        Reader slow = fallBehindOn(path);
        List<Reader> others = IntStream.rangeClosed(0, places)
                .mapToObj(i -> open(path.equals(CLEARING) ? path : path + "?from=now"))
                .toList();

        assertThat(open(otherKind + "?from=now").status).isEqualTo("HTTP/1.1 200");
        assertThat(others.subList(0, places)).allMatch(other -> other.status.equals("HTTP/1.1 200"));
        assertThat(others.get(places).status).isEqualTo("HTTP/1.1 429");
        assertThat(lastEventOf(slow)).doesNotContain("\"o" + ORDERS + "\"");
    }

    private String lastEventOf(Reader slow) {
        slow.loop.resume();
        port.world.runFor(2000 * MS);
        return slow.lastEvent;
    }

    private Reader open(String target) {
        var reader = new Reader();
        send(reader.socket, "GET " + target + " HTTP/1.1\r\nAuthorization: Bearer clears\r\n\r\n");
        port.world.runFor(50 * MS);
        return reader;
    }

    private final class Reader implements LinkHandler {
        final FakeLoop loop = port.world.newLoop("client", 0);
        final Link socket = port.connect(loop, this);
        String status = "";
        String lastEvent = "";

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            String text = frame.getStringWithoutLengthAscii(0, length);
            status = status.isEmpty() ? text.substring(0, "HTTP/1.1 200".length()) : status;
            int last = text.lastIndexOf("client_id");
            lastEvent = last < 0 ? lastEvent : text.substring(last);
        }

        @Override
        public void onClosed(Link closed) {}
    }
}
