package halyard.gateway.binary;

import halyard.runtime.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A client's link while its logon has no answer. What is sent meanwhile is kept, to follow that answer. */
final class HeldLink implements Link {
    final Link link;

    private final List<DirectBuffer> frames = new ArrayList<>();
    private UnsafeBuffer claimed = new UnsafeBuffer();
    private int bytes;

    HeldLink(Link link) {
        this.link = link;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    void release() {
        frames.forEach(frame -> Frames.copy(link, frame, frame.capacity()));
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        claimed = new UnsafeBuffer(new byte[maxLength]);
        return claimed;
    }

    @Override
    public void commit(int length) {
        frames.add(new UnsafeBuffer(Arrays.copyOf(claimed.byteArray(), length)));
        bytes += length;
    }

    @Override
    public void flush() {}

    @Override
    public int backlog() {
        return bytes;
    }

    @Override
    public boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public long inputSinceNs() {
        return link.inputSinceNs();
    }

    @Override
    public void setReadPerTurn(int readBytes) {
        link.setReadPerTurn(readBytes);
    }

    @Override
    public void close() {
        link.close();
    }
}
