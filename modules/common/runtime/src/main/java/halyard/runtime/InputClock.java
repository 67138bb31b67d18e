package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * Bounds how long input has lain in an accepted socket, by when the socket was last found empty. A loop that is frozen,
 * busy, or has paused its reading doesn't find that. It is the first handler of the pipeline, and of the listener's.
 */
public final class InputClock extends ChannelDuplexHandler {
    /** After more than this, the sender may be holding input back for want of a window, however empty the socket is. */
    static final int LITTLE_BYTES = 16 << 10;
    /** What a listener counts for each connection, so that a turn that accepts all it may is not little. */
    private static final int CONNECTION_BYTES = LITTLE_BYTES / Sockets.ACCEPTS_A_TURN;

    private final ChannelLoop loop;
    private long emptyNs;
    private long askedInPoll;
    private long readInPoll = -1;
    private long bytesThisPoll;

    InputClock(ChannelLoop loop, long emptyNs) {
        this.loop = loop;
        this.emptyNs = emptyNs;
        askedInPoll = loop.polls();
    }

    /** Of a channel that {@link Sockets} has accepted. */
    public static InputClock of(Channel accepted) {
        return accepted.pipeline().get(InputClock.class);
    }

    /** What is being read now came no earlier than this, on the loop's clock. */
    public long sinceNs() {
        return emptyNs;
    }

    /** Whether this turn read so much that more may be waiting. */
    boolean readMuch() {
        return readInPoll == loop.polls() && bytesThisPoll >= LITTLE_BYTES;
    }

    /** Netty asks after each turn's reading, and when a pause ends. */
    @Override
    public void read(ChannelHandlerContext context) {
        askedInPoll = loop.polls();
        if (readInPoll != askedInPoll) {
            loop.wake(); // A poll that sleeps until input comes wouldn't show that there was none.
        }
        context.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        loop.noteTime();
        if (readInPoll != loop.polls()) {
            readInPoll = loop.polls();
            bytesThisPoll = 0;
            boolean lastPollFoundNothing = isReading(context) && readInPoll - askedInPoll > 1;
            emptyNs = lastPollFoundNothing ? loop.previousPollNs() : emptyNs;
        }
        bytesThisPoll += input instanceof ByteBuf bytes ? bytes.readableBytes() : CONNECTION_BYTES;
        context.fireChannelRead(input);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isReading(context) && readInPoll == loop.polls() && bytesThisPoll < LITTLE_BYTES) {
            emptyNs = loop.pollNs();
        }
        context.fireChannelReadComplete();
    }

    private static boolean isReading(ChannelHandlerContext context) {
        return context.channel().config().isAutoRead();
    }
}
