package halyard.engine;

import halyard.orders.ByteReader;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.FeatureLevel;
import halyard.orders.MalformedDataException;
import halyard.orders.Setting;
import halyard.replication.sbe.PeerHelloDecoder;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.PingDecoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Opens the frames of the shard protocol that a replica is sent. */
public final class Request {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ByteReader in = new ByteReader();
    private DirectBuffer frame = new UnsafeBuffer();

    public static boolean isSubmits(DirectBuffer frame) {
        return is(frame, SubmitsDecoder.TEMPLATE_ID);
    }

    /** Whether it leaves the replica nothing to decide but its attempts. */
    static boolean isRoutine(DirectBuffer frame) {
        return isSubmits(frame) || is(frame, PingDecoder.TEMPLATE_ID);
    }

    private static boolean is(DirectBuffer frame, int templateId) {
        return frame.capacity() >= MessageHeaderDecoder.ENCODED_LENGTH
                && frame.getShort(MessageHeaderDecoder.templateIdEncodingOffset()) == templateId
                && frame.getShort(MessageHeaderDecoder.schemaIdEncodingOffset()) == MessageHeaderDecoder.SCHEMA_ID;
    }

    /** The frame must end where its buffer ends. Returns its template ID. */
    public int wrap(DirectBuffer next) {
        frame = next;
        return header.wrap(frame, 0).templateId();
    }

    public int schemaId() {
        return header.schemaId();
    }

    /** The highest {@link FeatureLevel} that its sender knows. */
    public int level() {
        return header.version();
    }

    /** Whether it is in a protocol of the venue's, from a release that doesn't know a level. */
    public boolean isOfReleaseBefore(int level) {
        return (schemaId() == MessageHeaderDecoder.SCHEMA_ID || schemaId() == PeerHelloDecoder.SCHEMA_ID)
                && level() < level;
    }

    /** For a message that this release doesn't have. A later one sends those only if they can be ignored. */
    public void requireOfLaterRelease() {
        if (level() <= FeatureLevel.CURRENT) {
            throw new MalformedDataException("unknown message " + header.templateId());
        }
    }

    public <T extends MessageDecoderFlyweight> T as(T decoder) {
        decoder.wrap(frame, MessageHeaderDecoder.ENCODED_LENGTH, header.blockLength(), header.version());
        return decoder;
    }

    /** The bytes of the message's only variable field. */
    public ByteReader rest() {
        int start = MessageHeaderDecoder.ENCODED_LENGTH + header.blockLength() + Integer.BYTES;
        return in.wrap(frame, start, frame.capacity() - start);
    }

    public List<Setting> settings() {
        return Setting.readAll(rest());
    }

    public List<Control> controls() {
        return EncodedLists.readAll(rest(), Integer.MAX_VALUE, Control::read);
    }

    /** Tells the caller why its link is closed, or rethrows a failure that is the replica's own. */
    public static void refuse(RuntimeException failure, Replies replies, Loop loop) {
        if (!(failure instanceof MalformedDataException
                || failure instanceof IndexOutOfBoundsException
                || failure instanceof IllegalArgumentException)) {
            throw failure;
        }
        loop.log("refuses a link: " + failure.getMessage());
        replies.refuseAndClose(String.valueOf(failure.getMessage()));
    }
}
