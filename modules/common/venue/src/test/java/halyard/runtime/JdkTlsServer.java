package halyard.runtime;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import java.util.List;
import javax.net.ssl.SSLException;

/** A gateway's TLS as on a machine without BoringSSL. */
public record JdkTlsServer(Identity identity) {
    /** With a BoringSSL client that asks for a ticket. The JDK's client doesn't notice when a promised one is missing. */
    public boolean shakesHands(String protocol) throws SSLException {
        var contexts = new TlsContexts(identity, List.of(identity.authority()), digest -> false);
        var server = new EmbeddedChannel(
                contexts.build(TlsContexts.End.SERVING_CLIENTS, SslProvider.JDK).newHandler(Sockets.allocator()));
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
}
