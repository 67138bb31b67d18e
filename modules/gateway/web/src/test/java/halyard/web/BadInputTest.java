package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An exception on the web loop stops its whole gateway, so no input may cause one. */
class BadInputTest extends VenueTest {
    private static final List<String> DEBRIS = List.of(
            "\0",
            "\0\0\0",
            "\u00ff\u00fe",
            "\u00ed\u00a0\u0080",
            "\u00f0\u009f\u0098\u0080",
            "\\ud800",
            "\\",
            "'",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            "-",
            ".",
            "%",
            "&",
            "=",
            "?",
            "#",
            " ",
            "\r\n",
            "null",
            "true",
            "e99999",
            "9".repeat(30));
    private static final List<String> MESSAGES = List.of(
            "{'type':'new','account':101,'instrument':'ODD','client_id':'a','side':'buy','quantity':1,'price':1}",
            "{'type':'subscribe','instruments':['I3'],'cursors':[{'shard':0,'position':1,'seen':2}]}",
            "{'type':'mass_cancel','request':1,'client_id':'m','scope':'session','session':4}",
            "{'type':'order_status','account':101,'instrument':'ODD','client_id':'a'}",
            "{'type':'depth','instrument':'ODD','levels':2}");

    private final Random random = new Random(7);

    @Test
    void everyDamagedBodyGetsAnAnswer() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            for (int i = 0; i < 3000; i++) {
                socket.write(RawSocket.post("/v1/orders", damage(order(101, "ODD", "a", "buy", "1", "1"))));
                assertThat(socket.response()).containsPattern("^HTTP/1.1 (200|400)");
            }
        }
    }

    @Test
    void noDamagedRequestOrMessageStopsTheGateway() throws IOException {
        List<String> requests = List.of(
                RawSocket.UPGRADE,
                RawSocket.get("/v1/orders/status?account=101&instrument=ODD&client_id=a"),
                RawSocket.post("/v1/orders", "{}"));
        for (int i = 0; i < 1500; i++) {
            try (var socket = new RawSocket(north.address())) {
                socket.write(damage(requests.get(i % requests.size())));
            }
        }
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame("{'type':'logon','key':'key-1','session':4}");
            for (int i = 0; i < 5000; i++) {
                // As UTF-8, since anything else ends the connection.
                byte[] text = damage(MESSAGES.get(i % MESSAGES.size())).getBytes(StandardCharsets.UTF_8);
                socket.frame(new String(text, StandardCharsets.ISO_8859_1));
                // A client that gets too far ahead of the gateway is closed.
                if (i % 100 == 99) {
                    socket.frame("{'type':'instruments'}");
                    assertThat(socket.readThrough("\"type\":\"instruments\"")).contains("\"type\":\"invalid\"");
                }
            }
        }
        assertHas(north.place(102, "I4", "after", "buy", "1", "1"), "{'outcome':'rested'}");
    }

    @Test
    void aClientsTextComesBackAsText() {
        assertThat(north.place(103, "I4", "\\'\\\\<b>", "buy", "1", "1")
                        .get("client_id")
                        .asText())
                .isEqualTo("\"\\<b>");
        north.post("/v1/orders", order(103, "x".repeat(47) + "\uD83D\uDE00", "b", "buy", "1", "1"))
                .refuses(400, "no instrument");
    }

    @Test
    void anIdThatIsNotAsciiIsNeverTakenForAnother() throws IOException {
        north.place(104, "I4", "x-?", "buy", "1", "1");
        String overlongQuestionMark = "\u00c0\u00bf";
        try (var socket = new RawSocket(north.address())) {
            for (String last : List.of("\\ud800", "\\udc01", overlongQuestionMark, "\u00e0\u0080\u00bf")) {
                socket.write(RawSocket.post("/v1/orders", order(104, "I4", "x-" + last, "buy", "1", "1")));
                assertThat(socket.response()).startsWith("HTTP/1.1 400");
            }
        }
    }

    private String damage(String text) {
        var damaged = new StringBuilder(text);
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            int at = random.nextInt(damaged.length());
            damaged.replace(at, at + random.nextInt(3), DEBRIS.get(random.nextInt(DEBRIS.size())));
        }
        return damaged.toString();
    }
}
