package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link Link} on a Netty channel. It is the last handler of the pipeline, so TLS can go in front of it. */
final class NettyLink extends ChannelInboundHandlerAdapter implements Link, FrameReader.Sink {
    private static final int USUAL_READ_PER_TURN = 96 * 1024;
    /** What a gateway hasn't read costs it nothing, and what it has read stays in its cache only if that is little. */
    private static final int CLIENT_READ_PER_TURN = InputClock.LITTLE_BYTES;

    /** A link that is made for large frames carries a stream, which must keep up however long the turns are. */
    private static final int TURNS_FOR_LARGEST_FRAME = 16;

    /** With this mark, "writable" means that the operating system has taken everything. */
    private static final WriteBufferWaterMark UNTIL_DRAINED = new WriteBufferWaterMark(1, 1);

    private enum State {
        CONNECTING,
        OPEN,
        ENDED
    }

    private final NettyLoop loop;
    private final Links links;
    private final FrameReader reader;
    private int maxReadPerTurn;
    private final FrameWriter writer = new FrameWriter();
    private State state = State.CONNECTING;
    private @Nullable SocketChannel channel;
    private @Nullable LinkHandler handler;
    private @Nullable InputClock inputClock;
    private @Nullable ReadGate gate;
    private @Nullable DetachedChannel detached;
    private Set<Role> roles = Set.of();
    private String memberName = "";
    private long lastByteNs;
    private boolean awaitsFlush;
    private boolean backlogWasSeen;

    NettyLink(NettyLoop loop, Links links, int maxFrameLength) {
        this.loop = loop;
        this.links = links;
        this.reader = new FrameReader(maxFrameLength, this);
        maxReadPerTurn = Math.max(USUAL_READ_PER_TURN, maxFrameLength / TURNS_FOR_LARGEST_FRAME);
    }

    void dial(Address address, LinkHandler handler) {
        this.handler = handler;
        loop.sockets().doorkeeper().dial(address, this);
    }

    NettyLink accept(SocketChannel accepted, Function<Link, LinkHandler> acceptor) {
        attach(accepted);
        inputClock = InputClock.of(accepted);
        // The channel can't be written to before it is registered, which is done when it becomes active.
        handler = new Accepting(acceptor);
        return this;
    }

    NettyLink acceptClient(SocketChannel accepted, Function<Link, LinkHandler> acceptor) {
        maxReadPerTurn = CLIENT_READ_PER_TURN;
        gate = ReadGate.of(accepted);
        return accept(accepted, acceptor);
    }

    @Override
    public Detached<Function<Link, LinkHandler>> detach() {
        DirectBuffer frame = reader.lastFrame();
        var bytes = new byte[frame.capacity()];
        frame.getBytes(0, bytes);
        writer.writeTo(channel());
        release();
        var standIn = DetachedChannel.withLogon(
                channel(), this, Unpooled.buffer().writeIntLE(bytes.length).writeBytes(bytes));
        detached = standIn;
        return (to, acceptor) -> standIn.attach(to, arrived -> {
            NettyLink next = ForwardingLoop.unwrap(to, NettyLoop.class)
                    .newLink(reader.maxFrameLength())
                    .acceptClient(arrived, acceptor);
            next.channelActive(arrived.pipeline().context(next));
        });
    }

    @Override
    public void setReadPerTurn(int bytes) {
        Sockets.limitReadsPerTurn(channel(), bytesARead(), Math.max(1, bytes / bytesARead()));
    }

    private int bytesARead() {
        return Math.min(maxReadPerTurn, FrameWriter.BUFFER_SIZE);
    }

    @Override
    public void setOwner(int owner) {
        if (isOpen()) {
            ReadGate.of(channel()).setOwner(owner);
        }
    }

    void setRoles(Set<Role> proven) {
        roles = proven;
    }

    void setMemberName(String proven) {
        memberName = proven;
    }

    @Override
    public String memberName() {
        return memberName;
    }

    void attach(SocketChannel socket) {
        channel = socket;
        socket.config().setWriteBufferWaterMark(UNTIL_DRAINED);
        setReadPerTurn(maxReadPerTurn);
        socket.pipeline().addLast(this);
    }

    @Override
    public boolean isOpen() {
        return state == State.OPEN;
    }

    @Override
    public boolean isFrom(Role role) {
        return roles.contains(role);
    }

    @Override
    public long inputSinceNs() {
        return Objects.requireNonNull(inputClock).sinceNs();
    }

    @Override
    public long lastByteNs() {
        return lastByteNs;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        return isOpen() ? writer.claim(maxLength) : links.discarded(maxLength);
    }

    @Override
    public void commit(int length) {
        if (isOpen()) {
            writer.commit(length);
            flushAtEndOfTurn();
        }
    }

    @Override
    public void flush() {
        // Behind a stalled write, frames stay in our buffers, where later ones can pack in beside them.
        if (isOpen() && writer.isDrained(channel())) {
            writer.writeTo(channel());
        }
    }

    @Override
    public int backlog() {
        int bytes = isOpen() ? writer.backlog(channel()) : 0;
        backlogWasSeen |= bytes > 0;
        return bytes;
    }

    @Override
    public void close() {
        if (state == State.ENDED) {
            return;
        }
        if (isOpen()) {
            writer.writeTo(channel());
        }
        end();
        if (channel != null) {
            Sockets.closeGently(channel);
        }
    }

    /** Returns true if a backlog that the sender may be waiting on has just gone, which no socket event would tell. */
    boolean finishTurn() {
        flush();
        boolean relieved = backlogWasSeen && writer.isDrained(channel());
        awaitsFlush = false;
        backlogWasSeen = false;
        return relieved;
    }

    void announceClosed() {
        handler().onClosed(this);
    }

    @Override
    public boolean wantsFrames() {
        return isOpen() && loop.isRunning();
    }

    @Override
    public void onFrame(DirectBuffer frame, int length) {
        handler().onFrame(this, frame, length);
    }

    @Override
    public void onOversizedFrame(long length) {
        handler().onOversizedFrame(this, length);
        close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (state == State.ENDED) {
            Sockets.closeGently(channel());
            return;
        }
        state = State.OPEN;
        writer.allowDirectWrites(channel());
        loop.guard(() -> handler().onOpen(this));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (inputClock == null) {
            loop.noteTime();
        }
        try {
            reader.read(input);
            if (gate != null) {
                gate.setKept(reader.keptBytes());
            }
            if (detached != null && input.isReadable()) {
                detached.keep(input.retain());
            }
        } catch (Throwable failure) {
            loop.fail(failure);
        } finally {
            input.release();
        }
    }

    /** TLS passes this on even while it keeps the bytes, for want of a whole record. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        lastByteNs = loop.recentNanoTime();
        context.fireChannelReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (isOpen() && channel().isWritable() && writer.backlog(channel()) > 0) {
            flushAtEndOfTurn();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing more can be done if closing fails.
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.fail(cause);
        } else if (cause.getCause() instanceof SSLException) {
            // In TLS 1.3 a caller's handshake is over before the listener has judged it.
            loop.sockets()
                    .doorkeeper()
                    .notice("TLS with " + channel().remoteAddress() + " failed: " + Handshake.describe(cause));
        }
        end();
        context.close();
    }

    private void flushAtEndOfTurn() {
        if (!awaitsFlush) {
            awaitsFlush = true;
            links.flushLater(this);
        }
    }

    void end() {
        if (state != State.ENDED) {
            release();
            links.announceLater(this);
        }
    }

    private void release() {
        state = State.ENDED;
        reader.release();
        writer.release();
    }

    private SocketChannel channel() {
        // Not requireNonNull, whose cast would load the channel into the cache.
        if (channel == null) {
            throw new IllegalStateException("the link has no channel yet");
        }
        return channel;
    }

    private LinkHandler handler() {
        return Objects.requireNonNull(handler);
    }

    /** Stands in for an incoming link's handler until the link is open and the acceptor can be asked for it. */
    private final class Accepting implements LinkHandler {
        private final Function<Link, LinkHandler> acceptor;

        Accepting(Function<Link, LinkHandler> acceptor) {
            this.acceptor = acceptor;
        }

        @Override
        public void onOpen(Link link) {
            handler = acceptor.apply(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            throw new IllegalStateException("a frame arrived before its link was open");
        }

        @Override
        public void onClosed(Link link) {}
    }
}
