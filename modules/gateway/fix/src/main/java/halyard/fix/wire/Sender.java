package halyard.fix.wire;

import halyard.runtime.Loop;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Gives a connection's messages their headers and numbers. */
public final class Sender {
    /** Gets the bytes of each message that is sent. */
    interface Log {
        void append(char type, ByteBuf bytes, int offset, int length);
    }

    public final Outbox outbox;

    private final Loop loop;
    private final Draft draft;

    private final String senderCompId;
    private final String targetCompId;
    private long nextNumber;
    private @Nullable Log log;
    private char begunType;
    private boolean retired;

    public Sender(Loop loop, Draft draft, Outbox outbox, String senderCompId, String targetCompId, long firstNumber) {
        this.loop = loop;
        this.draft = draft;
        this.outbox = outbox;
        this.senderCompId = senderCompId;
        this.targetCompId = targetCompId;
        nextNumber = firstNumber;
    }

    /** Starts the next message. Nothing else may be begun on this thread until {@link #send}. */
    public Draft begin(char type) {
        begunType = type;
        draft.message.reset();
        return draft.putType(Tag.MSG_TYPE, type)
                .put(Tag.SENDER_COMP_ID, senderCompId)
                .put(Tag.TARGET_COMP_ID, targetCompId)
                .put(Tag.MSG_SEQ_NUM, nextNumber)
                .putTime(Tag.SENDING_TIME, loop.wallMicros());
    }

    /** The connection has new numbers, so what the old session still has to say is dropped. */
    public void retire() {
        retired = true;
    }

    public void send() {
        if (retired) {
            return;
        }
        Framer framed = draft.framer.frame(draft.message);
        int length = framed.header.remaining() + framed.body.remaining();
        ByteBuf chunk = outbox.append(framed.header, framed.body);
        if (log != null) {
            log.append(begunType, chunk, chunk.writerIndex() - length, length);
        }
        nextNumber++;
    }

    public long nextNumber() {
        return nextNumber;
    }

    public void setNextNumber(long number) {
        nextNumber = number;
    }

    /** The SendingTime of the message that has been begun. */
    CharSequence now() {
        return Fields.required(draft.message, Tag.SENDING_TIME);
    }

    void logTo(@Nullable Log newLog) {
        log = newLog;
    }
}
