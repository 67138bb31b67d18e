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
import org.junit.jupiter.api.Test;

/** To a gateway, a reader that works through its own socket's buffer looks like one that has stopped. */
class SlowClearingTest {
    private static final int ORDERS = 15_000;
    private static final int ORDERS_AT_ONCE = 100;

    private final SimulatedPort port = new SimulatedPort();
    private final Reader slow;

    SlowClearingTest() {
        slow = openStream();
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
    }

    @Test
    void itKeepsItsStream() {
        assertThat(lastEventOfSlowStream()).contains("\"o" + ORDERS + "\"");
        assertThat(slow.socket.isOpen()).isTrue();
    }

    @Test
    void untilAnotherNeedsItsPlace() {
        List<Reader> others =
                IntStream.rangeClosed(1, 33).mapToObj(i -> openStream()).toList();

        assertThat(others.subList(0, 32)).allMatch(other -> other.status.equals("HTTP/1.1 200"));
        assertThat(others.get(32).status).isEqualTo("HTTP/1.1 429");
        assertThat(lastEventOfSlowStream()).doesNotContain("\"o" + ORDERS + "\"");
    }

    private String lastEventOfSlowStream() {
        slow.loop.resume();
        port.world.runFor(2000 * MS);
        return slow.lastEvent;
    }

    private Reader openStream() {
        var reader = new Reader();
        send(reader.socket, "GET /v1/clearing/orders HTTP/1.1\r\nAuthorization: Bearer clears\r\n\r\n");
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
