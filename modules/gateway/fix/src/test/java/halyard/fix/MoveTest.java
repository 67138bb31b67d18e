package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MoveTest extends SharedVenue {
    private static final String PASSED = "a later connection has the session";

    @Test
    void aLogonOutranksAnEarlierLibraryThatHasNotActed() {
        int session = venue().newSession();

        String fate = venue().sendOrderOutsideFix(session, true, () -> {
            try (var next = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, session)) {
                next.ask(order("later-" + session, 1, "S2", "buy", "1", "5")).has("150=0");
                enter(next, "again-" + session);
            }
        });

        assertThat(fate).isEqualTo(PASSED);
    }

    @Test
    void aLibraryOutranksAnEarlierLogon() {
        try (var old = venue().trader(SOUTH)) {
            enter(old, "first-" + old.session);

            assertThat(venue().sendOrderOutsideFix(old.session, true, () -> {})).isEqualTo("acked");

            logoutOf(old).says(PASSED);
        }
    }

    @Test
    void aLogonWhileShard0IsAwayPlacesNoOrderAndIsToldWhenThatIsBack(@TempDir Path folder) throws InterruptedException {
        try (var venue = new TestVenue(folder)) {
            try (var earlier = venue.trader(NORTH)) {
                earlier.ask(order("a", 1, "S2", "buy", "1", "5")).has("150=0");
            }
            venue.restartEnginesWith(List.of(1));
            try (var client = RawClient.loggedOn(venue.address(NORTH), ACME_KEY, 71)) {
                client.ask(order("b", 1, "S2", "buy", "1", "5")).has("35=j|379=b");

                List.of(Site.values()).forEach(site -> venue.startEngine(site, List.of(0)));

                logoutOf(client).says("shard 0 is back");
            }
        }
    }

    @Test
    void whatAFrozenGatewayHadNotReadIsNotSequencedBehindTheNextConnection() throws InterruptedException {
        String symbol = venue().newSymbol();
        try (var old = venue().trader(SOUTH);
                var next = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, old.session)) {
            CompletableFuture<Boolean> thaw = venue().freezeGateway(SOUTH);
            try {
                old.send(order("first", 1, symbol, "buy", "1", "5"));
                next.ask(order("second", 1, symbol, "buy", "1", "5")).has("150=0|11=second");
            } finally {
                thaw.complete(true);
            }

            // The gateway may hear of the next connection before it reads the order.
            Received message = old.next();
            for (; !message.get(35).equals("5"); message = old.next()) {
                message.has(message.get(35).equals("j") ? "379=first|20020=OVERLOAD" : "35=8|11=second");
            }
            message.has("58=" + PASSED);
            next.ask(order("first", 1, symbol, "buy", "2", "5")).has("150=0|11=first|38=2.0");
        }
    }

    /** On the first shard. It skips the reports of the session's other orders. */
    private static void enter(RawClient client, String id) {
        Received answer = client.ask(order(id, 1, "S1", "buy", "1", "5"));
        while (answer.get(11).startsWith("other-")) {
            answer = client.next();
        }
        answer.has("150=0|11=" + id);
    }

    private static Received logoutOf(RawClient client) {
        Received message = client.next();
        while (!message.get(35).equals("5")) {
            message = client.next();
        }
        return message;
    }
}
