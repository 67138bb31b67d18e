package halyard.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import java.io.IOException;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;

/** A gateway's TLS as on a machine without BoringSSL. */
public record JdkTlsServer(Identity identity) {
    /** With a BoringSSL client that asks for a ticket. The JDK's client doesn't notice when a promised one is missing. */
    public boolean shakesHands(String protocol) throws SSLException {
        var server = new EmbeddedChannel(NativeTls.around(newEngine()));
        SslHandler tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.OPENSSL)
                .protocols(protocol)
                .trustManager(identity.authority())
                .build()
                .newHandler(Sockets.allocator(), "127.0.0.1", 1);
        SSL.clearOptions(((ReferenceCountedOpenSslEngine) tls.engine()).sslPointer(), SSL.SSL_OP_NO_TICKET);
        var client = new EmbeddedChannel(tls);
        TlsContexts.shakeHandsAndClose(client, server);
        return tls.handshakeFuture().isSuccess();
    }

    /** Sends back what it was sent, once the input has ended. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public void echoAtTheEnd(SocketChannel channel) {
        ByteBuf heard = Unpooled.buffer();
        channel.pipeline().addLast(NativeTls.around(newEngine()), new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf read) {
                heard.writeBytes(read);
            }
        });
        ReadGate.of(channel).setNoOwner();
        ReadGate.of(channel).setAfterInput(() -> {
            channel.write(heard);
            Sockets.closeGently(channel);
        });
    }

    /** Sends close_notify right behind the request, and returns all that comes back. */
    public String askAndShutOutput(Address server, String protocol, String request) throws IOException {
        var client = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(identity.authority())
                .build();
        try (var socket = (SSLSocket) client.context().getSocketFactory().createSocket(server.host(), server.port())) {
            socket.setEnabledProtocols(new String[] {protocol});
            socket.setSoTimeout(20_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private SSLEngine newEngine() {
        return new TlsContexts(identity, List.of(identity.authority()), digest -> false)
                .build(TlsContexts.End.SERVING_CLIENTS, SslProvider.JDK)
                .newEngine(Sockets.allocator());
    }
}
