package halyard.fix;

import static halyard.fix.ChainsTest.cancel;
import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.fix.TestVenue.RIVAL_ACCOUNT;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
    @Test
    void aSessionCanLogOnAndHearsWhatItMissed(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var seller = venue.rival(NORTH)) {
            String symbol = venue.newSymbol();
            var away = venue.trader(NORTH);
            away.ask(order("a", 1, symbol, "buy", "2", "5")).has("150=0");
            away.logOut();
            seller.ask(order("s", RIVAL_ACCOUNT, symbol, "sell", "1", "5")).has("150=0");
            leaveNoRoomForCancels(venue, 400 << 20);

            var again = new RawClient(venue.address(SOUTH), away.session);
            again.logOn(ACME_KEY, "141=Y").has("35=A");
            Received report = again.next();
            (report.get(150).equals("0") ? again.next() : report).has("150=F|11=a");
            again.ask("35=H|11=a|1=1|54=1|55=" + symbol).has("150=I|39=1");
            again.close();
        }
    }

    @Test
    void aSessionThatIsOnlyRejectedSpendsNoMarkEachSecond(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            leaveNoRoomForCancels(venue, 400 << 20);
            try (var client = venue.trader(NORTH)) {
                String request = cancel("c", "none", venue.newSymbol());
                client.send(request);
                assertThat(client.next().get(35)).isEqualTo("j");
                for (int i = 0; i < 10; i++) {
                    RawClient.pause(250);
                    client.send(request);
                    client.nextOfAnyType().has("35=j");
                }
            }
        }
    }

    @Test
    void aLogonThatFindsNoRoomEvenForMarksIsToldWhy(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            leaveNoRoomForCancels(venue, 256 << 20);

            try (var client = new RawClient(venue.address(NORTH), venue.newSession())) {
                client.logOn(ACME_KEY, "141=Y").says("disks are full");
            }
        }
    }

    private static void leaveNoRoomForCancels(TestVenue venue, long freeBytes) {
        try (var probe = venue.trader(NORTH)) {
            List<String> symbols = List.of(venue.newSymbol(), venue.newSymbol());
            symbols.forEach(symbol -> probe.ask(cancel("c", "none", symbol)).has("20007=RESERVED"));
            venue.leaveFreeOnEveryDisk(freeBytes);
            int tries = 0;
            for (String symbol : symbols) {
                do {
                    assertThat(++tries).isLessThan(600);
                    RawClient.pause(50);
                    probe.send(cancel("c" + tries, "none" + tries, symbol));
                } while (!probe.next().get(20020).equals("DISK_FULL"));
            }
        }
    }
}
