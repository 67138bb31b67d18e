package halyard.fix.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers a connection's messages, so that a turn of the loop costs it one write. It holds no memory while idle. */
public final class Outbox {
    private static final int CHUNK_BYTES = 32 * 1024;

    private final Channel channel;
    private final Consumer<Outbox> flushSoon;
    private @Nullable ByteBuf chunk;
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

    /** Returns the buffer that now ends with the message. */
    ByteBuf append(ByteBuffer header, ByteBuffer body) {
        if (chunk != null && chunk.writableBytes() < header.remaining() + body.remaining()) {
            handOver();
        }
        if (chunk == null) {
            chunk = channel.alloc().directBuffer(CHUNK_BYTES, CHUNK_BYTES);
        }
        ByteBuf last = chunk.writeBytes(header).writeBytes(body);
        askForFlush();
        return last;
    }

    private void askForFlush() {
        if (!flushDue) {
            flushDue = true;
            flushSoon.accept(this);
        }
    }
}
