package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that name an order by an ID which has had no ack. */
public class ChainsTest extends SharedVenue {
    @Test
    void aStatusRequestWaitsForTheOrderThatItNames() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            for (int i = 0; i < 50; i++) {
                sendTogether(client, order("o" + i, 1, symbol, "buy", "1", "5"), status("o" + i, symbol));
                client.next().has("150=0|11=o" + i);
                client.next().has("150=I|39=0|11=o" + i);
            }
        }
    }

    @Test
    void theIdOfARejectedReplaceStillNamesItsOrder() {
        String symbol = venue().newSymbol();
        try (var client = venue().rival(NORTH)) {
            client.ask(order("a", 200, symbol, "buy", "1", "5")).has("150=0");
            venue().operator().change(List.of(new Setting.Rate(2, 1)));
            String replace = "35=G|11=r%d|41=a|1=200|40=2|38=1|44=6|55=" + symbol;
            int rejected = 0;
            do {
                assertThat(++rejected).isLessThan(1000);
                client.send(replace.formatted(rejected));
            } while (!client.next().get(20020).equals("RATE_LIMIT"));

            client.ask("35=H|54=1|1=200|11=r" + rejected + "|55=" + symbol).has("150=I|39=0");
            client.ask("35=F|11=c|1=200|41=r" + rejected + "|55=" + symbol).has("150=4|20010=a");
        } finally {
            venue().operator().change(List.of(new Setting.Rate(2, 0)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"5.01", "1e2"})
    void anInvalidReplaceKeepsItsOrderThoughTheIdThatItNamedIsUsedAgain(String badPrice) {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(order("z", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace("r1", "a", symbol, badPrice));
            client.ask(replace("r2", "r1", symbol, badPrice));
            client.ask(replace("r1", "z", symbol, "6")).has("150=5");

            client.ask(cancel("c", "r2", symbol)).has("150=4|20010=a");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"5.01", "1e2"})
    void anInvalidDuplicateOfAWaitingReplaceDoesNotTurnACancelToItsOrder(String badPrice) {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH)) {
            owner.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            owner.ask(order("z", 1, symbol, "buy", "1", "5")).has("150=0");
            owner.ask(replace("p", "a", symbol, "6")).has("150=5");

            sendTogether(
                    other,
                    replace("r", "p", symbol, "7"),
                    replace("r", "z", symbol, badPrice),
                    cancel("c", "r", symbol));

            answerTo("c", other).has("150=4|20010=a");
        }
    }

    @Test
    void origClOrdIdIsTheOrdersLastAcceptedIdLiveAndInAReplay() {
        String symbol = venue().newSymbol();
        var client = venue().trader(NORTH);
        List<Received> live = new ArrayList<>();
        live.add(client.ask(order("a", 1, symbol, "buy", "1", "5")));
        client.ask(replace("failed", "a", symbol, "5.01")).has("35=9");
        live.add(client.ask(cancel("c1", "failed", symbol)).has("150=4|41=a"));
        live.add(client.ask(order("offer", 2, symbol, "sell", "1", "9")));
        live.add(client.ask(order("b", 1, symbol, "buy", "1", "5") + "|18=6"));
        live.add(client.ask(replace("b2", "b", symbol, "6")).has("150=5|41=b"));
        live.add(client.ask(replace("crosses", "b", symbol, "9")).has("35=9|39=0|41=b2"));
        live.add(client.ask(cancel("c2", "crosses", symbol)).has("150=4|41=b2"));
        live.add(client.ask(cancel("late", "b2", symbol)).has("35=9|39=4|41=b2"));
        try (var stranger = venue().trader(WEST)) {
            stranger.ask(cancel("later", "b", symbol)).has("35=9|39=4|41=b2");
        }
        client.logOut();

        try (var again = new RawClient(venue().address(SOUTH), client.session)) {
            again.logOn(ACME_KEY, "20030=Y").has("35=A");
            live.forEach(report -> again.next().has("11=%s|41=%s".formatted(report.get(11), report.get(41))));
        }
    }

    @Test
    void aGatewayThatNeverSawAFilledOrderGivesItsLastAcceptedId() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH)) {
            owner.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            owner.ask(replace("b", "a", symbol, "6")).has("150=5");
            owner.ask(order("taker", 2, symbol, "sell", "2", "6")).has("150=0");

            other.ask(cancel("late", "a", symbol)).has("35=9|39=2|41=b");
        }
    }

    @Test
    void theSameIdUnderAnotherSymbolDoesNotHoldACancelUp() {
        String symbol = venue().newSymbol();
        String other = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(order("b", 1, other, "buy", "1", "5")).has("150=0");

            sendTogether(
                    client, replace("r", "b", other, "6"), replace("r", "a", symbol, "5.01"), cancel("c", "r", symbol));

            answerTo("c", client).has("150=4|20010=a");
        }
    }

    @Test
    void anInvalidReplaceThatNamesItsOwnUsedIdGetsTheFirstReport() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");

            client.ask(replace("a", "a", symbol, "5.01")).has("35=8|150=0");
        }
    }

    @Test
    void theIdOfAnInvalidReplaceStillNamesItsOrder() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace("r", "a", symbol, "5.01")).has("35=9|39=0");

            client.ask(cancel("c", "r", symbol)).has("150=4|20010=a");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1=1|55=%s|40=2|38=2|44=6|110=4",
                "1=1|55=%s|40=2|38=2|44=1e2",
                "1=1|55=%s|40=2|38=2",
                "1=1|55=%s|40=2|38=2|44=6|354=9|355=short",
                "1=1|40=2|38=2|44=6",
                "1=1|55=TYPO|40=2|38=2|44=6",
                "1=200|55=%s|40=2|38=2|44=6"
            })
    void soDoesThatOfOneWhichCouldNotBeRead(String rest) {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            assertThat(client.ask("35=G|11=r|41=a|" + rest.formatted(symbol)).get(35))
                    .isIn("3", "j");

            client.ask(cancel("c", "r", symbol)).has("150=4|20010=a");
        }
    }

    @Test
    void aReplaceThatCouldNotBeReadNamesNothingUnderAnotherSymbolOrOnceItsIdIsUsedAgain() {
        String symbol = venue().newSymbol();
        String other = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace("r1", "a", other, "1e2")).has("35=3");
            client.ask(replace("r2", "a", "TYPO", "6")).has("35=j");
            client.ask(order("r2", 1, symbol, "buy", "1", "5") + "|354=9|355=short")
                    .has("35=3");

            client.ask(cancel("c1", "r1", symbol)).has("35=9|20007=RESERVED");
            client.ask(cancel("c2", "r2", symbol)).has("35=9|20007=RESERVED");
        }
    }

    @Test
    void afterAReconnectAFailedIdCancelsNothingAndTheFirstIdIsNeeded(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            try (var owner = venue.trader(NORTH)) {
                owner.ask(order("a", 1, "S2", "buy", "1", "5")).has("150=0");
            }
            venue.restartEnginesWith(List.of(0));
            venue.restartGateway(SOUTH);
            try (var client = venue.trader(SOUTH)) {
                client.send(replace("r", "a", "s2", "6"));
                client.next().has("35=j|20020=UNREACHABLE").says("whether the symbol is listed");
            }
            venue.restartEnginesWith(List.of(0, 1));

            try (var again = venue.trader(SOUTH)) {
                again.ask(cancel("c1", "r", "S2")).has("35=9|102=1|37=NONE|20007=RESERVED");
                again.ask(cancel("c2", "r", "S2") + "|20010=a").has("150=4|20010=a");
            }
        }
    }

    @Test
    void anInvalidReplaceGivesItsIdUpToAnOrderThatIsNeverSequenced() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace("r", "a", symbol, "5.01")).has("35=9|39=0");
            client.ask(order("r", 1, symbol, "buy", "1", "5") + "|110=4").has("35=3");

            client.ask(cancel("c", "r", symbol)).has("35=9|20007=RESERVED");
            client.ask(status("a", symbol)).has("150=I|39=0");
        }
    }

    @Test
    void ofTwoInvalidReplacesWithOneIdTheLaterNamesItsOrder() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace("r", "a", symbol, "5.01")).has("35=9|39=0");
            client.ask(replace("r", "b", "TYPO", "6"));

            client.ask(cancel("c", "r", symbol)).has("150=4|20010=b");
        }
    }

    @Test
    void theIdOfAnInvalidReplaceNamesNothingOnAnotherConnection() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(NORTH)) {
            owner.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            owner.ask(replace("offTick", "a", symbol, "5.01")).has("35=9|39=0");
            owner.ask(replace("otherSide", "a", symbol, "6") + "|54=2").has("35=9|39=0");

            other.ask(cancel("c1", "offTick", symbol)).has("35=9|20007=RESERVED");
            other.ask(cancel("c2", "otherSide", symbol)).has("35=9|20007=RESERVED");
            owner.ask(status("a", symbol)).has("150=I|39=0");
        }
    }

    @Test
    void anotherSessionsInvalidReplaceDoesNotTurnACancelToItsOrder() {
        String symbol = venue().newSymbol();
        try (var first = venue().trader(NORTH);
                var second = venue().trader(NORTH)) {
            first.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            second.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0");
            first.ask(replace("r", "a", symbol, "5.01")).has("35=9|39=0");
            second.ask(replace("r", "b", symbol, "5.01")).has("35=9|39=0");

            first.ask(cancel("c", "r", symbol)).has("150=4|20010=a");
        }
    }

    @Test
    void anOrderThatTookTheIdOfAnInvalidReplaceElsewhereIsLeftAlone() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH);
                var other = venue().trader(SOUTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace("r", "a", symbol, "5.01")).has("35=9|39=0");
            other.ask(order("r", 1, symbol, "buy", "1", "5")).has("150=0");

            client.ask(cancel("c", "r", symbol)).has("35=j|380=0").says("no order was touched");
            client.ask(cancel("c", "r", symbol) + "|20010=a").has("150=4|20010=a");
            other.ask(status("r", symbol)).has("150=I|39=0");
        }
    }

    @Test
    void theIdOfAReplaceThatWasLostWithItsGatewayStillNamesItsOrder() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.ask(order("a", 1, symbol, "buy", "1", "5"));
        first.ask(replace("r1", "a", symbol, "6"));
        first.logOut();

        try (var again = new RawClient(venue().address(SOUTH), first.session)) {
            again.number = first.number + 1;
            long wanted = Long.parseLong(again.logOn(ACME_KEY, "789=99").get(789));
            again.number = wanted;
            again.send("35=4|43=Y|123=Y|36=" + first.number);
            again.number = first.number;
            String lost = again.frame(replace("r2", "r1", symbol, "7") + "|43=Y");
            again.number++;
            again.sendBytes(lost + again.frame(cancel("c", "r2", symbol)));

            List<Received> answers = List.of(again.next(), again.next());
            assertThat(answers).anySatisfy(answer -> answer.has("379=r2|20020=IN_DOUBT"));
            assertThat(answers).anySatisfy(answer -> answer.has("150=4|11=c|20010=a"));
        }
    }

    @Test
    void aNewThatReusesTheIdOfAReplaceDoesNotHideItsChain() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(SOUTH);
                var other = venue().trader(NORTH)) {
            owner.ask(order("a", 1, symbol, "buy", "1", "5"));
            owner.ask(replace("b", "a", symbol, "6")).has("150=5");

            sendTogether(other, order("b", 1, symbol, "buy", "1", "5"), cancel("c", "b", symbol));

            // A repeat comes from the primary's lookup, and has no place among the reports.
            List<Received> answers = Stream.of(other.next(), other.next())
                    .sorted(Comparator.comparing(answer -> answer.get(11)))
                    .toList();
            answers.get(0).has("150=5|97=Y|11=b");
            answers.get(1).has("150=4|11=c|20010=a");
            other.ask(order("last", 1, symbol, "buy", "1", "5")).has("150=0|11=last");
        }
    }

    @Test
    void norDoesItsRepeatOnceThatHasCome() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(SOUTH);
                var other = venue().trader(NORTH)) {
            owner.ask(order("a", 1, symbol, "buy", "1", "5"));
            owner.ask(replace("b", "a", symbol, "6")).has("150=5");

            other.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=5|97=Y|11=b");

            other.ask(cancel("c", "b", symbol)).has("150=4|11=c|20010=a");
        }
    }

    @Test
    void replacesThatNameEachOtherAreAnswered() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(replace("x", "y", symbol, "5")).has("35=9|39=8");
            client.ask(replace("y", "x", symbol, "5")).has("35=9|39=8");
            client.ask(cancel("c", "x", symbol)).has("35=9|39=8|37=NONE");
        }
    }

    @Test
    void aNewThatPassesACancelWithItsIdLeavesNeitherUnanswered() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(SOUTH)) {
            for (int i = 0; i < 20; i++) {
                sendTogether(client, cancel("x" + i, "gone" + i, symbol), order("x" + i, 1, symbol, "buy", "1", "5"));
                client.next().has("11=x" + i);
                client.next().has("11=x" + i);
            }
        }
    }

    public static String replace(String id, String named, String symbol, String price) {
        return "35=G|11=%s|41=%s|1=1|55=%s|40=2|38=2|44=%s".formatted(id, named, symbol, price);
    }

    static String cancel(String id, String named, String symbol) {
        return "35=F|11=%s|41=%s|1=1|55=%s".formatted(id, named, symbol);
    }

    static String status(String id, String symbol) {
        return "35=H|54=1|1=1|11=%s|55=%s".formatted(id, symbol);
    }

    private static Received answerTo(String id, RawClient client) {
        Received answer = client.next();
        while (!answer.get(11).equals(id) && !answer.get(379).equals(id)) {
            answer = client.next();
        }
        return answer;
    }

    private static void sendTogether(RawClient client, String... messages) {
        client.sendBytes(Arrays.stream(messages).map(client::frame).collect(Collectors.joining()));
    }
}
