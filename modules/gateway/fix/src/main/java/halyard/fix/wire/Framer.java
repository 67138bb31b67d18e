package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.GatheringByteChannel;

/** Has Philadelphia encode messages, with their lengths and checksums. One serves a thread, so its buffers stay in the cache. */
final class Framer implements GatheringByteChannel {
    /** Only the ack of a mass quote comes near it. */
    private static final int MAX_LENGTH = 30 << 10;

    // The last message's bytes.
    ByteBuffer header = ByteBuffer.allocate(0);
    ByteBuffer body = header;

    private final FIXConnection engine;

    Framer() {
        FIXConfig config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setTxBufferCapacity(MAX_LENGTH)
                .setRxBufferCapacity(0) // It reads nothing: see MessageReader.
                .setMaxFieldCount(0)
                .build();
        engine = new FIXConnection(Channels.newChannel(InputStream.nullInputStream()), this, config, message -> {}, 0);
    }

    Framer frame(FIXMessage message) {
        try {
            engine.send(message);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The engine writes a message as its header and its body. */
    @Override
    public long write(ByteBuffer[] parts, int offset, int count) {
        header = parts[offset];
        body = parts[offset + 1];
        return (long) header.remaining() + body.remaining();
    }

    @Override
    public long write(ByteBuffer[] parts) {
        return write(parts, 0, parts.length);
    }

    @Override
    public int write(ByteBuffer bytes) {
        return (int) write(new ByteBuffer[] {bytes, ByteBuffer.allocate(0)});
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void close() {}
}
