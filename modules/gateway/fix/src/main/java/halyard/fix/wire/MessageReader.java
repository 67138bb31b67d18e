package halyard.fix.wire;

import static halyard.fix.wire.FieldWalk.START;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Finds FIX 4.4 messages in a stream of bytes, for any number of connections on one thread. */
public final class MessageReader {
    public static final int MAX_BODY_LENGTH = 4096;

    // A MassQuote or QuoteCancel may have more.
    static final int MAX_QUOTE_BODY_LENGTH = 30_000;

    private static final Pattern OTHER_START = Pattern.compile("8=FIXT?\\.(?!4\\.4)\\d\\.\\d\\x01");
    private static final int MAX_LENGTH_DIGITS = 9;
    private static final int TRAILER_LENGTH = 7;
    private static final byte SOH = FieldParser.SOH;

    private final byte[] frame =
            new byte[START.capacity() + MAX_LENGTH_DIGITS + 1 + MAX_QUOTE_BODY_LENGTH + TRAILER_LENGTH + Long.BYTES];
    private final UnsafeBuffer frameView = new UnsafeBuffer(frame);
    private final FieldParser parser = new FieldParser(frameView);
    private @Nullable Malformed flaw;
    private int garbledBytes;
    private int excessBytes;
    private int bodyLimit;
    /** Of the whole message, by its BodyLength. */
    private int claimedLength;

    private @Nullable FieldWalk rest;
    private boolean otherVersion;

    /**
     * The next sound message, which starts with its MsgType and is valid until the next call, or null if more bytes must
     * come first. It passes over garbled bytes, and takes only the start of a message that is too long.
     */
    public @Nullable Message next(ByteBuf input) {
        garbledBytes = 0;
        otherVersion = false;
        while (input.readableBytes() >= START.capacity()) {
            int length = frameLength(input);
            int taken = length;
            rest = null;
            if (length > input.readableBytes() || (length > 0 && excessBytes > 0)) {
                rest = new FieldWalk(claimedLength);
                ByteBuf walked = input.slice(input.readerIndex(), Math.min(length, input.readableBytes()));
                rest.passOver(walked);
                if (rest.hasMetNextMessage()) {
                    garbledBytes += walked.readerIndex();
                    input.skipBytes(walked.readerIndex());
                    continue;
                }
                if (length > input.readableBytes()) {
                    return null;
                }
                taken = walked.readerIndex();
            }
            if (length > 0 && parse(input, length)) {
                input.skipBytes(taken);
                return parser.message;
            }
            otherVersion |= startsAnotherVersion(input);
            // The length may be what is garbled, so the next message may start inside this one.
            int start = ByteBufUtil.indexOf(START, input.skipBytes(1));
            int skipped = start < 0 ? input.readableBytes() - (START.capacity() - 1) : start - input.readerIndex();
            input.skipBytes(skipped);
            garbledBytes += Math.max(length, 1 + skipped);
        }
        return null;
    }

    /**
     * Why only some fields of the last message could be read, or null. It is what the sender meant, so asking for it
     * again would never end.
     */
    public @Nullable Malformed flaw() {
        return flaw;
    }

    /** Like {@link #next}, for a {@link Message#frame}. */
    public Message readAgain(byte[] kept) {
        return Objects.requireNonNull(next(Unpooled.wrappedBuffer(kept)));
    }

    /** That the last call of {@link #next} passed over. */
    public int garbledBytes() {
        return garbledBytes;
    }

    /** Whether those held the start of a message in another version of FIX. */
    public boolean sawAnotherVersion() {
        return otherVersion;
    }

    /** The rest of the message that {@link #next} has just returned, if that was too long. The caller must pass over it as it comes. */
    public @Nullable FieldWalk rest() {
        return rest;
    }

    private static boolean startsAnotherVersion(ByteBuf input) {
        return OTHER_START
                .matcher(input.toString(input.readerIndex(), START.capacity(), StandardCharsets.US_ASCII))
                .lookingAt();
    }

    /** Of the part to read: 0 if no message starts here, and more than is readable if its length is not all here. */
    private int frameLength(ByteBuf input) {
        int start = input.readerIndex();
        if (!FieldWalk.startsAt(input, START.capacity())) {
            return 0;
        }
        claimedLength = 0;
        int bodyLength = 0;
        for (int digits = 0, at = start + START.capacity(); at < input.writerIndex(); digits++, at++) {
            byte next = input.getByte(at);
            if (next == SOH) {
                int type = at + "|35=".length();
                if (bodyLength > MAX_BODY_LENGTH && type >= input.writerIndex()) {
                    break;
                }
                bodyLimit = bodyLength > MAX_BODY_LENGTH && MsgType.mayBeLong((char) input.getByte(type))
                        ? MAX_QUOTE_BODY_LENGTH
                        : MAX_BODY_LENGTH;
                excessBytes = Math.max(0, bodyLength - bodyLimit);
                claimedLength = at + 1 - start + bodyLength + TRAILER_LENGTH;
                return claimedLength - excessBytes;
            }
            if (next < '0' || next > '9' || digits == MAX_LENGTH_DIGITS) {
                return 0;
            }
            bodyLength = 10 * bodyLength + next - '0';
        }
        return Integer.MAX_VALUE;
    }

    private boolean parse(ByteBuf input, int length) {
        input.getBytes(input.readerIndex(), frame, 0, length);
        parser.message.frameLength = length;
        int trailer = length - TRAILER_LENGTH;
        if (excessBytes == 0 && (frame[trailer - 1] != SOH || !isRightTrailer(trailer))) {
            return false;
        }
        int body = START.capacity();
        while (frame[body++] != SOH) {}
        int end = trailer;
        while (frame[end - 1] != SOH) {
            end--;
        }
        flaw = parser.parse(body, end);
        if (excessBytes > 0) {
            int bodyLength = bodyLimit + excessBytes;
            flaw = new Malformed(
                    Malformed.WRONG_VALUE, "a body of " + bodyLength + " bytes is over the limit of " + bodyLimit);
        }
        return parser.message.fieldCount() > 0 && parser.message.tagAt(0) == Tag.MSG_TYPE;
    }

    private boolean isRightTrailer(int at) {
        int sum = Checksum.of(frameView, 0, at);
        return frame[at] == '1'
                && frame[at + 1] == '0'
                && frame[at + 2] == '='
                && frame[at + 3] == '0' + sum / 100
                && frame[at + 4] == '0' + sum / 10 % 10
                && frame[at + 5] == '0' + sum % 10
                && frame[at + 6] == SOH;
    }
}
