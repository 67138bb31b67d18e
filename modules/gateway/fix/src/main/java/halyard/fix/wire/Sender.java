package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXVersion;
import halyard.runtime.Loop;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.GatheringByteChannel;
import org.jspecify.annotations.Nullable;

/** Gives a connection's messages their headers, numbers and checksums. */
public final class Sender {
    private final Loop loop;
    private final Draft draft;
    private final Outbox outbox;
    private final FIXConnection engine;
    private @Nullable SentLog log;
    private char begunType;
    private boolean retired;

    public Sender(Loop loop, Draft draft, Outbox outbox, String senderCompId, String targetCompId, long firstNumber) {
        this.loop = loop;
        this.draft = draft;
        this.outbox = outbox;
        FIXConfig config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setSenderCompID(senderCompId)
                .setTargetCompID(targetCompId)
                .setOutMsgSeqNum(firstNumber)
                .setTxBufferCapacity(Draft.MAX_LENGTH)
                .setRxBufferCapacity(0) // It reads nothing: see MessageReader.
                .setMaxFieldCount(0)
                .build();
        engine = new FIXConnection(
                Channels.newChannel(InputStream.nullInputStream()), new ToOutbox(), config, message -> {}, 0);
    }

    /** Starts the next message. Nothing else may be begun on this thread until {@link #send}. */
    public Draft begin(char type) {
        long nowMillis = loop.wallMicros() / 1000;
        if (nowMillis != engine.getCurrentTimeMillis()) {
            engine.setCurrentTimeMillis(nowMillis);
        }
        begunType = type;
        engine.prepare(draft.message, type);
        return draft;
    }

    /** The connection has new numbers, so what the old session still has to say is dropped. */
    public void retire() {
        retired = true;
    }

    public void send() {
        if (retired) {
            return;
        }
        try {
            engine.send(draft.message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long nextNumber() {
        return engine.getOutMsgSeqNum();
    }

    public void setNextNumber(long number) {
        engine.setOutMsgSeqNum(number);
    }

    CharSequence now() {
        return engine.getCurrentTimestamp();
    }

    void logTo(@Nullable SentLog newLog) {
        log = newLog;
    }

    private final class ToOutbox implements GatheringByteChannel {
        /** The engine writes a message as its header and its body. */
        @Override
        public long write(ByteBuffer[] parts, int offset, int count) {
            int length = parts[offset].remaining() + parts[offset + 1].remaining();
            ByteBuf chunk = outbox.append(parts[offset], parts[offset + 1]);
            if (log != null) {
                log.append(begunType, chunk, chunk.writerIndex() - length, length);
            }
            return length;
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
}
