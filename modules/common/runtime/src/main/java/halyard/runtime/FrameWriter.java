package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import java.util.ArrayDeque;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Packs a link's outgoing frames into pooled buffers. It holds no memory while nothing is queued. */
final class FrameWriter {
    /** The largest size that Netty's pool serves from the thread's own cache, without a lock. */
    static final int BUFFER_SIZE = 32 * 1024;

    /** A turn may write an ack to each of hundreds of links, and the cache has few large buffers. */
    private static final int SMALL_BUFFER_SIZE = 1280;

    /** What Netty adds to its count of pending bytes for each buffer. */
    private static final int NETTY_BYTES_PER_BUFFER = 96;

    private static final int NO_CLAIM = -1;

    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int claimedLength = NO_CLAIM;
    private long queuedBytes;
    private boolean wroteLittle;
    private @Nullable Socket plainSocket;

    /** Netty has nothing to send. Asking it would cost a crowd's worker two cache misses for each frame. */
    private boolean wroteDirectly;

    /** Without TLS, the bytes then pass Netty's pipeline and queue only when the socket is full. */
    void allowDirectWrites(Channel channel) {
        plainSocket = PlainSocket.of(channel);
    }

    /** Whether the operating system has taken all that was written. */
    boolean isDrained(Channel channel) {
        return wroteDirectly || channel.isWritable();
    }

    MutableDirectBuffer claim(int maxLength) {
        if (maxLength < 0) {
            throw new IllegalArgumentException("cannot claim " + maxLength + " bytes");
        }
        int needed = Math.addExact(FrameReader.HEADER_LENGTH, maxLength);
        ByteBuf last = buffers.peekLast();
        if (last == null || last.writableBytes() < needed) {
            // Twice the claim, so that large claims with small commits still leave each buffer half full.
            int capacity = Math.max(
                    wroteLittle && last == null ? SMALL_BUFFER_SIZE : BUFFER_SIZE, Math.multiplyExact(2, needed));
            last = Sockets.allocator().directBuffer(capacity, capacity);
            buffers.addLast(last);
        }
        PooledMemory.wrap(view, last, last.writerIndex() + FrameReader.HEADER_LENGTH, maxLength);
        claimedLength = maxLength;
        return view;
    }

    void commit(int length) {
        if (length < 0 || length > claimedLength) {
            throw new IllegalStateException("cannot commit " + length + " bytes: "
                    + (claimedLength == NO_CLAIM ? "nothing is" : claimedLength + " are") + " claimed");
        }
        claimedLength = NO_CLAIM;
        ByteBuf last = buffers.getLast();
        last.writeIntLE(length).writerIndex(last.writerIndex() + length);
        queuedBytes += FrameReader.HEADER_LENGTH + length;
    }

    /** Sends all that is queued in one gathering write. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure reaches the pipeline.
    void writeTo(Channel channel) {
        if (queuedBytes == 0) {
            return;
        }
        wroteLittle = queuedBytes <= SMALL_BUFFER_SIZE / 2;
        claimedLength = NO_CLAIM;
        queuedBytes = 0;
        wroteDirectly =
                buffers.size() == 1 && isDrained(channel) && PlainSocket.sendsWhole(plainSocket, buffers.getFirst());
        if (wroteDirectly) {
            buffers.remove().release();
            return;
        }
        for (ByteBuf next = buffers.poll(); next != null; next = buffers.poll()) {
            channel.write(next, channel.voidPromise());
        }
        channel.flush();
    }

    int backlog(Channel channel) {
        long bytes = queuedBytes;
        ChannelOutboundBuffer stalled =
                isDrained(channel) ? null : channel.unsafe().outboundBuffer();
        if (stalled != null) {
            bytes += stalled.totalPendingWriteBytes()
                    - stalled.currentProgress()
                    - (long) NETTY_BYTES_PER_BUFFER * stalled.size();
        }
        return (int) Math.min(bytes, Integer.MAX_VALUE);
    }

    void release() {
        claimedLength = NO_CLAIM;
        queuedBytes = 0;
        for (ByteBuf next = buffers.poll(); next != null; next = buffers.poll()) {
            next.release();
        }
    }
}
