package halyard.gateway.orders;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An action's IDs as its port wrote them, which come back with its answer and so need no unpacking. A view that is reused. */
public final class IdTexts {
    /** Never to be wrapped. */
    public static final IdTexts NONE = new IdTexts();

    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int length;

    public IdTexts wrap(DirectBuffer source, int start, int count) {
        buffer = source;
        offset = start;
        length = count;
        return this;
    }

    /** 0 if the texts were not kept. */
    public int length() {
        return length;
    }

    public void copyTo(MutableDirectBuffer target, int at) {
        target.putBytes(at, buffer, offset, length);
    }
}
