package halyard.fix.wire;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The fields of the message that a {@link MessageReader} has just read, from its MsgType on. It and its values are reused. */
public final class Message {
    private final byte[] frame;
    private final int[] tags;
    private final Value[] values;

    /** By {@link Tag#slotOf}: one more than the index of the first field with that tag. */
    private final short[] firsts = new short[Tag.SLOTS];

    private int count;
    int frameLength;

    Message(UnsafeBuffer view, int maxFields) {
        frame = view.byteArray();
        tags = new int[maxFields];
        values = new Value[maxFields];
        Arrays.setAll(values, index -> new Value(view));
    }

    public int fieldCount() {
        return count;
    }

    public int tagAt(int index) {
        return tags[index];
    }

    public Value valueAt(int index) {
        return values[index];
    }

    /** Of the first field with that tag, or -1. */
    public int indexOf(int tag) {
        int slot = Tag.slotOf(tag);
        if (slot != Tag.NO_SLOT) {
            return firsts[slot] - 1;
        }
        for (int index = 0; index < count; index++) {
            if (tags[index] == tag) {
                return index;
            }
        }
        return -1;
    }

    public @Nullable Value valueOf(int tag) {
        int index = indexOf(tag);
        return index < 0 ? null : values[index];
    }

    /** A copy of its bytes, for {@link MessageReader#readAgain}. */
    public byte[] frame() {
        return Arrays.copyOf(frame, frameLength);
    }

    @Override
    public String toString() {
        return IntStream.range(0, count)
                .mapToObj(index -> tags[index] + "=" + values[index] + "|")
                .collect(Collectors.joining());
    }

    void clear() {
        while (count > 0) {
            firsts[Tag.slotOf(tags[--count])] = 0;
        }
    }

    void add(int tag, int start, int length) {
        tags[count] = tag;
        values[count++].moveTo(start, length);
        int slot = Tag.slotOf(tag);
        if (firsts[slot] == 0) {
            firsts[slot] = (short) count;
        }
    }
}
