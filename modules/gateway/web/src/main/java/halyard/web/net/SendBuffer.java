package halyard.web.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import org.jspecify.annotations.Nullable;

/** What has been written to one socket, until the operating system takes it. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
final class SendBuffer {
    private static final int LOW_MARK = 512 << 10;
    private static final int HIGH_MARK = 1 << 20;
    private static final int FLUSH_BYTES = 64 << 10;
    private static final int FIRST_GATHERING_BYTES = 2048;

    private final SocketChannel channel;
    /** Bytes that have yet to enter the pipeline. */
    private @Nullable ByteBuf gathered;

    private int unflushed;

    SendBuffer(SocketChannel channel) {
        this.channel = channel;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(LOW_MARK, HIGH_MARK));
    }

    void write(Object message, int length) {
        passGathered();
        channel.write(message, channel.voidPromise());
        unflushed += length;
    }

    void append(byte[] head, int headLength, byte[] body) {
        if (gathered == null) {
            gathered = channel.alloc().ioBuffer(Math.max(headLength + body.length, FIRST_GATHERING_BYTES));
        }
        gathered.writeBytes(head, 0, headLength).writeBytes(body);
        unflushed += headLength + body.length;
    }

    /** Whether it has too much to wait for the end of the turn. */
    boolean needsFlush() {
        return unflushed > FLUSH_BYTES;
    }

    /** Returns whether the backlog shrank. */
    boolean flush() {
        passGathered();
        int before = backlog();
        unflushed = 0;
        channel.flush();
        return backlog() < before;
    }

    int backlog() {
        if (!channel.isActive()) {
            return 0;
        }
        return (int)
                (channel.isWritable()
                        ? HIGH_MARK + 1 - channel.bytesBeforeUnwritable()
                        : LOW_MARK - 1 + channel.bytesBeforeWritable());
    }

    void passGathered() {
        if (gathered != null) {
            ByteBuf bytes = gathered;
            gathered = null;
            channel.write(bytes, channel.voidPromise());
        }
    }
}
