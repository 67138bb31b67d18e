package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateOrdersTest {
    private static final DateTimeFormatter FORMAT = DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS");
    private static final long START_NS = System.nanoTime();

    @Test
    void aFrozenGatewayRejectsTheOrdersThatWaited(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.ask(order("resting", 1, symbol, "buy", "1", "5")).has("150=0");

            CompletableFuture<Boolean> thaw = venue.freezeGateway(NORTH);
            client.send(order("late", 1, symbol, "buy", "1", "5"));
            RawClient.pause(1100);
            thaw.complete(true);

            client.next().has("35=j|379=late|20020=OVERLOAD");
            client.ask(order("late", 1, symbol, "buy", "1", "5")).has("150=0");
        }
    }

    @Test
    void anOrderThatWasHeldUpOnItsWayIsRejected(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("resting", 1, symbol, "buy", "1", "5")).has("150=0");

            String heldUp = client.frame(order("late", 1, symbol, "buy", "1", "5"));
            RawClient.pause(2500);
            client.sendBytes(heldUp);

            client.next().has("35=j|379=late|20020=OVERLOAD");
            client.ask(order("late", 1, symbol, "buy", "1", "5")).has("150=0");
        }
    }

    @Test
    void aStampThatHappensToBeAWholeSecondEarnsNoMoreTime(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> "20270105-07:00:01.500";
            client.expectNothingMore();

            client.clock = () -> "20270105-07:00:00.000";
            client.send(order("late", 1, symbol, "buy", "1", "5"));

            client.next().has("35=j|379=late|20020=OVERLOAD");
        }
    }

    @Test
    void aReduceKeepsItsDeadlineWhileItsConnectionIsShed(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("resting", 1, symbol, "buy", "10", "5")).has("150=0");
            String late = ChainsTest.cancel("r", "resting", symbol) + "|20012=1|43=Y|122="
                    + timeAt(Duration.ofHours(5).minusSeconds(3));
            // Only a duplicate can be written again as it is, and so faster than any gateway reads.
            String duplicates = client.frame("35=0|43=Y").repeat(500);

            int reduces = 2000; // The first 1,024 count as a burst.
            for (int i = 0; i < reduces; i++) {
                client.sendBytes(duplicates + client.frame(late));
            }

            for (int i = 0; i < reduces; i++) {
                client.next().has("35=j|379=r");
            }
        }
    }

    @Test
    void aShedOrderThatIsResentIsTheOneThatItsReplaceNamed(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("resting", 1, symbol, "buy", "1", "5")).has("150=0");
            String heldUp = client.frame(order("a", 1, symbol, "buy", "1", "5"))
                    + client.frame(ChainsTest.replace("b", "a", symbol, "6"));
            RawClient.pause(2500);
            client.sendBytes(heldUp);
            client.next().has("35=j|379=a|20020=OVERLOAD");
            client.next().has("35=j|379=b|20020=OVERLOAD");
            client.ask(order("a", 1, symbol, "buy", "1", "5") + "|97=Y").has("150=0");

            client.ask(ChainsTest.cancel("c", "b", symbol)).has("150=4|20010=a");
        }
    }

    @Test
    void aShedReplaceGivesItsIdUpToAShedOrder(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            String heldUp = client.frame(ChainsTest.replace("n", "a", symbol, "6"))
                    + client.frame(order("n", 1, symbol, "buy", "1", "5"));
            RawClient.pause(2500);
            client.sendBytes(heldUp);
            client.next().has("35=j|20020=OVERLOAD");
            client.next().has("35=j|20020=OVERLOAD");

            client.ask(ChainsTest.cancel("c", "n", symbol)).has("35=9|20007=RESERVED");
        }
    }

    @Test
    void aReplaceThatIsShedAgainWhenItIsResentStillNamesItsOrderAtOnce(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(ChainsTest.replace("p", "a", symbol, "6")).has("150=5");
            String first = client.frame(ChainsTest.replace("n", "p", symbol, "7"));
            String again = client.frame(ChainsTest.replace("n", "p", symbol, "7") + "|97=Y");
            RawClient.pause(2500);
            client.sendBytes(first + again);
            client.next().has("35=j|20020=OVERLOAD");
            client.next().has("35=j|20020=OVERLOAD");

            client.send(ChainsTest.cancel("c", "n", symbol));
            client.next().has("150=4|20010=a");
        }
    }

    @Test
    void anOrderThatIsNoDuplicateIsAsOldAsItsSendingTime(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("first", 1, symbol, "buy", "1", "5")).has("150=0");
            String longAgo = "|122=" + timeAt(Duration.ofHours(4));

            client.ask(order("a", 1, symbol, "buy", "1", "5") + longAgo).has("150=0");
            client.ask(order("b", 1, symbol, "buy", "1", "5") + "|43=N|97=Y" + longAgo)
                    .has("150=0");
        }
    }

    @Test
    void aDuplicateIsAsOldAsItsFirstSending(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            String again = "|43=Y|122=" + timeAt(Duration.ofHours(5).minusSeconds(3));

            client.send(order("late", 1, symbol, "buy", "1", "5") + again);
            client.next().has("35=j|379=late");
        }
    }

    @Test
    void aClockThatIsSetBackCostsOneReject(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");

            client.clock = () -> timeAt(Duration.ofHours(4));
            client.send(order("b", 1, symbol, "buy", "1", "5"));
            client.next().has("35=j|20020=OVERLOAD");
            client.send(order("b", 1, symbol, "buy", "1", "5"));
            client.next().has("150=0");
        }
    }

    @Test
    void aClockThatStopsOnAWholeSecondCostsOneToo(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.clock = () -> "20270105-07:00:00";
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");

            RawClient.pause(2200);
            client.send(order("b", 1, symbol, "buy", "1", "5"));
            client.next().has("35=j|20020=OVERLOAD");
            RawClient.pause(2200);

            client.send(order("b", 1, symbol, "buy", "1", "5"));
            client.next().has("150=0");
        }
    }

    @Test
    void aSmallStepBackIsAskedAbout(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            client.clock = () -> timeAt(Duration.ofHours(5));
            client.ask("35=1|112=before").has("35=0");

            client.clock = () -> timeAt(Duration.ofHours(5).minusMillis(600));
            client.send("35=1|112=after");

            Received next = client.nextOfAnyType();
            while (next.get(112).startsWith("receipt")) {
                next = client.nextOfAnyType();
            }
            assertThat(next.get(112)).startsWith("clock");
        }
    }

    @Test
    void aConstantSendingTimeFromAnotherDayCostsNone(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            RawClient.pause(2200);

            client.send(order("a", 1, venue.newSymbol(), "buy", "1", "5"));
            client.next().has("150=0");
        }
    }

    /** By a clock that is this far ahead of the one that the client logged on with. */
    private static String timeAt(Duration ahead) {
        LocalDateTime start = LocalDateTime.parse(RawClient.TIME, FORMAT);
        return FORMAT.format(start.plus(ahead).plusNanos(System.nanoTime() - START_NS));
    }
}
