package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import halyard.runtime.Identity;
import halyard.runtime.JdkTlsServer;
import io.netty.handler.ssl.OpenSsl;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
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
