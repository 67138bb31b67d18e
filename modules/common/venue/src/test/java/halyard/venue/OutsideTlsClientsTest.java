package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import halyard.runtime.Address;
import halyard.runtime.Identity;
import halyard.runtime.JdkTlsServer;
import halyard.runtime.NettyLoop;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutsideTlsClientsTest {
    private final TestVenue files;
    private final Identity gateway;

    OutsideTlsClientsTest(@TempDir Path root) {
        files = new TestVenue(root);
        gateway = Identity.parse(VenueFolder.readSecret(files.folder.credentialsOf("gateway")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void theJdksTlsServesAClientThatAsksForATicket(String protocol) throws SSLException {
        assumeTrue(OpenSsl.isAvailable());
        assertThat(new JdkTlsServer(gateway).shakesHands(protocol)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void andAnswersOneThatHasShutItsSendingSide(String protocol) throws IOException {
        var server = new JdkTlsServer(gateway);
        Address address = files.read().gateways().get(0).address();
        var listens = new CompletableFuture<Boolean>();
        try (var loop = new NettyLoop("echo", 0, listens::completeExceptionally)) {
            loop.start(started -> {
                loop.sockets().listen(address, server::echoAtTheEnd);
                listens.complete(true);
                return nowNs -> Long.MAX_VALUE;
            });
            listens.join();

            assertThat(server.askAndShutOutput(address, protocol, "an order")).isEqualTo("an order");
        }
    }

    @Test
    void aGatewaysCertificateLastsNoLongerThanApplesClientsAllow() {
        X509Certificate certificate = gateway.chain().get(0);
        Instant expiry = certificate.getNotAfter().toInstant();

        assertThat(Duration.between(certificate.getNotBefore().toInstant(), expiry))
                .isBetween(Duration.ofDays(800), Duration.ofDays(824));
        assertThat(files.read().credentials().ofNode("gateway").certificateExpiry())
                .contains(expiry);
    }
}
