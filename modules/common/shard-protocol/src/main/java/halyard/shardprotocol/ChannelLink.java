package halyard.shardprotocol;

import halyard.runtime.Link;
import halyard.runtime.Role;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.OnChannelEncoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One worker's channel in its gateway's link: each frame goes inside an OnChannel. Closing it closes the whole link. */
public final class ChannelLink implements Link {
    public static final int PREFIX_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + OnChannelEncoder.BLOCK_LENGTH;

    private final Link link;
    private final UnsafeBuffer prefix = new UnsafeBuffer(new byte[PREFIX_LENGTH]);
    private final UnsafeBuffer claimed = new UnsafeBuffer();

    public ChannelLink(Link link, int channel) {
        this.link = link;
        new OnChannelEncoder()
                .wrapAndApplyHeader(prefix, 0, new MessageHeaderEncoder())
                .channel(channel);
    }

    /** Points {@code inner} at the frame inside an OnChannel, and returns its channel. */
    public static int unwrap(DirectBuffer frame, int length, DirectBuffer inner) {
        inner.wrap(frame, PREFIX_LENGTH, length - PREFIX_LENGTH);
        return frame.getInt(MessageHeaderEncoder.ENCODED_LENGTH, ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public boolean isFrom(Role role) {
        return link.isFrom(role);
    }

    @Override
    public String memberName() {
        return link.memberName();
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        MutableDirectBuffer frame = link.claim(PREFIX_LENGTH + maxLength);
        frame.putBytes(0, prefix, 0, PREFIX_LENGTH);
        claimed.wrap(frame, PREFIX_LENGTH, maxLength);
        return claimed;
    }

    @Override
    public void commit(int length) {
        link.commit(PREFIX_LENGTH + length);
    }

    @Override
    public void flush() {
        link.flush();
    }

    @Override
    public int backlog() {
        return link.backlog();
    }

    @Override
    public void close() {
        link.close();
    }
}
