package halyard.fuzz;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** An input is a run of frames, each behind its length: the sum of some bytes, of which all but the last are 255. */
final class Frames {
    private static final int MAX_FRAMES = 32;
    private static final int MORE = 255;

    private Frames() {}

    static byte[] encode(ToIntFunction<MutableDirectBuffer> encoder) {
        var frame = new ExpandableArrayBuffer();
        int length = encoder.applyAsInt(frame);
        return Arrays.copyOf(frame.byteArray(), length);
    }

    static byte[] join(byte[]... frames) {
        var input = new ByteArrayOutputStream();
        for (byte[] frame : frames) {
            for (int left = frame.length; left >= 0; left -= MORE) {
                input.write(Math.min(left, MORE));
            }
            input.writeBytes(frame);
        }
        return input.toByteArray();
    }

    static List<byte[]> split(byte[] input) {
        List<byte[]> frames = new ArrayList<>();
        for (int at = 0; at < input.length && frames.size() < MAX_FRAMES; ) {
            int length = 0;
            for (int part = MORE; part == MORE && at < input.length; length += part) {
                part = input[at++] & 0xFF;
            }
            int end = Math.min(input.length, at + length);
            frames.add(Arrays.copyOfRange(input, at, end));
            at = end;
        }
        return frames;
    }
}
