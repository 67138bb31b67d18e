package halyard.fix.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;

/**
 * Passes over the rest of a message whose CheckSum has not vouched for its BodyLength. It stops early at a trailer that another message
 * follows, since the length was then too great. It keeps no bytes, and looks for nothing inside a data field.
 */
public final class FieldWalk {
    static final ByteBuf START = Unpooled.wrappedBuffer("8=FIX.4.4\u00019=".getBytes(StandardCharsets.US_ASCII));

    private static final int CHECKSUM_TAG = 10;
    /** No tag or length is as great. */
    private static final int NO_NUMBER = Integer.MAX_VALUE;

    /** By its BodyLength. */
    private int remaining;

    private boolean isInValue;
    private int tag;
    private int value;
    private int previousTag;
    private int previousValue;
    private int dataBytes;
    private boolean hasMetNextMessage;

    /** It starts at a field, with so many bytes to come. */
    FieldWalk(int length) {
        remaining = length;
    }

    /** Whether the next so many bytes are those that a message starts with. */
    static boolean startsAt(ByteBuf input, int length) {
        return ByteBufUtil.equals(START, 0, input, input.readerIndex(), length);
    }

    /** Skips as much of the message as is there. Returns whether it has ended. */
    public boolean passOver(ByteBuf input) {
        while (remaining > 0 && input.isReadable()) {
            if (previousTag == CHECKSUM_TAG && !isInValue && tag == 0) {
                int length = Math.min(START.capacity(), input.readableBytes());
                if (startsAt(input, length)) {
                    hasMetNextMessage = length == START.capacity();
                    return hasMetNextMessage;
                }
            }
            take(input.readByte());
            remaining--;
        }
        return remaining == 0;
    }

    boolean hasMetNextMessage() {
        return hasMetNextMessage;
    }

    private void take(byte next) {
        if (dataBytes > 0) {
            dataBytes--;
        } else if (next == FieldParser.SOH) {
            previousTag = tag;
            previousValue = value;
            isInValue = false;
            tag = 0;
            value = 0;
        } else if (isInValue) {
            value = withDigit(value, next);
        } else if (next == '=') {
            isInValue = true;
            boolean isData = previousTag != 0 && previousTag == FieldParser.lengthTagOf(tag);
            dataBytes = isData && previousValue < remaining ? previousValue : 0;
        } else {
            tag = withDigit(tag, next);
        }
    }

    private static int withDigit(int number, byte next) {
        return next < '0' || next > '9' ? NO_NUMBER : (int) Math.min(NO_NUMBER, 10L * number + next - '0');
    }
}
