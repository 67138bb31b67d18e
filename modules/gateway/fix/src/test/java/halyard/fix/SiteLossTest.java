package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteLossTest {
    @ParameterizedTest(name = "published settings: {0}")
    @ValueSource(booleans = {true, false})
    void aStockInitiatorLosesNoReportAndMakesNoSecondOrder(boolean published, @TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var seller = venue.rival(SOUTH);
                var cable = cableToNorth(venue);
                var client = new StockInitiator(
                        folder.resolve("store"),
                        List.of(cable.address, venue.address(SOUTH), venue.address(WEST)),
                        published ? StockInitiator.published() : StockInitiator.defaults())) {
            String symbol = venue.newSymbol();
            String other = venue.newSymbol();
            seller.ask(order("offer", 200, other, "sell", "10", "5"));
            client.send(order("resting", 1, symbol, "buy", "3", "5"));
            client.send("35=G|11=moved|41=resting|1=1|54=1|38=3|40=2|44=6|55=" + symbol);
            client.await("150=5|11=moved");

            cable.losesAnswers = true;
            client.send(order("unanswered", 1, other, "buy", "1", "5"));
            seller.next().has("150=F|11=offer");
            cable.losesRequests = true;
            client.send(order("undelivered", 1, other, "buy", "2", "5"));
            venue.lose(NORTH);
            seller.ask(order("meanwhile", 200, symbol, "sell", "1", "6")).has("150=0");
            seller.next().has("150=F");

            client.await("150=F|11=moved").has("14=1.0|151=2.0|6=6.00");
            client.await("150=F|11=unanswered").has("39=2|97=Y");
            client.await("35=j|379=undelivered").has("380=4|20020=IN_DOUBT");
            client.send(order("undelivered", 1, other, "buy", "2", "5"));
            client.await("150=F|11=undelivered").has("39=2");
            client.send("35=F|11=done|41=moved|1=1|54=1|55=" + symbol);
            client.await("150=4|11=done").has("41=moved|14=1.0");

            seller.next().has("150=F|11=offer");
            seller.ask("35=H|11=offer|54=2|1=200|55=" + other).has("150=I|14=3.0");
            var execIds = new HashSet<String>();
            for (Received report : client.received) {
                if (report.get(35).equals("8") && !execIds.add(report.get(17))) {
                    report.has("97=Y");
                }
            }
            assertThat(execIds).hasSize(8);
            assertThat(client.complaints).isEmpty();
        }
    }

    @Test
    void aGatewayThatReachesNoShardRejectsAndThenRefusesConnectionsUntilItDoes(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            List.of(Site.values()).forEach(venue::stopEngine);
            RawClient.pause(200);

            client.send(order("b", 1, symbol, "buy", "1", "5"));

            Received reject = client.next().has("35=j|380=4|372=D|379=b");
            assertThat(reject.get(20020)).isIn("NO_PRIMARY", "UNREACHABLE", "IN_DOUBT");
            client.next().has("35=5").says("use another");
            // The port may take a moment to close, but nobody logs on meanwhile.
            assertThatThrownBy(() -> {
                        for (int dials = 0; dials < 100; dials++) {
                            try (var late = new RawClient(venue.address(NORTH), client.session)) {
                                assertThatThrownBy(() -> late.logOn(TestVenue.ACME_KEY, "141=Y"))
                                        .isInstanceOf(UncheckedIOException.class);
                            }
                            RawClient.pause(10);
                        }
                    })
                    .hasCauseInstanceOf(ConnectException.class);
            List.of(Site.values()).forEach(venue::startEngine);
            venue.trader(NORTH).logOut();
        }
    }

    @Test
    void aStatusRequestIsNotAnsweredBeforeTheOrderThatItNames(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var first = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            Received ack = first.ask(order("a", 1, symbol, "buy", "1", "5"));
            Site leader = Site.owning(Integer.parseInt(ack.get(20001)));
            try (var client = venue.trader(leader == NORTH ? SOUTH : NORTH)) {
                client.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0");
                var thaw = venue.freezeEngine(leader);

                client.send(order("c", 1, symbol, "buy", "1", "5"));
                client.send(ChainsTest.status("c", symbol));
                Received answer = client.next();
                thaw.complete(true);

                assertThat(answer.get(150)).isNotEqualTo("I");
            }
        }
    }

    @Test
    void aResentReduceGetsItsFirstOutcomeThoughItsOrderCanNotBeLookedUpInTime(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var first = venue.trader(Site.WEST)) {
            String symbol = venue.newSymbol();
            Received ack = first.ask(order("a", 1, symbol, "buy", "2", "5"));
            first.ask(ChainsTest.replace("b", "a", symbol, "6")).has("150=5");
            String reduce = ChainsTest.cancel("c", "b", symbol) + "|20012=1";
            first.ask(reduce).has("35=8|151=1.0");
            Site leader = Site.owning(Integer.parseInt(ack.get(20001)));
            try (var client = venue.trader(leader)) {
                client.ask(order("d", 1, symbol, "buy", "1", "5")).has("150=0");
                var thaw = venue.freezeEngine(leader);

                client.send(reduce.replace("35=F", "35=F|97=Y"));
                Received answer = client.next();
                thaw.complete(true);

                answer.has("35=8|11=c|151=1.0");
            }
        }
    }

    @Test
    void aCancelWhoseLookupIsUnansweredIsHeldAndNothingIsBlamedOnLoad(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var owner = venue.trader(SOUTH);
                var other = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            owner.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            other.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0");
            var thaw = venue.freezeEngines();

            other.send("35=F|11=c|41=a|1=1|55=" + symbol);
            other.send("35=G|11=r|41=a|1=1|55=" + symbol + "|40=2|44=6|38=1");
            Received first = other.next();
            thaw.complete(true);

            assertThat(first.has("35=j|379=r").get(20020)).isIn("NO_PRIMARY", "UNREACHABLE");
            other.next().has("35=8|150=4|11=c");
        }
    }

    @Test
    void aCancelWhosePrimaryStaysSilentIsInDoubtAndItsResendIsCarriedOut(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var owner = venue.trader(SOUTH);
                var other = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            owner.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            other.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0");
            var thaw = venue.freezeEngines();

            other.send(ChainsTest.cancel("c", "a", symbol));
            Received answer = other.next();
            thaw.complete(true);

            answer.has("35=j|379=c|20020=IN_DOUBT");
            try (var again = venue.trader(NORTH)) {
                again.ask(ChainsTest.cancel("c", "a", symbol)).has("35=8|150=4|11=c");
            }
        }
    }

    /** An initiator whose first Logon was refused would go on without the cable, so this waits until North takes them. */
    private static Cable cableToNorth(TestVenue venue) throws IOException {
        venue.rival(NORTH).close();
        return new Cable(venue.address(NORTH));
    }
}
