package halyard.fix;

import static halyard.fix.ChainsTest.cancel;
import static halyard.fix.ChainsTest.replace;
import static halyard.fix.ChainsTest.status;
import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a client that drops repeated ExecIDs comes to believe of its orders. */
class OrderStateTest extends SharedVenue {
    private static final int MANY_FILLS = 40_000;

    @Test
    void anInvalidOrderThatIsAskedForAgainHasNoStatus() {
        String symbol = venue().newSymbol();
        String dropped = order("dropped", 1, "NOSUCH", "buy", "1", "5");
        String mended = order("mended", 1, "NOSUCH", "buy", "1", "5");
        var first = venue().trader(NORTH);
        first.confirms = false;
        first.ask(dropped).has("150=8");
        first.ask(mended).has("150=8");
        first.ask(order("mended", 1, symbol, "buy", "1", "5") + "|59=3").has("150=0");
        first.close();

        try (var again = new RawClient(venue().address(SOUTH), first.session)) {
            again.number = 5;
            again.logOn(ACME_KEY, "789=9").has("35=A|789=1");
            again.next().has("150=0|11=mended");
            again.next().has("150=4|11=mended");
            again.number = 1;
            again.send("35=4|43=Y|123=Y|36=2");
            again.ask(dropped + "|43=Y").has("35=j|380=0|379=dropped");
            again.ask(mended + "|43=Y").has("35=j|380=0|379=mended");
        }
    }

    @Test
    void eachStatusReportHasAnExecIdOfItsOwn() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5"));
            assertThat(client.ask(status("a", symbol)).has("150=I").get(17))
                    .isNotEqualTo(client.ask(status("a", symbol)).has("150=I").get(17));
        }
    }

    @Test
    void aCancelBehindALongReplayIsReportedLast() {
        String symbol = venue().newSymbol();
        RawClient first = missManyFills(symbol);

        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session);
                var watcher = venue().trader(SOUTH)) {
            again.send(cancel("c", "a", symbol));
            while (!watcher.ask(status("a", symbol)).get(39).equals("4")) {
                RawClient.pause(50);
            }
            Set<String> had = new HashSet<>();
            String lastKept = "";
            for (boolean inPlace = false; !inPlace; ) {
                Received report = again.nextUnchecked();
                lastKept = report.get(35).equals("8") && had.add(report.get(17)) ? report.get(39) : lastKept;
                inPlace = report.get(150).equals("4") && !report.get(20004).isEmpty();
            }
            assertThat(lastKept).isEqualTo("4");
        }
    }

    @Test
    void soIsANewOrder() {
        String symbol = venue().newSymbol();
        RawClient first = missManyFills(symbol);

        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session)) {
            again.send(order("b", 1, symbol, "buy", "1", "4"));
            requireManyFillsBefore("b", again);
        }
    }

    @Test
    void soIsTheRepeatOfAnotherSessionsOrder() {
        String symbol = venue().newSymbol();
        RawClient first = missManyFills(symbol);
        String order = order("b", 1, symbol, "buy", "1", "4");
        try (var other = venue().trader(NORTH)) {
            other.ask(order).has("150=0");
        }

        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session)) {
            again.send(order + "|97=Y");
            requireManyFillsBefore("b", again);
        }
    }

    private static void requireManyFillsBefore(String id, RawClient client) {
        RawClient.pause(1000); // The replay waits for its reader.
        for (int fills = 0; fills < MANY_FILLS; ) {
            Received report = client.nextUnchecked();
            assertThat(report.get(11)).as("after %d older reports", fills).isNotEqualTo(id);
            fills += report.get(150).equals("F") ? 1 : 0;
        }
    }

    @Test
    void aCancelFromAnotherSessionHasTheOrdersPriceAndQuantity() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH)) {
            owner.ask(order("a", 1, symbol, "buy", "2", "5"));

            other.ask(cancel("c", "a", symbol)).has("150=4|38=2.0|40=2|44=5.00");
        }
    }

    @Test
    void aReplayedRefusalOfAnOrderThatAnotherSessionCancelledStillSaysSo() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.confirms = false;
        try (var far = venue().trader(WEST);
                var near = venue().trader(SOUTH)) {
            for (String id : List.of("x", "y")) {
                first.ask(order(id, 1, symbol, "buy", "1", "5")).has("150=0");
                (id.equals("x") ? far : near)
                        .ask(cancel(id + "-by-other", id, symbol))
                        .has("150=4");
                first.ask(cancel(id + "-late", id, symbol)).has("35=9|39=4");
            }
        }
        first.close();

        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session)) {
            Received report = again.nextUnchecked();
            while (!report.get(11).equals("y-late")) {
                report = again.nextUnchecked();
            }
            report.has("35=9|39=4");
        }
    }

    @Test
    void termsThatAnotherSessionHasReplacedAreNotReportedAsTheyWere() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH)) {
            owner.ask(order("a", 1, symbol, "buy", "2", "5"));
            other.ask(replace("r", "a", symbol, "6")).has("150=5");

            Received cancelled = owner.ask(cancel("c", "a", symbol)).has("150=4|41=r");

            assertThat(cancelled.get(44)).isEqualTo("6.00");
        }
    }

    @Test
    void aReplayedRefusalDoesNotMakeAFilledOrderLive() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.confirms = false;
        Set<String> had = new HashSet<>();
        try (var seller = venue().rival(NORTH)) {
            seller.ask(order("offer", 200, symbol, "sell", "1", "9"));
            had.add(first.ask(order("a", 1, symbol, "buy", "2", "5") + "|18=6").get(17));
            first.ask(replace("r", "a", symbol, "9")).has("35=9|39=0");
            seller.ask(order("hit", 200, symbol, "sell", "2", "5"));
            had.add(first.next().has("39=2").get(17));
        }
        first.close();

        String lastKept = "2";
        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session)) {
            for (boolean replayed = false; !replayed; ) {
                Received report = again.nextUnchecked();
                boolean isKept = report.get(35).equals("9") || (report.get(35).equals("8") && had.add(report.get(17)));
                lastKept = isKept ? report.get(39) : lastKept;
                replayed = report.get(150).equals("F");
            }
        }
        assertThat(lastKept).as("the status that the two rules leave").isEqualTo("2");
    }

    @Test
    void anotherSessionsOrderHasItsTermsComparedAndItsEndLookedUp() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH);
                var seller = venue().rival(WEST)) {
            String id = owner.ask(order("a", 1, symbol, "buy", "2", "5")).get(37);
            other.ask(replace("r", "a", symbol, "6") + "|54=2").has("35=9|39=0").says("only Price and OrderQty");

            seller.ask(order("s", 200, symbol, "sell", "2", "5"));
            owner.next().has("39=2");
            other.ask(cancel("c", "a", symbol)).has("35=9|39=2|102=0|37=" + id);
        }
    }

    @Test
    void aRefusalThatWaitsForItsOrdersEndKeepsItsPlaceAmongTheReports() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(SOUTH);
                var client = venue().trader(NORTH)) {
            owner.ask(order("gone", 1, symbol, "buy", "1", "5") + "|59=3");
            client.ask(order("offer", 2, symbol, "sell", "1", "5"));

            client.sendBytes(client.frame(replace("r", "gone", symbol, "6"))
                    + client.frame(order("bid", 1, symbol, "buy", "1", "5")));

            client.next().has("35=9|11=r|39=4|20004=2");
            client.next().has("150=0|11=bid|20004=3");
            assertThat(List.of(client.next(), client.next()))
                    .allSatisfy(fill -> fill.has("150=F|39=2|31=5.00|32=1.0|6=5.00"))
                    .map(fill -> fill.get(11))
                    .containsExactlyInAnyOrder("bid", "offer");
        }
    }

    @Test
    void theRepeatOfAReplaceHasItsFirstAveragePrice() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH);
                var seller = venue().rival(WEST)) {
            client.ask(order("a", 1, symbol, "buy", "2", "5"));
            seller.ask(order("s1", 200, symbol, "sell", "0.5", "5"));
            client.next().has("150=F");
            client.ask(replace("r", "a", symbol, "6")).has("150=5|6=5.00");
            seller.send(order("s2", 200, symbol, "sell", "0.5", "6"));
            client.next().has("150=F|6=5.50");

            client.ask(replace("r", "a", symbol, "6")).has("150=5|97=Y|6=5.00");
        }
    }

    @Test
    void anotherSessionsReplaceLeavesTheAveragePriceAndTheClOrdIdRight() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH);
                var seller = venue().rival(WEST)) {
            owner.ask(order("a", 1, symbol, "buy", "2", "5"));
            seller.ask(order("s1", 200, symbol, "sell", "0.5", "5"));
            owner.next().has("150=F");

            other.ask(replace("r", "a", symbol, "6")).has("150=5|6=5.00");
            seller.send(order("s2", 200, symbol, "sell", "0.5", "6"));
            owner.next().has("150=F|11=r");
        }
    }

    /** Returns a client that logged out before its order "a" traded. */
    private RawClient missManyFills(String symbol) {
        var first = venue().trader(NORTH);
        first.ask(order("a", 1, symbol, "buy", "30000", "5"));
        first.logOut();
        try (var seller = venue().rival(NORTH)) {
            for (int sold = 0, id = 0; sold < MANY_FILLS; ) {
                int batch = Math.min(200, MANY_FILLS - sold);
                for (int i = 0; i < batch; i++) {
                    seller.send(order("s" + id++, 200, symbol, "sell", "0.5", "5"));
                }
                sold += seller.countFills(batch);
            }
        }
        return first;
    }
}
