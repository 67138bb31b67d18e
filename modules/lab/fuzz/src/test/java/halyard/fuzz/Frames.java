package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** An input is a run of frames, each behind one byte that gives its length. */
final class Frames {
    private static final int MAX_FRAMES = 32;

    private Frames() {}

    static byte[] encode(ToIntFunction<MutableDirectBuffer> encoder) {
        var frame = new ExpandableArrayBuffer();
        int length = encoder.applyAsInt(frame);
        return Arrays.copyOf(frame.byteArray(), length);
    }

    static byte[] join(byte[]... frames) {
        var input = new ByteArrayOutputStream();
        for (byte[] frame : frames) {
            assertThat(frame.length).isLessThan(256);
            input.write(frame.length);
            input.writeBytes(frame);
        }
        return input.toByteArray();
    }

    static List<byte[]> split(byte[] input) {
        List<byte[]> frames = new ArrayList<>();
        for (int at = 0; at < input.length && frames.size() < MAX_FRAMES; ) {
            int end = Math.min(input.length, at + 1 + (input[at] & 0xFF));
            frames.add(Arrays.copyOfRange(input, at + 1, end));
            at = end;
        }
        return frames;
    }
}
