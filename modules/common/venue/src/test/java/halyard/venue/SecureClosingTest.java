package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two ways to end a connection, under TLS. */
@SuppressWarnings("FutureReturnValueIgnored")
class SecureClosingTest {
    private static final int MORE_THAN_SOCKETS_HOLD = 32 << 20;

    private final Credentials credentials;
    private final Address gateway;
    private final Path authority;
    private final List<NettyLoop> loops = new ArrayList<>();

    SecureClosingTest(@TempDir Path root) {
        Venue venue = new TestVenue(root).read();
        authority = new VenueFolder(root).authorityCertificate();
        credentials = venue.credentials();
        gateway = venue.gateways().get(0).address();
    }

    @AfterEach
    void stop() {
        loops.forEach(NettyLoop::close);
    }

    @Test
    void aGentleCloseSendsEverythingAndThenCloseNotify() throws Exception {
        serve(channel -> {
            channel.write(Unpooled.wrappedBuffer(new byte[100_000]));
            Sockets.closeGently(channel);
        });
        var end = new CompletableFuture<String>();
        dial(true, new SimpleChannelInboundHandler<ByteBuf>() {
            private int bytes;

            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf read) {
                bytes += read.readableBytes();
            }

            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (event instanceof SslCloseCompletionEvent close) {
                    end.complete(bytes + (close.isSuccess() ? " bytes and close_notify" : " bytes, cut short"));
                }
            }
        });

        assertThat(end.get(20, TimeUnit.SECONDS)).isEqualTo("100000 bytes and close_notify");
    }

    @Test
    void anAbortDoesNotWaitForAClientThatIsNotReading() throws Exception {
        var stillOpen = new CompletableFuture<Boolean>();
        serve(channel -> {
            channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[MORE_THAN_SOCKETS_HOLD]));
            Sockets.abort(channel);
            stillOpen.complete(channel.isOpen());
        });
        dial(false, new ChannelInboundHandlerAdapter());

        assertThat(stillOpen.get(20, TimeUnit.SECONDS)).isFalse();
    }

    private void serve(Consumer<SocketChannel> onceSecure) {
        start(
                credentials.ofNode("gateway"),
                sockets -> sockets.listenForClients(
                        gateway, channel -> channel.eventLoop().execute(() -> onceSecure.accept(channel))));
    }

    /** With Netty's own handler on the JDK's TLS, which tells how the stream ended. */
    private void dial(boolean reads, ChannelHandler handler) throws SSLException {
        SslContext tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        Consumer<SocketChannel> setUp = channel -> {
            channel.config().setAutoRead(reads);
            channel.pipeline().addLast(tls.newHandler(channel.alloc(), gateway.host(), gateway.port()), handler);
        };
        start(Security.NONE, sockets -> sockets.dial(gateway, setUp, () -> {}));
    }

    private void start(Security security, Consumer<Sockets> use) {
        var loop = new NettyLoop("closing", 0, failure -> {});
        loops.add(loop);
        loop.secureWith(security.encryptingLoopback());
        loop.start(started -> {
            use.accept(loop.sockets());
            return nowNs -> Long.MAX_VALUE;
        });
    }
}
