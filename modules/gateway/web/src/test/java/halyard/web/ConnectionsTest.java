package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.RawSocket.get;
import static halyard.web.RawSocket.post;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.client.Retries;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.web.net.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionsTest extends VenueTest {
    private static final int LIMIT = 12;

    @Override
    Peers.Limits limits() {
        return new Peers.Limits(LIMIT, LIMIT);
    }

    @Test
    void pipelinedAnswersKeepTheirOrderAndAQuerySeesWhatCameBefore() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.write(post("/v1/orders", order(101, "I3", "a", "buy", "1", "1"))
                    + get("/nowhere")
                    + get("/v1/orders/status?account=101&instrument=I3&client_id=a")
                    + post("/v1/orders", order(101, "I4", "b", "buy", "1", "1"))
                    + post("/v1/orders", " ".repeat(5000))
                    + post("/v1/orders", order(101, "I4", "c", "buy", "1", "1")));

            assertThat(socket.response()).contains("\"client_id\":\"a\"", "rested");
            assertThat(socket.response()).startsWith("HTTP/1.1 404");
            assertThat(socket.response()).contains("\"status\":\"open\"");
            assertThat(socket.response()).contains("\"client_id\":\"b\"", "rested");
            assertThat(socket.response()).startsWith("HTTP/1.1 413").contains("connection: close");
            assertThat(socket.rest()).isEmpty();
        }
        assertThat(north.get("/v1/orders?account=101").ok().get("orders")).hasSize(2);
    }

    @Test
    void theRarerFormsOfHttpWork() throws IOException {
        String order = order(102, "I3", "a", "buy", "1", "1").replace('\'', '"');
        try (var socket = new RawSocket(north.address())) {
            socket.write("""
                    POST /v1/orders HTTP/1.1\r
                    authorization: bearer key-1\r
                    Expect: 100-continue\r
                    Transfer-Encoding: chunked\r
                    \r
                    """);
            assertThat(socket.response()).startsWith("HTTP/1.1 100");
            socket.write("1\r\n{\r\n" + Integer.toHexString(order.length() - 1) + "\r\n" + order.substring(1)
                    + "\r\n0\r\n\r\n");
            assertThat(socket.response()).contains("rested");
            socket.write("HEAD /openapi.json HTTP/1.0\r\n\r\n");
            assertThat(socket.rest()).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
        }
    }

    @Test
    void whatIsNotHttpGetsAReasonAndAnEnd() throws IOException {
        for (String text : List.of(
                "\u0013\0\0\0 binary\r\n\r\n",
                "GET / HTTP/1.1\r\nBig: " + "x".repeat(9000) + "\r\n\r\n",
                "POST /v1/orders HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
                "POST /v1/orders HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
                "GET /v1/depth?instrument=%zz HTTP/1.0\r\n\r\n")) {
            try (var socket = new RawSocket(north.address())) {
                assertThat(socket.write(text).rest()).startsWith("HTTP/1.1 400").contains("\"reason\"");
            }
        }
    }

    @Test
    void neitherStrangersNorOneFirmCanLockOthersOut() throws IOException {
        Address west = venue.address(Site.WEST);
        List<RawSocket> sockets = new ArrayList<>();
        for (int i = 0; i < LIMIT; i++) {
            sockets.add(new RawSocket(west));
            assertThat(sockets.get(i).write(get("/v1/venue")).response()).startsWith("HTTP/1.1 200");
        }
        try (var extra = new RawSocket(west)) {
            assertThat(extra.write(get("/v1/venue")).rest())
                    .startsWith("HTTP/1.1 429")
                    .contains("retry-after: 1");
        }
        String order = order(101, "I3", "past-the-limit", "buy", "1", "1");
        try (var resubmitting = new RawSocket(west);
                var first = new RawSocket(west)) {
            assertThat(resubmitting.write(post("/v1/orders", order)).rest()).startsWith("HTTP/1.1 504");
            assertThat(first.write(post("/v1/orders", Caller.with(order, "'resubmission':false")))
                            .rest())
                    .startsWith("HTTP/1.1 429");
        }
        for (int i = 0; i <= LIMIT; i++) {
            sockets.add(new RawSocket(west));
        }

        assertThat(sockets.get(LIMIT).rest()).isEmpty();
        try (Stream stream = venue.caller(Site.WEST, 2).session(1)) {
            assertHas(stream.ask("{'type':'depth','instrument':'I20'}"), "{'bids':[]}");
        }
        assertThat(sockets.get(0).write(get("/v1/venue")).response()).startsWith("HTTP/1.1 200");
        for (RawSocket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aFeedReaderThatFallsBehindMissesNothing() throws IOException {
        int count = 40_000;
        try (var reader = new RawSocket(north.address());
                HalyardClient trader = HalyardClient.builder()
                        .gateway(
                                Site.NORTH,
                                venue.venue().gateways().get(0).address().toString())
                        .key("key-1")
                        .session(9)
                        .retries(Retries.ALL)
                        .patience(Duration.ofSeconds(30))
                        .silence(Duration.ofSeconds(30))
                        .connect()) {
            reader.upgrade().frame("{'type':'logon','key':'key-1'}").frame("{'type':'subscribe','instruments':['I9']}");
            for (int shard = 0; shard < TestVenue.SHARDS; shard++) {
                reader.readThrough("\"last\":true"); // Of its snapshot.
            }
            var feed = new StringBuilder();
            for (int sent = 0; sent < count; sent += 1000) {
                IntStream.range(sent, sent + 1000)
                        .mapToObj(i -> trader.submit(Request.limit(109, "I9", "n" + i, Side.BUY, 1, 1)))
                        .toList()
                        .forEach(CompletableFuture::join);
                // One that reads nothing for 5 s is closed. So it reads a quarter, and ends 30,000 behind.
                feed.append(reader.frame("{'type':'ping'}").readThrough("\"order_id\":\"" + (sent + 1000) / 4 + "\""));
            }

            feed.append(reader.readThrough("\"order_id\":\"" + count + "\""));
            assertThat(Pattern.compile("\"order_id\":\"([0-9]+)")
                            .matcher(feed)
                            .results()
                            .map(id -> Integer.valueOf(id.group(1)))
                            .toList())
                    .isEqualTo(IntStream.rangeClosed(1, count).boxed().toList());
        }
        assertThat(north.get("/v1/orders?account=109").ok().get("orders").size())
                .isEqualTo(count);
    }

    /** One test, because each of these takes ten seconds to show. */
    @Test
    void silentConnectionsAndThoseThatDoNotReadAreClosed() throws IOException, InterruptedException {
        try (var deaf = new RawSocket(north.address());
                var slow = new RawSocket(north.address());
                var noLogon = new RawSocket(north.address());
                var mute = new RawSocket(north.address());
                var keptAlive = new RawSocket(north.address());
                Stream ponging = north.session(1)) {
            deaf.write(get("/openapi.json").repeat(1000));
            slow.write("GET /v1/venue HTTP/1.1\r\n");
            noLogon.upgrade();
            mute.upgrade().frame("{'type':'logon','key':'key-1'}");
            keptAlive.write(get("/v1/venue")).response();

            assertThat(noLogon.rest()).contains("no logon came");
            assertThat(slow.rest()).isEmpty();
            assertThat(mute.rest()).contains("nothing came for 10 seconds");
            Thread.sleep(2000);
            assertThat(deaf.rest().split("HTTP/1.1 200", -1).length).isLessThan(1000);
            assertThat(keptAlive.write(get("/v1/venue")).response()).startsWith("HTTP/1.1 200");
            assertHas(ponging.ask("{'type':'depth','instrument':'I20'}"), "{'bids':[]}");
        }
    }
}
