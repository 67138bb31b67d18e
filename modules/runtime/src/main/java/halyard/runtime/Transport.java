package halyard.runtime;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;

/** The way in which Netty reaches the operating system. */
enum Transport {
    IO_URING,
    EPOLL,
    /** Works anywhere, but times its sleeps only to the nearest millisecond. */
    NIO;

    static final short BUFFER_GROUP = 1;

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

    /** The relays and the load generator stay as they are, so that only the nodes are compared. */
    static Transport forLoop(String name) {
        boolean node = name.startsWith("shard-") || name.contains("gateway") || name.equals("warm-up");
        return node && IoUring.isAvailable() ? IO_URING : best();
    }

    IoHandlerFactory ioHandlers() {
        if (this == IO_URING) {
            var config = new IoUringIoHandlerConfig().setRingSize(1024).setCqSize(16384);
            config.setBufferRingConfig(IoUringBufferRingConfig.builder()
                    .bufferGroupId(BUFFER_GROUP)
                    .bufferRingSize((short) 128)
                    .batchSize(64)
                    .incremental(true)
                    .allocator(new IoUringFixedBufferRingAllocator(Sockets.allocator(), FrameWriter.BUFFER_SIZE))
                    .build());
            return IoUringIoHandler.newFactory(config);
        }
        return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    SocketChannel newSocket() {
        if (this == IO_URING) {
            return new IoUringSocketChannel();
        }
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    ServerSocketChannel newServerSocket() {
        if (this == IO_URING) {
            return new IoUringServerSocketChannel();
        }
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
