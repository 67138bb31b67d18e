package halyard.fix.wire;

import halyard.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Gives a connection's messages their headers and numbers. */
public final class Sender {
    /** Gets the bytes of each message that is sent. */
    interface Log {
        void append(char type, byte[] bytes, int offset, int length);
    }

    public final Outbox outbox;

    private final Loop loop;
    private final Draft draft;

    private final byte[] compIds;
    private long nextNumber;
    private @Nullable Log log;
    private char begunType;
    private long begunMicros;
    private boolean retired;

    public Sender(Loop loop, Draft draft, Outbox outbox, String senderCompId, String targetCompId, long firstNumber) {
        this.loop = loop;
        this.draft = draft;
        this.outbox = outbox;
        compIds = draft.begin()
                .put(Tag.SENDER_COMP_ID, senderCompId)
                .put(Tag.TARGET_COMP_ID, targetCompId)
                .fields();
        nextNumber = firstNumber;
    }

    /** Starts the next message. Nothing else may be begun on this thread until {@link #send}. */
    public Draft begin(char type) {
        begunType = type;
        begunMicros = loop.wallMicros();
        return draft.begin()
                .putType(Tag.MSG_TYPE, type)
                .putFields(compIds)
                .put(Tag.MSG_SEQ_NUM, nextNumber)
                .putTime(Tag.SENDING_TIME, begunMicros);
    }

    /** The connection has new numbers, so what the old session still has to say is dropped. */
    public void retire() {
        retired = true;
    }

    public void send() {
        if (retired) {
            return;
        }
        int start = draft.finish();
        outbox.append(draft.bytes, start, draft.end() - start);
        if (log != null) {
            log.append(begunType, draft.bytes, start, draft.end() - start);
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
    long begunMicros() {
        return begunMicros;
    }

    void logTo(@Nullable Log newLog) {
        log = newLog;
    }
}
