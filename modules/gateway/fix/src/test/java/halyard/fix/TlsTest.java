package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;

import halyard.runtime.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    @Test
    void aRequestBehindTheLogonNeedsNoLaterBytesToBeRead(@TempDir Path folder) throws Exception {
        try (var venue = TestVenue.withTls(folder)) {
            SocketFactory sockets = trusting(folder.resolve("ca.pem"));
            RawClient.loggedOn(sockets, venue.address(NORTH), ACME_KEY, venue.newSession())
                    .close();

            try (var client = new RawClient(sockets, venue.address(NORTH), venue.newSession())) {
                client.confirms = false;
                client.sendBytes(client.frame("35=A|98=0|108=30|554=" + ACME_KEY)
                        + client.frame(order("a", 1, venue.newSymbol(), "buy", "1", "5")));

                client.next().has("35=A");
                client.next().has("35=8|150=0|11=a");
            }
        }
    }

    private static SocketFactory trusting(Path authority) throws Exception {
        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry(
                "venue", Pem.certificates(Files.readString(authority)).get(0));
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }
}
