package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.events.EventReader;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.Result;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.provider.MethodSource;

class CodecFuzzTest {
    static Stream<byte[]> events() {
        return Actions.varied().stream()
                .map(action -> Frames.encode(buffer -> {
                    var out = new ByteWriter().wrap(buffer, 0);
                    action.write(out);
                    new Result().write(out);
                    out.writeVarLong(1);
                    return out.offset();
                }));
    }

    static Stream<byte[]> ids() {
        return Actions.varied().stream()
                .flatMap(action -> Stream.of(
                        action.clientId.toString().getBytes(StandardCharsets.US_ASCII), packed(action.clientId)));
    }

    @MethodSource("events")
    @FuzzTest(maxDuration = "1m")
    void eventsAreReadWithinTheirBytesOrCalledMalformed(byte[] input) {
        var reader = new EventReader()
                .wrapEvents(new UnsafeBuffer(Arrays.copyOf(input, input.length + 64)), 0, input.length, 1);
        try {
            for (int start = 0; reader.next(); start = reader.offset()) {
                assertThat(reader.offset()).isBetween(start + 1, input.length);
            }
            assertThat(reader.offset()).isEqualTo(input.length);
        } catch (MalformedDataException e) {
            assertThat(reader.offset()).isLessThanOrEqualTo(input.length);
        }
    }

    /** The input is tried both as an ID's text and as its packed form. */
    @MethodSource("ids")
    @FuzzTest(maxDuration = "1m")
    void clientIdsAndValidTextsTurnIntoEachOther(byte[] input) {
        String text = new String(input, StandardCharsets.ISO_8859_1);
        var id = new ClientId();
        assertThat(id.setText(new UnsafeBuffer(input), 0, input.length)).isEqualTo(isValid(text));
        if (isValid(text)) {
            assertThat(unpack(packed(id))).hasToString(text).matches(ClientId::hasValidText);
        }

        try {
            ClientId read = unpack(input);
            assertThat(!read.hasValidText() || isValid(read.toString())).isTrue();
            assertThat(input).startsWith(packed(read));
        } catch (MalformedDataException e) {
            assertThat(e).hasMessageMatching(".*(cut short|impossible length)");
        }
    }

    private static boolean isValid(String text) {
        return text.matches("[ -~]{1,36}");
    }

    private static byte[] packed(ClientId id) {
        return Frames.encode(buffer -> {
            var out = new ByteWriter().wrap(buffer, 0);
            id.write(out);
            return out.offset();
        });
    }

    private static ClientId unpack(byte[] bytes) {
        var id = new ClientId();
        id.read(new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length));
        return id;
    }
}
