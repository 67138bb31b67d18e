package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes past Netty's pipeline and queue, which cost a crowd's thread a dozen cache misses for each write. */
public final class PlainSocket {
    private PlainSocket() {}

    /** Of a channel that is active. Null if it has TLS, or is no native socket. */
    public static @Nullable Socket of(Channel channel) {
        boolean isPlain = channel.pipeline().get(SslHandler.class) == null;
        return isPlain && channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket ? socket : null;
    }

    /** Call it only while Netty has nothing to send. What it leaves readable must then go through Netty. */
    public static boolean sendsWhole(@Nullable Socket socket, ByteBuf bytes) {
        // A closed socket's number may be another's by now.
        if (socket == null || !socket.isOpen() || !bytes.hasMemoryAddress()) {
            return false;
        }
        try {
            bytes.skipBytes(socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
        } catch (IOException broken) {
            return false; // Netty's own write then fails, and tells the pipeline.
        }
        return !bytes.isReadable();
    }
}
