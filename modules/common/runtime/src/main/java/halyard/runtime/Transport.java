package halyard.runtime;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;

/** The way in which Netty reaches the operating system. */
enum Transport {
    EPOLL,
    /** Works anywhere, but times its sleeps only to the nearest millisecond. */
    NIO;

    private static final int TCP_ESTABLISHED = 1;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_MAXSEG = 2;

    static {
        // Leak detection samples buffers, which makes garbage. The other two only slow the start.
        System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
        System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
        System.getProperties().putIfAbsent("io.netty.machineId", "02:00:00:00:00:00");
        // Otherwise Netty probes for logging frameworks, and SLF4J complains when it has no binding.
        InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
    }

    /** Call it before any other use of Netty. Loading this class does the work. */
    static void configureNetty() {}

    static Transport best() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    IoHandlerFactory ioHandlers() {
        return this == EPOLL ? LastingEpoll.factory() : NioIoHandler.newFactory();
    }

    SocketChannel newSocket() {
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    /** Whether the other end has closed, however much it sent first. Only Linux tells. */
    static boolean hasHungUp(SocketChannel channel) {
        return channel instanceof EpollSocketChannel epoll && epoll.tcpInfo().state() != TCP_ESTABLISHED;
    }

    /** Of the connections that it will accept. Only Linux can. */
    static void limitSegments(ServerSocketChannel server, int bytes) {
        if (server instanceof EpollServerSocketChannel) {
            server.config().setOption(new IntegerUnixChannelOption("TCP_MAXSEG", IPPROTO_TCP, TCP_MAXSEG), bytes);
        }
    }

    /** The socket then takes more whenever a little has left, and not only when a third of its buffer has. Only Linux can. */
    static void limitUnsent(SocketChannel channel, int bytes) {
        if (channel instanceof EpollSocketChannel epoll) {
            epoll.config().setTcpNotSentLowAt(bytes);
        }
    }

    ServerSocketChannel newServerSocket() {
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
