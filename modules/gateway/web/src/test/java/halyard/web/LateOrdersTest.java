package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** Orders that have waited in a socket. */
class LateOrdersTest extends VenueTest {
    private static final long TOO_LONG_MS = 1100;

    @Test
    void aFrozenGatewayRejectsTheOrdersThatWaited() throws Exception {
        try (var http = new RawSocket(north.address());
                Stream stream = north.session(2)) {
            venue.freezeServer(Site.NORTH);
            http.write(RawSocket.post("/v1/orders", order(101, "I3", "posted", "buy", "1", "1")));
            stream.send("{'type':'new',"
                    + order(101, "I3", "streamed", "buy", "1", "1").substring(1));
            Thread.sleep(TOO_LONG_MS);
            venue.thaw();

            assertThat(http.response()).contains("\"type\":\"reject\"");
            assertHas(stream.next(), "{'type':'reject'}");
        }
        venue.awaitPrimaries();
        assertThat(south.get("/v1/orders?account=101").ok().get("orders")).isEmpty();
    }

    @Test
    void aReduceKeepsItsDeadlineWhileItsConnectionIsShed() throws Exception {
        north.place(103, "I3", "resting", "buy", "100000", "1");
        String order = RawSocket.framed(
                with(order(103, "I3", "o", "buy", "1", "1"), "'type':'new','deadline_ns':'900000000000000000'"));
        String late = "{'type':'reduce','account':103,'instrument':'I3','client_id':'r','ref_id':'resting',"
                + "'quantity':'1','deadline_ns':'1'}";
        String block = RawSocket.framed("{'type':'ping'}").repeat(5000) + order + RawSocket.framed(late);
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame("{'type':'logon','key':'key-1','session':3}").readThrough("logon_accepted");
            for (long endNs = System.nanoTime() + 1_000_000_000; System.nanoTime() < endNs; ) {
                socket.write(block);
            }
            socket.frame("{'type':'last'}").readThrough("no message of type");
        }

        assertHas(north.get("/v1/orders?account=103").ok().at("/orders/0"), "{'open_quantity':'100000'}");
    }

    /** Loopback's huge segments would give it megabytes. The sizes themselves depend on the kernel. */
    @Test
    void aClientsSendBufferStartsFarSmallerThanLoopbacks() throws Exception {
        try (var socket = new Socket(north.address().host(), north.address().port());
                var plainServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var plain = new Socket(plainServer.getInetAddress(), plainServer.getLocalPort())) {
            assertThat(socket.getSendBufferSize()).isLessThan(plain.getSendBufferSize() / 5);
        }
    }

    @Test
    void whatWaitedWhileReadingWasPausedIsRejectedUnlessItIsACancel() throws Exception {
        int longAnswers = 1100;
        north.place(102, "I3", "resting", "buy", "1", "1");
        try (var http = new RawSocket(north.address())) {
            http.write(RawSocket.get("/openapi.json").repeat(longAnswers));
            Thread.sleep(TOO_LONG_MS);
            http.write(RawSocket.post("/v1/orders", order(102, "I3", "late", "buy", "1", "1")));
            http.write(RawSocket.post(
                    "/v1/orders/cancel", "{'account':102,'instrument':'I3','client_id':'c','ref_id':'resting'}"));
            Thread.sleep(TOO_LONG_MS);
            for (int i = 0; i < longAnswers; i++) {
                http.response();
            }

            assertThat(http.response()).startsWith("HTTP/1.1 429");
            assertThat(http.response()).contains("\"outcome\":\"cancelled\"");
            http.write(RawSocket.post("/v1/orders", order(102, "I3", "prompt", "buy", "1", "1")));
            assertThat(http.response()).startsWith("HTTP/1.1 200");
        }
    }
}
