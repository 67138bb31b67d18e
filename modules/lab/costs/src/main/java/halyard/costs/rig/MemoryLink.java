package halyard.costs.rig;

import halyard.runtime.Detached;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.function.Function;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a link between {@link MemoryLoop}s. The other end reads its frames where they were written. */
final class MemoryLink implements Link {
    private final ExpandableDirectByteBuffer output = new ExpandableDirectByteBuffer(1024);
    private final UnsafeBuffer claimed = new UnsafeBuffer();
    private final UnsafeBuffer delivered = new UnsafeBuffer();
    private MemoryLoop loop;
    private MemoryLink other = this;
    private @Nullable LinkHandler handler;
    private boolean isOpen;
    private boolean isClosed;
    private int readTo;
    private int flushedTo;
    private int writtenTo;

    private MemoryLink(MemoryLoop loop) {
        this.loop = loop;
    }

    static MemoryLink dial(MemoryLoop from, LinkHandler handler, MemoryWorld.@Nullable Listener listener) {
        var near = new MemoryLink(from);
        near.handler = handler;
        if (listener == null) {
            near.close();
            return near;
        }
        var far = new MemoryLink(listener.loop());
        near.other = far;
        far.other = near;
        far.loop.callLater(() -> {
            far.accept(listener.acceptor());
            from.callLater(() -> {
                if (!near.isClosed) {
                    near.isOpen = true;
                    handler.onOpen(near);
                    from.readLater(near);
                }
            });
        });
        return near;
    }

    void deliver(MemoryLoop reader) {
        while (isOpen && handler != null && reader == loop && other.readTo < other.flushedTo) {
            int length = other.output.getInt(other.readTo);
            delivered.wrap(other.output.addressOffset() + other.readTo + Integer.BYTES, length);
            handler.onFrame(this, delivered, length);
            boolean isDetached = handler == null;
            other.readTo += isDetached ? 0 : Integer.BYTES + length;
        }
        if (other.readTo == other.writtenTo) {
            other.readTo = 0;
            other.flushedTo = 0;
            other.writtenTo = 0;
        }
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    /** Each turn reads all that has come. */
    @Override
    public long inputSinceNs() {
        return loop.nanoTime();
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        output.checkLimit(writtenTo + Integer.BYTES + maxLength);
        claimed.wrap(output.addressOffset() + writtenTo + Integer.BYTES, maxLength);
        return claimed;
    }

    @Override
    public void commit(int length) {
        if (isOpen) {
            if (backlog() == 0) {
                loop.flushLater(this);
            }
            output.putInt(writtenTo, length);
            writtenTo += Integer.BYTES + length;
        }
    }

    @Override
    public void flush() {
        if (backlog() > 0) {
            flushedTo = writtenTo;
            other.loop.readLater(other);
        }
    }

    @Override
    public int backlog() {
        return writtenTo - flushedTo;
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        flush();
        isClosed = true;
        isOpen = false;
        loop.callLater(() -> {
            if (handler != null) {
                handler.onClosed(this);
            }
        });
        other.loop.callLater(() -> {
            other.deliver(other.loop);
            other.close();
        });
    }

    @Override
    public Detached<Function<Link, LinkHandler>> detach() {
        handler = null;
        return (to, acceptor) -> {
            loop = ForwardingLoop.unwrap(to, MemoryLoop.class);
            loop.callLater(() -> accept(acceptor));
        };
    }

    private void accept(Function<Link, LinkHandler> acceptor) {
        if (!isClosed) {
            isOpen = true;
            handler = acceptor.apply(this);
            loop.readLater(this);
        }
    }
}
