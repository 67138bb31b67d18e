package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.RIVAL_ACCOUNT;
import static halyard.fix.TestVenue.RIVAL_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;

import halyard.fix.session.Logon;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a drop copy shows once its firm's range of accounts has changed. */
class ChangedAccountsTest {
    private static final int KEPT_ACCOUNT = 101;

    @Test
    void aDropCopyKeepsItsFirmsOrdersOnAnAccountThatItHasLost(@TempDir Path folder) throws IOException {
        try (var venue = new TestVenue(folder);
                var rival = venue.rival(NORTH);
                var taker = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            rival.ask(order("lost", RIVAL_ACCOUNT, symbol, "buy", "2", "5")).has("150=0");
            taker.ask(order("s", 1, symbol, "sell", "1", "5")).has("150=0");
            rival.next().has("150=F");
            rival.ask(order("kept", KEPT_ACCOUNT, symbol, "buy", "1", "4")).has("150=0");

            venue.endRivalsAccountsAt(150, NORTH);
            rival.next().says("accounts have changed");

            try (var copy = copyOfRival(venue, NORTH)) {
                copy.next().has("11=lost|150=0");
                copy.next().has("11=lost|150=F");
                copy.next().has("11=kept");
            }
        }
    }

    @Test
    void oneAtAGatewayWithAnOutdatedFileShowsTheFirmsNewAccounts(@TempDir Path folder) throws IOException {
        try (var venue = new TestVenue(folder);
                var before = venue.rival(NORTH);
                var taker = venue.trader(SOUTH)) {
            String symbol = venue.newSymbol();
            venue.endRivalsAccountsAt(250, NORTH);
            before.next().says("accounts have changed");
            try (var rival = venue.rival(NORTH)) {
                rival.ask(order("new", 250, symbol, "buy", "2", "5")).has("150=0");
                taker.ask(order("s", 1, symbol, "sell", "1", "5")).has("150=0");
                rival.next().has("150=F");
                rival.ask(order("kept", KEPT_ACCOUNT, symbol, "buy", "1", "4")).has("150=0");
            }

            try (var copy = copyOfRival(venue, SOUTH)) {
                copy.next().has("11=new|150=0");
                copy.next().has("11=new|150=F");
            }
        }
    }

    @Test
    void aReadOnlyKeyGetsOnlyADropCopyAndAMarketDataKeyNothing(@TempDir Path folder) throws IOException {
        try (var venue = new TestVenue(folder);
                var reader = new RawClient(venue.address(NORTH), venue.newSession());
                var copy = new RawClient(venue.address(NORTH), venue.newSession());
                var watcher = new RawClient(venue.address(NORTH), venue.newSession())) {
            venue.edit(
                    "last_account = 100",
                    "last_account = 100\nread_only_key_digests = ['%s']\nmarket_data_key_digests = ['%s']"
                            .formatted(Firm.digestOf("reads"), Firm.digestOf("watches")));
            copy.target = Logon.DROP_COPY;
            watcher.target = Logon.DROP_COPY;

            copy.logOn("reads", "141=Y").has("35=A");
            reader.logOn("reads", "141=Y").says("can't send orders");
            watcher.logOn("watches", "141=Y").says("can't read");
        }
    }

    private static RawClient copyOfRival(TestVenue venue, Site site) {
        var copy = new RawClient(venue.address(site), venue.newSession());
        copy.target = Logon.DROP_COPY;
        copy.logOn(RIVAL_KEY, "141=Y|20030=Y").has("35=A");
        return copy;
    }
}
