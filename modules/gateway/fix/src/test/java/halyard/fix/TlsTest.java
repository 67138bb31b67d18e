package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static java.util.Collections.nCopies;

import halyard.runtime.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.SessionSettings;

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

    @Test
    void aStockInitiatorLogsOnOverTls13WithoutWaitingForAHeartbeat(@TempDir Path folder) throws Exception {
        try (var venue = TestVenue.withTls(folder)) {
            Path authority = folder.resolve("ca.pem");
            RawClient.loggedOn(trusting(authority), venue.address(NORTH), ACME_KEY, 9)
                    .close();
            Path trust = folder.resolve("trust.jks");
            try (var out = Files.newOutputStream(trust)) {
                storeOf(authority).store(out, "secret".toCharArray());
            }
            SessionSettings settings = StockInitiator.published();
            settings.setLong("HeartBtInt", 300);
            settings.setString("SocketUseSSL", "Y");
            settings.setString("EnabledProtocols", "TLSv1.3");
            settings.setString("SocketTrustStore", trust.toString());
            settings.setString("SocketTrustStorePassword", "secret");

            try (var initiator =
                    new StockInitiator(folder.resolve("store"), nCopies(3, venue.address(NORTH)), settings)) {
                initiator.send(order("a", 1, venue.newSymbol(), "buy", "1", "5"));
                initiator.await("11=a|150=0");
            }
        }
    }

    private static KeyStore storeOf(Path authority) throws Exception {
        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry(
                "venue", Pem.certificates(Files.readString(authority)).get(0));
        return store;
    }

    private static SocketFactory trusting(Path authority) throws Exception {
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(storeOf(authority));
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }
}
