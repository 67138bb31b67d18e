package halyard.web;

import static halyard.web.Caller.order;
import static halyard.web.RawSocket.get;
import static halyard.web.RawSocket.post;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What RFC 9110 and RFC 9112 ask of a server. */
class HttpRulesTest extends VenueTest {
    @Test
    void aClientThatHasShutItsSendingSideGetsEveryAnswer() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.write(post("/v1/orders", order(101, "I3", "a", "buy", "1", "1"))
                            + get("/openapi.json").repeat(20)
                            + get("/v1/orders?account=101"))
                    .shutOutput();

            assertThat(socket.rest().split("HTTP/1.1 200 OK")).hasSize(23).satisfies(answers -> {
                assertThat(answers[1]).contains("rested");
                assertThat(answers[22]).contains("\"client_id\":\"a\"");
            });
        }
    }

    @Test
    void aProxysConnectionGetsTheAnswersOfTwoFirmsInOrder() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            String both = get("/v1/venue") + get("/v1/venue").replace("key-1", "key-2");
            socket.write(both.repeat(5)).shutOutput();

            for (int i = 0; i < 10; i++) {
                assertThat(socket.response()).contains("firm-" + (1 + i % 2));
            }
            assertThat(socket.rest()).isEmpty();
        }
    }

    @Test
    void aBodyThatIsCutShortIsRefused() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.write(post("/v1/orders", order(102, "I3", "a", "buy", "1", "1") + " ")
                            .strip())
                    .shutOutput();

            assertThat(socket.rest()).startsWith("HTTP/1.1 400");
        }
        assertThat(north.get("/v1/orders?account=102").ok().get("orders")).isEmpty();
    }

    @Test
    void aWebSocketEndsWithItsInput() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame("{'type':'logon','key':'key-1','session':9}").readThrough("logon_accepted");

            assertThat(socket.shutOutput().rest()).doesNotContain("\"cause\":\"silent\"");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            HTTP/1.1|Host: a|Host: b; 400
            HTTP/1.1|Host: a b; 400
            HTTP/1.1|Authorization: Bearer key-1; 400
            HTTP/1.1|Content-Length: 3; 400
            HTTP/1.1|Transfer-Encoding: gzip; 501
            HTTP/1.1|Content-Encoding: gzip; 415
            HTTP/1.1|Expect: a-miracle; 417
            HTTP/1.1|If-Match: "v1"; 412
            """)
    void anOrderIsNotPlacedIfItsHeadIsUnclearOrAsksForMore(String head, int status) throws IOException {
        String order = order(103, "I3", "a", "buy", "1", "1").replace('\'', '"');

        assertThat(ask("POST /v1/orders " + head + "|Authorization: Bearer key-1|Transfer-Encoding: chunked||"
                        + Integer.toHexString(order.length()) + "|" + order + "|0"))
                .startsWith("HTTP/1.1 " + status);
        assertThat(north.get("/v1/orders?account=103").ok().get("orders")).isEmpty();
    }

    @Test
    void tooLongALineGetsAReasonAndAnEnd() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            assertThat(socket.write(get("/" + "x".repeat(5000))).rest())
                    .startsWith("HTTP/1.1 414")
                    .contains("\"reason\"");
        }
    }

    @Test
    void anotherMajorVersionIsRefused() throws IOException {
        assertThat(ask("GET /openapi.json HTTP/2.0")).startsWith("HTTP/1.1 505");
    }

    @Test
    void aTargetMayBeAbsolute() throws IOException {
        assertThat(ask("GET HTTP://[::1]:80/v1/depth?instrument=I3 HTTP/1.1|Host: [::1]:80"))
                .startsWith("HTTP/1.1 200")
                .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
    }

    @Test
    void onlyThePreflightOfAPublicPathIsAllowed() throws IOException {
        String preflight = " HTTP/1.1|Origin: http://page|Access-Control-Request-Method: GET";

        assertThat(ask("OPTIONS /v1/depth?instrument=I3" + preflight))
                .startsWith("HTTP/1.1 200")
                .contains("access-control-allow-origin: *", "access-control-allow-headers: *");
        assertThat(ask("OPTIONS /v1/depth HTTP/1.0")).startsWith("HTTP/1.1 405");
        assertThat(ask("OPTIONS /v1/orders" + preflight))
                .contains(" 405 ", "allow: POST, GET, HEAD\r")
                .doesNotContain("access-control");
    }

    @Test
    void aPipelinedRequestIsToldToContinueInItsTurn() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.write(
                    get("/v1/venue") + "POST /v1/orders HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");

            assertThat(socket.response()).startsWith("HTTP/1.1 200");
            assertThat(socket.response()).startsWith("HTTP/1.1 100");
        }
    }

    @Test
    void theRefusalOfAHeadRequestHasNoBody() throws IOException {
        assertThat(ask("HEAD /v1/depth HTTP/1.1|Content-Length: 99999"))
                .contains(" 413 ")
                .endsWith("\r\n\r\n");
    }

    @Test
    void http10CannotUpgrade() throws IOException {
        assertThat(ask(RawSocket.UPGRADE.replace("1.1", "1.0").strip())).contains(" 426 ", "connection: upgrade");
    }

    private String ask(String lines) throws IOException {
        try (var socket = new RawSocket(north.address())) {
            return socket.write(lines.replace("|", "\r\n") + "\r\n\r\n").response();
        }
    }
}
