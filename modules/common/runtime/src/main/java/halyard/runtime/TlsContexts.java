package halyard.runtime;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Netty's TLS settings for each end of each kind of connection, built on first use. */
final class TlsContexts {
    enum End {
        MEMBER_LISTENING,
        MEMBER_DIALLING,
        SERVING_CLIENTS,
        CLIENT
    }

    private static final int HANDSHAKE_FLIGHTS = 2;
    /** The JDK has no switch for TLS 1.3's tickets, but sends none that would last over a week. See {@link NativeTls#around}. */
    private static final long TOO_LONG_FOR_A_TICKET_S = TimeUnit.DAYS.toSeconds(8);

    private final @Nullable Identity identity;
    private final List<X509Certificate> authorities;
    private final Predicate<String> isListed;
    private final Map<End, SslContext> built = new EnumMap<>(End.class);

    TlsContexts(@Nullable Identity identity, List<X509Certificate> authorities, Predicate<String> isListed) {
        this.identity = identity;
        this.authorities = authorities;
        this.isListed = isListed;
    }

    synchronized SslContext of(End end) {
        return built.computeIfAbsent(end, absent -> build(end, bestProvider()));
    }

    /** Shakes hands with itself, so that no loop has to load the code, which takes longer than a takeover timeout. */
    void rehearse() {
        var server =
                new EmbeddedChannel(NativeTls.around(of(End.MEMBER_LISTENING).newEngine(Sockets.allocator())));
        var client =
                new EmbeddedChannel(NativeTls.around(of(End.MEMBER_DIALLING).newEngine(Sockets.allocator())));
        shakeHandsAndClose(client, server);
    }

    static void shakeHandsAndClose(EmbeddedChannel client, EmbeddedChannel server) {
        try {
            for (int flight = 0; flight < HANDSHAKE_FLIGHTS; flight++) {
                carry(client, server);
                carry(server, client);
            }
        } finally {
            server.finishAndReleaseAll();
            client.finishAndReleaseAll();
        }
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    private static SslProvider bestProvider() {
        Transport.configureNetty();
        return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    }

    SslContext build(End end, SslProvider provider) {
        SslContextBuilder builder = switch (end) {
            case MEMBER_LISTENING -> amongMembers(server().clientAuth(ClientAuth.REQUIRE));
            // The digest says who answered, so a route or a NAT needs no name in the certificate.
            case MEMBER_DIALLING ->
                amongMembers(SslContextBuilder.forClient()
                        .keyManager(identity().key(), identity().chain().get(0))
                        .endpointIdentificationAlgorithm(null));
            case SERVING_CLIENTS -> servingClients(provider);
            case CLIENT -> client();
        };
        try {
            // The keys pass through a store in memory, and the default kind spends 0.2 s on an empty password.
            return builder.keyStoreType("JKS").sslProvider(provider).build();
        } catch (SSLException e) {
            throw new IllegalStateException("can't set up TLS", e);
        }
    }

    private SslContextBuilder server() {
        return SslContextBuilder.forServer(identity().key(), identity().chain().get(0))
                .trustManager(authorities);
    }

    private SslContextBuilder servingClients(SslProvider provider) {
        SslContextBuilder builder = server().protocols("TLSv1.3", "TLSv1.2");
        if (provider == SslProvider.JDK) {
            builder.sessionTimeout(TOO_LONG_FOR_A_TICKET_S);
            // Or in TLS 1.2 it would promise a ticket and then send none, which OpenSSL's clients refuse.
            System.setProperty("jdk.tls.server.enableSessionTicketExtension", "false");
        }
        return builder;
    }

    private SslContextBuilder client() {
        var builder = SslContextBuilder.forClient().protocols("TLSv1.3").endpointIdentificationAlgorithm("HTTPS");
        return authorities.isEmpty() ? builder : builder.trustManager(authorities);
    }

    private SslContextBuilder amongMembers(SslContextBuilder builder) {
        return builder.protocols("TLSv1.3").trustManager(new ListedOnly());
    }

    private Identity identity() {
        return Objects.requireNonNull(identity);
    }

    private final class ListedOnly implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            if (!isListed.test(Identity.digestOf(chain[0]))) {
                throw new CertificateException("its credentials are not in the venue file");
            }
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            checkClientTrusted(chain, authType);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
