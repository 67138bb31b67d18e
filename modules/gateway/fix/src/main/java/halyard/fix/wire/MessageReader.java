package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageOverflowException;
import com.paritytrading.philadelphia.FIXMessageParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Finds FIX 4.4 messages in a stream of bytes, for any number of connections on one thread. The parser is given one
 * whole message at a time, because it trusts BodyLength: a negative one would send it backwards for ever.
 */
public final class MessageReader {
    public static final int MAX_BODY_LENGTH = 4096;

    static final int MAX_FIELDS = 128;
    static final int MAX_VALUE_LENGTH = 511;

    private static final ByteBuf START =
            Unpooled.wrappedBuffer("8=FIX.4.4\u00019=".getBytes(StandardCharsets.US_ASCII));
    private static final int MAX_LENGTH_DIGITS = 9;
    private static final int TRAILER_LENGTH = 7;
    private static final int SOH = 1;

    private final ByteBuffer frame =
            ByteBuffer.allocate(START.capacity() + MAX_LENGTH_DIGITS + 1 + MAX_BODY_LENGTH + TRAILER_LENGTH);
    private final FIXMessageParser parser = new FIXMessageParser(
            FIXConfig.newBuilder()
                    .setMaxFieldCount(MAX_FIELDS)
                    .setFieldCapacity(MAX_VALUE_LENGTH + 1)
                    .build(),
            message -> parsed = message);
    private @Nullable FIXMessage parsed;
    private int garbledBytes;

    /**
     * The next sound message, which starts with its MsgType and is valid until the next call, or null if more bytes must
     * come first. It passes over garbled bytes, and throws for a message that is over a limit.
     */
    public @Nullable FIXMessage next(ByteBuf input) throws IOException {
        garbledBytes = 0;
        while (input.readableBytes() >= START.capacity()) {
            int length = frameLength(input);
            if (length > input.readableBytes()) {
                return null;
            }
            if (length > 0 && parse(input, length)) {
                input.skipBytes(length);
                return parsed;
            }
            // The length may be what is garbled, so the next message may start inside this one.
            int start = ByteBufUtil.indexOf(START, input.skipBytes(1));
            int skipped = start < 0 ? input.readableBytes() - (START.capacity() - 1) : start - input.readerIndex();
            input.skipBytes(skipped);
            garbledBytes += Math.max(length, 1 + skipped);
        }
        return null;
    }

    /** That the last call of {@link #next} passed over. */
    public int garbledBytes() {
        return garbledBytes;
    }

    /** 0 if no message starts here, and more than is readable if its length is not all here. */
    private static int frameLength(ByteBuf input) throws IOException {
        int start = input.readerIndex();
        if (!ByteBufUtil.equals(START, 0, input, start, START.capacity())) {
            return 0;
        }
        int bodyLength = 0;
        for (int digits = 0, at = start + START.capacity(); at < input.writerIndex(); digits++, at++) {
            byte next = input.getByte(at);
            if (next == SOH && bodyLength > MAX_BODY_LENGTH) {
                throw new IOException("a message of " + bodyLength + " bytes is over the limit of " + MAX_BODY_LENGTH);
            }
            if (next == SOH) {
                return at + 1 - start + bodyLength + TRAILER_LENGTH;
            }
            if (next < '0' || next > '9' || digits == MAX_LENGTH_DIGITS) {
                return 0;
            }
            bodyLength = 10 * bodyLength + next - '0';
        }
        return Integer.MAX_VALUE;
    }

    private boolean parse(ByteBuf input, int length) throws IOException {
        int trailer = input.readerIndex() + length - TRAILER_LENGTH;
        // With no other delimiter in the trailer, the parser can't go on to a length that we haven't checked.
        if (input.indexOf(trailer, trailer + TRAILER_LENGTH, (byte) SOH) != trailer + TRAILER_LENGTH - 1) {
            return false;
        }
        input.getBytes(input.readerIndex(), frame.array(), 0, length);
        try {
            return parser.parse(frame.clear().limit(length))
                    && parsed != null
                    && parsed.getFieldCount() > 0
                    && parsed.tagAt(0) == Tag.MSG_TYPE;
        } catch (FIXMessageOverflowException e) {
            throw new IOException("a message has over " + MAX_FIELDS + " fields", e);
        } catch (IOException e) {
            throw new IOException("a field is over " + MAX_VALUE_LENGTH + " bytes long", e);
        }
    }
}
