package halyard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.web.json.Field;
import halyard.web.json.Fields;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A connection costs only so much work and memory, whatever it sends. */
class FloodsTest extends VenueTest {
    private static final String PING = "\u0089\u0080\0\0\0\0";

    @Test
    void tinyHeadersAndTrailersAreRefusedBeforeTheirRequestEnds() throws IOException {
        for (String start : List.of(
                "GET /v1/instruments HTTP/1.1\r\n",
                "POST /v1/orders HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n")) {
            try (var socket = new RawSocket(north.address())) {
                assertThat(socket.write(start + "a:\r\n".repeat(200)).rest()).startsWith("HTTP/1.1 400");
            }
        }
    }

    @Test
    void aStrangerThatOnlyPingsIsClosed() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            assertThat(socket.upgrade().write(PING.repeat(100)).rest()).contains("must be a logon");
        }
    }

    @Test
    void aMessageMayComeInFragmentsOfOneByteUpToItsLimit() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().write(inFragments("{\"type\":\"logon\",\"key\":\"key-1\"}"));
            socket.readThrough("logon_accepted");

            assertThat(socket.write(inFragments(" ".repeat(65 << 10))).rest()).contains("may have 64 KiB");
        }
    }

    @Test
    void aPriceMayHaveAnyExponentThatItsPlainFormFits() {
        Fields fields = Fields.ofJson("{\"price\":1e+26}".getBytes(US_ASCII));

        assertThat(fields.decimal(Field.PRICE)).isEqualTo("1" + "0".repeat(26));
    }

    private static String inFragments(String text) {
        var frames = new StringBuilder();
        for (int i = 0; i < text.length(); i++) {
            int head = (i == 0 ? 1 : 0) | (i == text.length() - 1 ? 0x80 : 0);
            frames.append((char) head).append("\u0081\0\0\0\0").append(text.charAt(i));
        }
        return frames.toString();
    }
}
