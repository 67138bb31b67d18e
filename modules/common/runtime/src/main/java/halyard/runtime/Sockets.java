package halyard.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * TCP channels on a {@link NettyLoop}, for its links and for code that needs bytes rather than frames. Use it
 * only on the loop's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
public final class Sockets {
    private static final int READ_BYTES = 32 << 10;
    private static final int READS_A_TURN = 3;
    /** A socket's buffer is a queue in which nothing can be rejected. Left alone, it grows to seconds of orders. */
    private static final int CLIENT_RECEIVE_BYTES = 128 << 10;

    /** Left alone, a socket holds megabytes, and a slow reader's progress doesn't show for many seconds. */
    private static final int CLIENT_UNSENT_BYTES = 32 << 10;
    /** Ethernet's. A sender's buffer grows with the segments, so loopback's 64 KB let it hold seconds of text. */
    private static final int TEXT_SEGMENT_BYTES = 1460;

    static final int ACCEPTS_A_TURN = 16;

    /** The operating system lowers this to its own limit. */
    private static final int ACCEPT_BACKLOG = 65_535;

    private static final long ACCEPT_PAUSE_MS = 100;
    private static final long LINGER_MS = 1000;

    private final NettyLoop loop;
    private final EventLoop events;
    private final Transport transport;
    private final Doorkeeper doorkeeper;
    private final Set<Address> textPorts = new HashSet<>();
    private final Set<Address> clientPorts = new HashSet<>();
    private final Map<Address, Channel> listeners = new HashMap<>();
    private final Resolver resolver;

    Sockets(NettyLoop loop, EventLoop events, Transport transport) {
        this.loop = loop;
        this.events = events;
        this.transport = transport;
        resolver = new Resolver(loop::execute, Resolver::askSystem);
        doorkeeper = new Doorkeeper(loop, this);
    }

    Doorkeeper doorkeeper() {
        return doorkeeper;
    }

    static ByteBufAllocator allocator() {
        return PooledByteBufAllocator.DEFAULT;
    }

    /** Accepts anyone, without TLS; {@code setUp} fills each pipeline. Throws if the address can't be had. */
    public void listen(Address address, Consumer<SocketChannel> setUp) {
        listen(address, false, 0, setUp);
    }

    /** {@code shakesHands} says that a caller has sent nothing of use before it is answered. */
    void listen(Address address, boolean shakesHands, long acceptGapNs, Consumer<SocketChannel> setUp) {
        ServerSocketChannel server = transport.newServerSocket();
        server.config().setReuseAddress(true).setBacklog(ACCEPT_BACKLOG).setAllocator(allocator());
        // Left alone, epoll accepts one connection a turn, and the clock would take that for an empty backlog.
        server.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(ACCEPTS_A_TURN));
        if (textPorts.contains(address)) {
            Transport.limitSegments(server, TEXT_SEGMENT_BYTES);
        }
        server.pipeline()
                .addLast(new InputClock(loop, loop.nanoTime()), new Acceptor(address, shakesHands, acceptGapNs, setUp));
        events.register(server);
        // On the loop's own thread, binding is over when the call returns.
        Throwable cause = server.bind(resolve(address)).cause();
        if (cause != null) {
            server.close();
            throw new UncheckedIOException("cannot listen on " + address + ": " + cause, new IOException(cause));
        }
        listeners.put(address, server);
    }

    void stopListening(Address address) {
        Channel listener = listeners.remove(address);
        if (listener != null) {
            listener.close();
        }
    }

    /**
     * Like {@link #listen}, for those who are not nodes of the venue: firms, browsers and collectors of metrics. Off
     * loopback it speaks TLS, and {@code setUp} runs once the handshake is over.
     */
    public void listenForClients(Address address, Consumer<SocketChannel> setUp) {
        clientPorts.add(address);
        doorkeeper.listenForClients(address, channel -> {
            channel.config().setReceiveBufferSize(CLIENT_RECEIVE_BYTES);
            Transport.limitUnsent(channel, CLIENT_UNSENT_BYTES);
            setUp.accept(channel);
        });
    }

    /** Like {@link #listenForClients}, for orders as text, which is slow to read out of a client's own buffer. */
    public void listenForText(Address address, Consumer<SocketChannel> setUp) {
        textPorts.add(address);
        listenForClients(address, setUp);
    }

    /** Like {@link #dial}, for a port of {@link #listenForClients}. The channel is active once the host is verified. */
    public void dialAsClient(Address address, Consumer<SocketChannel> setUp, Runnable onFailure) {
        doorkeeper.dialAsClient(address, setUp, onFailure);
    }

    /** Starts to connect, without TLS. {@code setUp} fills the pipeline first. Neither callback runs inside this call. */
    public void dial(Address address, Consumer<SocketChannel> setUp, Runnable onFailure) {
        if (NetUtil.isValidIpV4Address(address.host())) {
            events.execute(() -> loop.guard(() -> connect(resolve(address), setUp, onFailure)));
            return;
        }
        resolver.resolve(address.host(), host -> {
            if (host == null) {
                onFailure.run();
            } else {
                connect(new InetSocketAddress(host, address.port()), setUp, onFailure);
            }
        });
    }

    /** For a client that sends text. A loud one must not keep the loop from its other sockets, the replicas' among them. */
    public static void limitReadsPerTurn(SocketChannel channel) {
        limitReadsPerTurn(channel, READ_BYTES, READS_A_TURN);
    }

    /** Only the first call sets the size of a read, since Netty goes on with the allocator that it first used. */
    static void limitReadsPerTurn(SocketChannel channel, int bytesARead, int reads) {
        if (!(channel.config().getRecvByteBufAllocator() instanceof FixedRecvByteBufAllocator)) {
            channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(bytesARead));
        }
        ReadGate gate = ReadGate.of(channel);
        if (gate == null) {
            channel.config()
                    .<FixedRecvByteBufAllocator>getRecvByteBufAllocator()
                    .maxMessagesPerRead(reads);
        } else {
            gate.setReadsPerTurn(reads);
        }
    }

    /**
     * Sends what is queued and then the end of the stream, and closes when the peer does or a second has passed.
     * Closing at once with input unread would reset the connection, and the peer could lose our last words.
     */
    public static void closeGently(SocketChannel channel) {
        if (!channel.isActive()) {
            channel.close();
            return;
        }
        Future<?> limit = channel.eventLoop().schedule(() -> abort(channel), LINGER_MS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> limit.cancel(false));
        ReadGate gate = channel.pipeline().get(ReadGate.class);
        if (gate != null) {
            gate.linger();
        }
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> endOutput(channel));
    }

    /** Closes at once, and drops what is queued. A plain close would let TLS wait 3 s for a peer that isn't reading. */
    public static void abort(Channel channel) {
        // An operation on a context starts with the handler in front of it.
        ChannelHandlerContext first = channel.pipeline().firstContext();
        (first == null ? channel : first).close();
    }

    /** TLS announces its end only when the channel closes, and by then the output would be shut. */
    private static void endOutput(SocketChannel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null && channel.isActive()) {
            tls.closeOutbound().addListener(sent -> channel.shutdownOutput());
        } else {
            channel.shutdownOutput();
        }
    }

    private void connect(InetSocketAddress target, Consumer<SocketChannel> setUp, Runnable onFailure) {
        SocketChannel channel;
        try {
            channel = transport.newSocket();
        } catch (ChannelException outOfDescriptors) {
            loop.log("cannot open a socket to " + target + ": " + outOfDescriptors);
            onFailure.run();
            return;
        }
        adopt(channel, setUp);
        ChannelFuture connecting = channel.connect(target);
        connecting.addListener(done -> {
            if (!done.isSuccess()) {
                channel.close();
                loop.guard(onFailure);
            }
        });
    }

    private void adopt(SocketChannel channel, Consumer<SocketChannel> setUp) {
        channel.config().setAllocator(allocator());
        loop.guard(() -> {
            channel.config().setTcpNoDelay(true);
            setUp.accept(channel);
        });
        // Even after a failure, so that the loop's end closes it.
        events.register(channel);
    }

    private static InetSocketAddress resolve(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private final Address address;
        private final boolean shakesHands;
        private final long gapNs;
        private final Consumer<SocketChannel> setUp;

        Acceptor(Address address, boolean shakesHands, long gapNs, Consumer<SocketChannel> setUp) {
            this.shakesHands = shakesHands;
            this.gapNs = gapNs;
            this.address = address;
            this.setUp = setUp;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            var channel = (SocketChannel) accepted;
            // Its input may have waited with it in the listener's backlog.
            loop.watchInput(channel, InputClock.of(context.channel()).sinceNs());
            if (clientPorts.contains(address)) {
                ReadGate.of(channel).setNoOwner();
            }
            if (shakesHands && Transport.hasHungUp(channel)) {
                // Thousands of abandoned dials wait for a process that was frozen, and the live ones are behind them.
                channel.unsafe().closeForcibly();
                return;
            }
            adopt(channel, setUp);
            if (gapNs > 0) {
                pause(context, gapNs);
            }
        }

        /** Most likely we are out of descriptors. The connection stays in the backlog, so trying on would spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            loop.log("cannot accept on " + address + ": " + cause);
            pause(context, TimeUnit.MILLISECONDS.toNanos(ACCEPT_PAUSE_MS));
        }

        private void pause(ChannelHandlerContext context, long spanNs) {
            context.channel().config().setAutoRead(false);
            events.schedule(() -> context.channel().config().setAutoRead(true), spanNs, TimeUnit.NANOSECONDS);
        }
    }
}
