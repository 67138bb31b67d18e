package halyard.runtime;

import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A link of one loop whose socket is on a {@link Porter}'s thread. */
final class CarriedLink implements Link {
    // For the porter's thread.
    final NettyLink socket;
    long deliveredBytes;
    boolean awaitsWrite;

    /** What the operating system has taken. The porter writes it. */
    volatile long writtenBytes;

    private final Mail toPorter;
    private @Nullable LinkHandler handler;
    private boolean open = true;
    private long committedBytes;

    CarriedLink(NettyLink socket, Mail toPorter) {
        this.socket = socket;
        this.toPorter = toPorter;
    }

    /** On the owner's loop, like all that follows. */
    void hear(Mail.Kind kind, DirectBuffer bytes, Function<Link, LinkHandler> acceptor) {
        if (handler == null) {
            handler = acceptor.apply(this);
        } else if (kind == Mail.Kind.CLOSED) {
            open = false;
            handler.onClosed(this);
        } else if (open && kind == Mail.Kind.FRAME) {
            handler.onFrame(this, bytes, bytes.capacity());
        } else if (open) {
            handler.onOversizedFrame(this, bytes.getLong(0));
            close();
        }
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isFrom(Role role) {
        return false;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        return toPorter.claim(this, maxLength);
    }

    @Override
    public void commit(int length) {
        if (open) {
            committedBytes += FrameReader.HEADER_LENGTH + length;
            toPorter.commit(Mail.Kind.FRAME, this, length);
        }
    }

    @Override
    public void flush() {
        toPorter.send();
    }

    @Override
    public int backlog() {
        return open ? (int) Math.min(Integer.MAX_VALUE, committedBytes - writtenBytes) : 0;
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            toPorter.post(Mail.Kind.CLOSED, this);
        }
    }
}
