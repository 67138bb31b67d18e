package halyard.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A link for a short conversation on the caller's own thread, such as an operator's command. */
public final class BlockingLink implements AutoCloseable {
    private static final int MAX_UNREAD_FRAMES = 4096;
    private static final DirectBuffer OPENED = new UnsafeBuffer(new byte[0]);
    private static final DirectBuffer ENDED = new UnsafeBuffer(new byte[0]);

    private final BlockingQueue<DirectBuffer> arrivals = new LinkedBlockingQueue<>();
    private final NettyLoop loop = new NettyLoop("blocking-link", 0, failure -> end(failure.toString()));
    private @Nullable Link link;
    private volatile @Nullable String trouble;

    private BlockingLink() {}

    /** Throws {@link ConnectException} if nothing listens, and {@link SocketTimeoutException} if nothing answers. */
    public static BlockingLink open(Security security, Address address, int maxFrameLength, Duration limit)
            throws IOException {
        var blocking = new BlockingLink();
        blocking.loop.secureWith(security, blocking::end);
        blocking.loop.start(started -> {
            blocking.link = started.connect(address, maxFrameLength, blocking.new Handler());
            return nowNs -> Long.MAX_VALUE;
        });
        try {
            blocking.receive(limit);
            return blocking;
        } catch (IOException e) {
            blocking.close();
            throw e instanceof EOFException ? new ConnectException("nothing listens on " + address) : e;
        }
    }

    /** Sends the first bytes of the buffer as one frame. */
    public void send(DirectBuffer buffer, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(0, frame);
        loop.execute(() -> {
            Link open = Objects.requireNonNull(link);
            open.claim(length).putBytes(0, frame);
            open.commit(length);
        });
    }

    /** The next frame. Throws {@link EOFException} after the last, and {@link SocketTimeoutException} at the limit. */
    @SuppressWarnings("ReferenceEquality") // The marks are equal to any empty frame.
    public DirectBuffer receive(Duration limit) throws IOException {
        DirectBuffer frame;
        try {
            frame = arrivals.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        if (frame == null) {
            throw new SocketTimeoutException("no answer");
        }
        if (frame == ENDED) {
            arrivals.add(ENDED);
            throw trouble == null ? new EOFException("closed the connection") : new IOException(trouble);
        }
        return frame;
    }

    @Override
    public void close() {
        loop.close();
    }

    private void end(String reason) {
        trouble = reason;
        arrivals.add(ENDED);
    }

    private final class Handler implements LinkHandler {
        @Override
        public void onOpen(Link opened) {
            arrivals.add(OPENED);
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            byte[] copy = new byte[length];
            frame.getBytes(0, copy);
            arrivals.add(new UnsafeBuffer(copy));
            if (arrivals.size() > MAX_UNREAD_FRAMES) {
                end("it sent more than was read");
                from.close();
            }
        }

        @Override
        public void onOversizedFrame(Link from, long length) {
            end("something else listens there");
        }

        @Override
        public void onClosed(Link closed) {
            arrivals.add(ENDED);
        }
    }
}
