package halyard.web;

import static halyard.web.SimulatedPort.MS;
import static halyard.web.SimulatedPort.send;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.gateway.base.GatewaySettings;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** No site has the archive's files, and a reader needs them. */
class LostArchiveTest {
    private static final int TRADES = 500;
    private static final String ARCHIVE = "history/archive/files/";

    private final SimulatedPort port =
            new SimulatedPort(GatewaySettings.DEFAULT, ReplicaSettings.tiny().keepingRecent(8 << 10));

    LostArchiveTest() {
        var trader = new Reader();
        for (int i = 0; i < 2 * TRADES; i++) {
            String order = "{'client_id':'o%d','account':%d,'instrument':'A','side':'%s','price':1,'quantity':1}"
                    .formatted(i, 1 + i % 2, i % 2 == 0 ? "buy" : "sell")
                    .replace('\'', '"');
            send(
                    trader.socket,
                    "POST /v1/orders HTTP/1.1\r\nAuthorization: Bearer key\r\nContent-Length: " + order.length()
                            + "\r\n\r\n" + order);
            port.world.runFor(2 * MS);
        }
        port.world.runFor(5000 * MS);
        for (FakeDisk disk : port.disks) {
            List<String> files =
                    disk.paths().stream().filter(path -> path.contains(ARCHIVE)).toList();
            assertThat(files).isNotEmpty();
            files.forEach(path -> disk.folder("history")
                    .folder("archive")
                    .folder("files")
                    .delete(path.substring(path.lastIndexOf('/') + 1)));
        }
        port.restartGateway();
    }

    @Test
    void aPageOfFillsIsAnErrorEachTime() {
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(get("/v1/fills", "key", 2000))
                    .startsWith("HTTP/1.1 503")
                    .contains("shard 0's history at position 1");
        }
    }

    @Test
    void aClearingStreamIsClosedWithTheCause() {
        for (String stream : List.of("trades", "orders")) {
            assertThat(get("/v1/clearing/" + stream, "clears", 12_000))
                    .contains("\"cause\":\"unavailable\"", "shard 0's history at position 1");
        }
    }

    @Test
    void soIsASearchForATimeWhichThenFreesItsPlace() {
        for (int attempt = 0; attempt < 6; attempt++) {
            assertThat(get("/v1/firm/orders?from=1970-01-01T00:00:00Z", "key", 2000))
                    .startsWith("HTTP/1.1 503");
        }
        assertThat(get("/v1/firm/orders?from=9999-01-01T00:00:00Z", "key", 100)).startsWith("HTTP/1.1 200");
    }

    @Test
    void searchesForATimeAreFewAtOnce() {
        List<Reader> readers = IntStream.range(0, 5).mapToObj(i -> new Reader()).toList();
        port.engines.forEach(FakeLoop::pause);
        readers.forEach(reader -> send(
                reader.socket,
                "GET /v1/fills?from=1970-01-01T00:00:00Z HTTP/1.1\r\nAuthorization: Bearer key\r\n\r\n"));
        port.world.runFor(10 * MS);

        assertThat(readers)
                .filteredOn(reader -> reader.heard.indexOf("HTTP/1.1 429") == 0)
                .hasSize(1);
    }

    @Test
    void theTickerIsAnError() {
        assertThat(get("/v1/ticker?instrument=A", "key", 3000)).contains("\"type\":\"reject\"");
    }

    private String get(String target, String key, long waitMs) {
        var reader = new Reader();
        send(reader.socket, "GET " + target + " HTTP/1.1\r\nAuthorization: Bearer " + key + "\r\n\r\n");
        port.world.runFor(waitMs * MS);
        return reader.heard.toString();
    }

    private final class Reader implements LinkHandler {
        final StringBuilder heard = new StringBuilder();
        final Link socket = port.connect(port.world.newLoop("client", 0), this);

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            heard.append(frame.getStringWithoutLengthAscii(0, length));
        }

        @Override
        public void onClosed(Link closed) {}
    }
}
