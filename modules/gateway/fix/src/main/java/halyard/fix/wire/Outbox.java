package halyard.fix.wire;

import halyard.runtime.PlainSocket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers a connection's messages, so that a turn of the loop costs it one write. It holds no memory while idle. */
public final class Outbox {
    private static final int CHUNK_BYTES = 32 * 1024;

    /** A turn may write a report to each of hundreds of connections, and the thread's pool has few large buffers. */
    private static final int FIRST_CHUNK_BYTES = 1024;

    private final Channel channel;
    private final Consumer<Outbox> flushSoon;
    private @Nullable ByteBuf chunk;
    private @Nullable Socket plainSocket;
    private boolean hasFlushed;
    private int handedBytes;
    private boolean flushDue;

    public Outbox(Channel channel, Consumer<Outbox> flushSoon) {
        this.channel = channel;
        this.flushSoon = flushSoon;
    }

    /** Bytes that the operating system has yet to take. */
    public int backlog() {
        return handedBytes + (chunk == null ? 0 : chunk.readableBytes());
    }

    /** Behind a stalled write, messages stay in the chunk, where later ones can pack in beside them. */
    public void flush() {
        flushDue = false;
        if (!hasFlushed && channel.isActive()) {
            hasFlushed = true;
            plainSocket = PlainSocket.of(channel);
        }
        if (handedBytes == 0 && chunk != null && PlainSocket.sendsWhole(plainSocket, chunk)) {
            chunk.release();
            chunk = null;
            return;
        }
        if (handedBytes == 0) {
            handOver();
        }
        channel.flush();
    }

    /** Gives the channel all that is left, before it closes. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
    public void handOver() {
        ByteBuf full = chunk;
        if (full == null) {
            return;
        }
        int length = full.readableBytes();
        chunk = null;
        handedBytes += length;
        channel.write(full).addListener(written -> {
            handedBytes -= length;
            if (handedBytes == 0 && chunk != null) {
                askForFlush();
            }
        });
    }

    void append(byte[] bytes, int offset, int length) {
        if (chunk != null && chunk.maxWritableBytes() < length) {
            handOver();
        }
        if (chunk == null) {
            chunk = channel.alloc().directBuffer(FIRST_CHUNK_BYTES, CHUNK_BYTES);
        }
        chunk.writeBytes(bytes, offset, length);
        askForFlush();
    }

    private void askForFlush() {
        if (!flushDue) {
            flushDue = true;
            flushSoon.accept(this);
        }
    }
}
