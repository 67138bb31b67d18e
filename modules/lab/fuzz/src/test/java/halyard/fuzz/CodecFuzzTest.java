package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.EraPosition;
import halyard.orders.GuardDecision;
import halyard.orders.GuardOrigin;
import halyard.orders.MalformedDataException;
import halyard.orders.MassCancel;
import halyard.orders.Result;
import halyard.orders.Setting;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.provider.MethodSource;

class CodecFuzzTest {
    static Stream<byte[]> events() {
        return Stream.concat(actionEvents(), controlEvents());
    }

    private static Stream<byte[]> controlEvents() {
        var request = MassCancel.ofAccount(3, 1, ClientId.of("all"));
        Stream<Control> steps = Stream.of(
                new Control.StartMassCancel(1, request),
                new Control.StartMassCancel(1, request.within(2, 5).marked(MassCancel.MARK_LIMIT - 1)),
                new Control.Disconnect(List.of(1)),
                new Control.Disconnect(List.of(1, 2)),
                new Control.CancelOrder(7, 3, 1, request.id()),
                new Control.EndSweep(7),
                new GuardDecision(
                        1, 500, 3, 7, true, -1, true, false, new GuardOrigin(2, true, List.of(new EraPosition(1, 7)))),
                new Setting.Guard(1, 500).covering(7),
                new Control.Swept(7, CancelCause.MASS_CANCEL, 1, request, 2));
        Stream<Consumer<EventWriter>> controls =
                Stream.concat(Actions.settings().stream(), steps).map(control -> writer -> writer.control(control));
        Consumer<EventWriter> cancel = writer -> writer.venueCancel(
                CancelCause.BLOCK,
                Actions.varied().stream().filter(Action::hasRef).findFirst().orElseThrow(),
                new Result(),
                1);
        return Stream.concat(controls, Stream.of(cancel)).map(event -> {
            var blocks = new ArrayList<byte[]>();
            var writer = new EventWriter((block, length) ->
                    blocks.add(Arrays.copyOfRange(block.byteArray(), EventBlock.HEADER_LENGTH, length)));
            event.accept(writer);
            writer.flush();
            return blocks.get(0);
        });
    }

    private static Stream<byte[]> actionEvents() {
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
