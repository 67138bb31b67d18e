package halyard.fakeruntime;

import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.channel.socket.DefaultSocketChannelConfig;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketChannelConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** An accepted TCP socket, whose bytes travel in the frames of a link. */
public final class FakeChannel extends AbstractChannel implements SocketChannel, LinkHandler {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false, 16);
    private static final InetSocketAddress NOWHERE = InetSocketAddress.createUnresolved("simulated", 0);

    public final Link link;

    private final SocketChannelConfig config = new DefaultSocketChannelConfig(this, new UnopenedSocket());
    private final ByteBuf unread = Unpooled.buffer();
    private boolean open = true;
    private boolean wantsInput;
    private boolean inputEnded;
    private boolean inputShut;
    private boolean outputShut;
    private boolean awaitsRoom;

    FakeChannel(FakeLink link) {
        this(link, new HeapAllocator());
    }

    public FakeChannel(Link link, ByteBufAllocator allocator) {
        super(null);
        this.link = link;
        config.setAllocator(allocator);
    }

    /** Tells a watcher each time that the channel at the far end of a client's link reads some bytes. */
    public static void watchReadsFrom(Link client, IntConsumer watcher) {
        ((FakeLink) client).peerReadWatcher = watcher;
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        unread.ensureWritable(length);
        frame.getBytes(0, unread.array(), unread.arrayOffset() + unread.writerIndex(), length);
        unread.writerIndex(unread.writerIndex() + length);
        inputEnded |= length == 0;
    }

    @Override
    public void onClosed(Link closed) {
        inputEnded = true;
    }

    /** Does what a selector's event would have it do. */
    public void serve() {
        if (open && awaitsRoom) {
            unsafe().flush();
        }
        if (isReadable()) {
            readInput();
        }
    }

    public boolean hasInput() {
        return open && !inputShut && (unread.isReadable() || inputEnded);
    }

    boolean isReadable() {
        return hasInput() && (wantsInput || config.isAutoRead());
    }

    @SuppressWarnings({"deprecation", "FutureReturnValueIgnored"}) // Netty's own channels use this handle too.
    private void readInput() {
        var reads = unsafe().recvBufAllocHandle();
        reads.reset(config);
        wantsInput = false;
        boolean isAtEnd = !unread.isReadable();
        for (boolean more = !isAtEnd; more; more = open && unread.isReadable() && reads.continueReading()) {
            reads.attemptedBytesRead(reads.guess());
            int length = Math.min(reads.guess(), unread.readableBytes());
            reads.lastBytesRead(length);
            reads.incMessagesRead(1);
            if (link instanceof FakeLink fake) {
                fake.onChannelRead(length);
            }
            pipeline().fireChannelRead(alloc().buffer(length).writeBytes(unread, length));
        }
        unread.discardSomeReadBytes();
        reads.readComplete();
        pipeline().fireChannelReadComplete();
        if (isAtEnd && open && config.isAllowHalfClosure()) {
            inputShut = true;
            pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            pipeline().fireUserEventTriggered(ChannelInputShutdownReadComplete.INSTANCE);
        } else if (isAtEnd) {
            unsafe().close(unsafe().voidPromise());
        }
    }

    @Override
    protected void doBeginRead() {
        wantsInput = !config.isAutoRead();
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer queued) throws IOException {
        if (!link.isOpen()) {
            throw new IOException("connection reset");
        }
        while (link.backlog() == 0 && queued.current() instanceof ByteBuf bytes) {
            int length = bytes.readableBytes();
            if (length > 0) {
                link.claim(length).putBytes(0, bytes.internalNioBuffer(bytes.readerIndex(), length), length);
                link.commit(length);
                link.flush();
            }
            queued.remove();
        }
        awaitsRoom = !queued.isEmpty();
    }

    @Override
    protected void doShutdownOutput() {
        outputShut = true;
        link.claim(0);
        link.commit(0);
    }

    @Override
    protected void doClose() {
        open = false;
        link.close();
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException("it was accepted");
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                throw new UnsupportedOperationException("it was accepted");
            }
        };
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return true;
    }

    @Override
    protected SocketAddress localAddress0() {
        return NOWHERE;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return NOWHERE;
    }

    @Override
    public InetSocketAddress localAddress() {
        return NOWHERE;
    }

    @Override
    public InetSocketAddress remoteAddress() {
        return NOWHERE;
    }

    @Override
    public @Nullable ServerSocketChannel parent() {
        return null;
    }

    @Override
    public SocketChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isActive() {
        return open;
    }

    @Override
    public boolean isInputShutdown() {
        return inputShut || !open;
    }

    @Override
    public boolean isOutputShutdown() {
        return outputShut || !open;
    }

    @Override
    public boolean isShutdown() {
        return isInputShutdown() && isOutputShutdown();
    }

    @Override
    public ChannelFuture shutdownInput() {
        return shutdownInput(newPromise());
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
        inputShut = true;
        return promise.setSuccess();
    }

    @Override
    public ChannelFuture shutdownOutput() {
        return shutdownOutput(newPromise());
    }

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
        ((AbstractUnsafe) unsafe()).shutdownOutput(promise);
        return promise;
    }

    @Override
    public ChannelFuture shutdown() {
        return shutdown(newPromise());
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
        inputShut = true;
        return shutdownOutput(promise);
    }

    /** Netty's settings need a socket, and would open it to set this option. */
    private static final class UnopenedSocket extends Socket {
        @Override
        public void setTcpNoDelay(boolean on) {}
    }

    /** A process that is killed releases nothing, so every buffer must be plain garbage. */
    private static final class HeapAllocator extends AbstractByteBufAllocator {
        @Override
        protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
            return new UnpooledHeapByteBuf(this, capacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
            return newHeapBuffer(capacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
