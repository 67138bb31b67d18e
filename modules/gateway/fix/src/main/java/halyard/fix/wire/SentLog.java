package halyard.fix.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;

/** A connection's latest messages, to answer a ResendRequest. */
public final class SentLog implements Sender.Log {
    /** Of each of two buffers, which take turns. */
    private static final int KEPT_BYTES = 64 << 10;
    /** MsgType, both CompIDs, MsgSeqNum and SendingTime. */
    private static final int HEADER_FIELDS = 5;

    private static final String NEVER_RESENT = "01245A";

    private final Sender sender;
    private final MessageReader reader;
    private final long firstNumber;
    private ByteBuf older = Unpooled.buffer(0, KEPT_BYTES);
    private ByteBuf newer = Unpooled.buffer(0, KEPT_BYTES);
    private long oldestNumber;
    private long firstNewer;
    /** Of this connection's first message that a gap fill can't stand for. */
    private long firstToResend = Long.MAX_VALUE;

    public SentLog(Sender sender, MessageReader reader) {
        this.sender = sender;
        this.reader = reader;
        firstNumber = sender.nextNumber();
        oldestNumber = firstNumber;
        firstNewer = firstNumber;
        sender.logTo(this);
    }

    /**
     * Returns false, sending nothing, if the message {@code first} is of this connection and is gone. An earlier
     * connection's are filled over, since a logon replays their reports.
     */
    public boolean resend(long first, long last) {
        if (first >= firstNumber && first < oldestNumber) {
            return false;
        }
        long nextNumber = sender.nextNumber();
        sender.logTo(null);
        sender.setNextNumber(first);
        if (first < firstNumber && firstToResend < oldestNumber) {
            // Only the gap before the Logon was missed. A client that has not kept what came behind it asks again.
            fillGapUpTo(Math.max(Math.min(last + 1, firstToResend), firstNumber));
        } else {
            sendKept(first, last);
        }
        sender.setNextNumber(nextNumber);
        sender.logTo(this);
        return true;
    }

    private void sendKept(long first, long last) {
        ByteBuf kept = Unpooled.copiedBuffer(older, newer);
        for (long number = oldestNumber; number <= last; number++) {
            Message message = Objects.requireNonNull(reader.next(kept));
            if (number >= first && NEVER_RESENT.indexOf(MsgType.of(message)) < 0) {
                fillGapUpTo(number);
                sendAgain(message);
            }
        }
        fillGapUpTo(Math.max(last + 1, firstNumber));
    }

    @Override
    public void append(char type, byte[] bytes, int offset, int length) {
        if (firstToResend == Long.MAX_VALUE && NEVER_RESENT.indexOf(type) < 0) {
            firstToResend = sender.nextNumber();
        }
        if (newer.maxWritableBytes() < length) {
            ByteBuf dropped = older;
            older = newer;
            newer = dropped.clear();
            oldestNumber = firstNewer;
            firstNewer = sender.nextNumber();
        }
        newer.writeBytes(bytes, offset, length);
    }

    private void fillGapUpTo(long number) {
        if (sender.nextNumber() < number) {
            sender.begin(MsgType.SEQUENCE_RESET)
                    .putFlag(Tag.POSS_DUP_FLAG, true)
                    .putTime(Tag.ORIG_SENDING_TIME, sender.begunMicros())
                    .putFlag(Tag.GAP_FILL_FLAG, true)
                    .put(Tag.NEW_SEQ_NO, number);
            sender.send();
            sender.setNextNumber(number);
        }
    }

    private void sendAgain(Message message) {
        Draft again = sender.begin(MsgType.of(message))
                .putFlag(Tag.POSS_DUP_FLAG, true)
                .put(Tag.ORIG_SENDING_TIME, Fields.required(message, Tag.SENDING_TIME));
        for (int i = HEADER_FIELDS; i < message.fieldCount(); i++) {
            again.put(message.tagAt(i), message.valueAt(i));
        }
        sender.send();
    }
}
