package halyard.web.net;

import halyard.runtime.PlainSocket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import org.jspecify.annotations.Nullable;

/** What has been written to one socket, until the operating system takes it. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
final class SendBuffer {
    private static final int LOW_MARK = 512 << 10;
    private static final int HIGH_MARK = 1 << 20;
    private static final int FLUSH_BYTES = 64 << 10;
    private static final int FIRST_GATHERING_BYTES = 1024;

    private final SocketChannel channel;
    /** Bytes that have yet to enter the pipeline. */
    private @Nullable ByteBuf gathered;

    private @Nullable Socket plainSocket;
    private int unflushed;

    SendBuffer(SocketChannel channel) {
        this.channel = channel;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(LOW_MARK, HIGH_MARK));
    }

    /** Call it once no encoder in the pipeline changes what is appended. */
    void allowDirectWrites() {
        plainSocket = PlainSocket.of(channel);
    }

    void write(Object message, int length) {
        passGathered();
        channel.write(message, channel.voidPromise());
        unflushed += length;
    }

    void append(byte[] head, int headLength, byte[] body, int bodyLength) {
        if (gathered == null) {
            gathered = channel.alloc().ioBuffer(Math.max(headLength + bodyLength, FIRST_GATHERING_BYTES));
        }
        gathered.writeBytes(head, 0, headLength).writeBytes(body, 0, bodyLength);
        unflushed += headLength + bodyLength;
    }

    /** Whether it has too much to wait for the end of the turn. */
    boolean needsFlush() {
        return unflushed > FLUSH_BYTES;
    }

    /** Returns whether the backlog shrank. */
    boolean flush() {
        if (gathered != null && backlog() == 0 && PlainSocket.sendsWhole(plainSocket, gathered)) {
            gathered.release();
            gathered = null;
            unflushed = 0;
            return true;
        }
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
