package halyard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** RFC 6455, sections 5.5.1, 7.4 and 8.1. The frames are masked with zeros. */
class CloseCodesTest extends VenueTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a close is echoed                | 8882 00000000 03e9                     | 1001
            and so is a private code         | 8882 00000000 0fa0                     | 4000
            a reserved close code            | 8882 00000000 03ed                     | 1002
            half a close code                | 8881 00000000 03                       | 1002
            a close reason that is not UTF-8 | 8883 00000000 03e8ff                   | 1007
            no mask                          | 8102 7b7d                              | 1002
            a reserved bit                   | c182 00000000 7b7d                     | 1002
            a reserved opcode                | 8380 00000000                          | 1002
            a continuation of nothing        | 8080 00000000                          | 1002
            a ping in fragments              | 0980 00000000                          | 1002
            a binary frame                   | 8282 00000000 7b7d                     | 1003
            an overlong character            | 8182 00000000 c0bf                     | 1007
            a surrogate                      | 8183 00000000 eda080                   | 1007
            a character that is cut short    | 0181 00000000 e2 8081 00000000 82      | 1007
            a long frame                     | 81ff 0000000000010001 00000000         | 1009
            """)
    void eachFaultHasItsCode(String fault, String frames, int code) throws IOException {
        try (RawSocket socket = logOn()) {
            assertThat(closeCode(socket.write(bytes(frames)))).isEqualTo(code);
        }
    }

    @Test
    void aLongMessageInFragmentsIsTooBig() throws IOException {
        String half = bytes("fe9000 00000000") + " ".repeat(0x9000);
        try (RawSocket socket = logOn()) {
            assertThat(closeCode(socket.write("\u0001" + half + "\u0080" + half)))
                    .isEqualTo(1009);
        }
    }

    @Test
    void anOrderJustAheadOfOneIsInDoubtAndItsResendHasItsOneOutcome() throws IOException {
        String order =
                "{'type':'new','account':101,'instrument':'I3','client_id':'ahead','side':'buy','quantity':5,'price':1}";
        String logon = "{'type':'logon','key':'key-1','session':7}";
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame(logon).readThrough("logon_accepted");
            String rest = socket.write(RawSocket.framed(order) + bytes("81ff 0000000000010001 00000000"))
                    .rest();
            assertThat(rest).contains("malformed").doesNotContain("\"reject\"", "\"invalid\"");
        }

        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame(logon).readThrough("logon_accepted");
            assertThat(socket.frame(order).readThrough("rested")).contains("ahead");
        }
    }

    @Test
    void aCharacterMaySpanFragmentsAndAnEmptyCloseIsEchoed() throws IOException {
        try (RawSocket socket = logOn()) {
            socket.write(bytes("0181 00000000 e2 8082 00000000 82ac")).readThrough("not JSON");
            assertThat(socket.write(bytes("8880 00000000")).rest()).endsWith(bytes("8800"));
        }
    }

    private RawSocket logOn() throws IOException {
        var socket = new RawSocket(north.address());
        socket.upgrade().frame("{'type':'logon','key':'key-1'}").readThrough("logon_accepted");
        return socket;
    }

    private static int closeCode(RawSocket socket) throws IOException {
        String rest = socket.rest();
        int frame = rest.lastIndexOf('\u0088');
        assertThat(frame + 2 + rest.charAt(frame + 1))
                .as("the end of the close frame")
                .isEqualTo(rest.length());
        return rest.charAt(frame + 2) << 8 | rest.charAt(frame + 3);
    }

    private static String bytes(String hex) {
        return new String(HexFormat.of().parseHex(hex.replace(" ", "")), ISO_8859_1);
    }
}
