package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing counts as received that the session's present client didn't get. */
class ReceiptsTest extends SharedVenue {
    @Test
    void aReplacedConnectionConfirmsNothing() {
        requireFillAfterATakeover("HALYARD");
    }

    @Test
    void norDoesAReplacedDropCopy() {
        requireFillAfterATakeover("HALYARD-COPY");
    }

    private void requireFillAfterATakeover(String target) {
        String symbol = venue().newSymbol();
        int session = sessionWithABid(symbol);
        try (var old = logOn(NORTH, session, target)) {
            logOn(SOUTH, session, target).close();
            sell(symbol);

            old.send("35=5");
            skipTo(old, 35, "5");
        }
        requireFillAtNextLogon(session, target);
    }

    @Test
    void aReplacedConnectionThatIsIdleIsLoggedOut() {
        try (var old = venue().trader(NORTH);
                var next = logOn(SOUTH, old.session, "HALYARD")) {
            next.send("35=0");
            old.next().has("35=5").says("a later connection");
            next.ask(order("a", 1, venue().newSymbol(), "buy", "1", "5")).has("150=0");
        }
    }

    @Test
    void aReceiptIsTakenBackThoughItsConnectionEndsWhileItIsWritten() throws InterruptedException {
        String symbol = venue().newSymbol();
        int session = sessionWithABid(symbol);
        var client = logOn(WEST, session, "HALYARD");
        sell(symbol);
        Received fill = client.next().has("150=F");
        client.send("35=5"); // The receipt then covers the fill at once.
        String question = client.nextOfAnyType().has("35=1").get(112);

        CompletableFuture<Boolean> thaw = venue().freezeEngines();
        try (client) {
            client.send("35=0|112=" + question);
            client.expectNothingMore();
            client.ask("35=2|16=0|7=" + fill.get(34)).has("150=F");
        } finally {
            RawClient.pause(100); // The gateway sees the connection end.
            thaw.complete(true);
        }
        RawClient.pause(2000); // Both marks are journaled.

        requireFillAtNextLogon(session, "HALYARD");
    }

    /** As when its gateway dies before the journal has the ResendRequest's effect. */
    @Test
    void theNextLogonsExpectedNumberTakesAReceiptBack() {
        Confirmed fill = confirmAFill();

        try (var client = goOn(fill.client, "|789=" + fill.number)) {
            skipTo(client, 150, "F").has("11=bid|97=Y");
        }
    }

    @Test
    void aRequestWhoseAnswerThatReceiptCoveredIsAnsweredAgain() {
        String offTheTick = order("a", 1, venue().newSymbol(), "buy", "1", "5.01");
        RawClient first = venue().trader(NORTH);
        String answer = first.ask(offTheTick).has("150=8").get(34);
        first.clock = () -> "20990101-00:00:00.000";
        first.logOut();

        try (var client = new RawClient(venue().address(SOUTH), first.session)) {
            client.number = first.number;
            client.logOn(ACME_KEY, "789=" + answer).has("35=A|789=1");
            client.number = 1;
            client.send("35=4|43=Y|123=Y|36=2");
            client.send(offTheTick + "|43=Y");
            client.send("35=4|43=Y|123=Y|36=" + (first.number + 1));
            client.number = first.number + 1;
            skipTo(client, 150, "8").has("11=a|97=Y");
        }
    }

    @Test
    void aCutWhoseNewsItCoveredIsToldAgain(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            RawClient before = venue.trader(SOUTH);
            before.logOut();
            venue.resumeWithoutNorth();
            RawClient told = RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, before.session);
            String news = told.next().has("35=B").get(34);
            told.send("35=5");
            skipTo(told, 35, "5");
            told.close();

            try (var client = new RawClient(venue.address(SOUTH), before.session)) {
                client.number = told.number;
                client.logOn(ACME_KEY, "20037=Y|789=" + news).has("35=A|20031=Y");
            }
        }
    }

    @Test
    void aResendRequestTakesAReceiptBackTooAndGetsNoGapFillUntilThen() {
        Confirmed fill = confirmAFill();

        RawClient refused = goOn(fill.client, "");
        try (refused) {
            refused.send("35=2|16=0|7=" + fill.number);
            for (Received message = refused.next(); !message.get(35).equals("5"); message = refused.next()) {
                assertThat(message.get(35)).isNotEqualTo("4");
            }
        }

        try (var client = goOn(refused, "")) {
            client.send("35=2|16=0|7=" + fill.number);
            skipTo(client, 35, "4");
            skipTo(client, 150, "F").has("11=bid|97=Y");
        }
    }

    /** The withdrawal dies with its gateway, and the next logon says nothing of it. */
    @Test
    void aLogonThatResetsTheNumbersGetsTheFillToo() {
        String symbol = venue().newSymbol();
        int session = sessionWithABid(symbol);
        try (var client = logOn(WEST, session, "HALYARD")) {
            sell(symbol);
            confirmAndLetItBeJournaled(client);
            venue().restartGateway(WEST);
        } finally {
            venue().trader(WEST).close();
        }

        requireFillAtNextLogon(session, "HALYARD");
    }

    @Test
    void soDoesOneThatFillsOverARejectWhichWasLostOnItsWay() {
        String symbol = venue().newSymbol();
        var broken = logOn(NORTH, sessionWithABid(symbol), "HALYARD");
        sell(symbol);
        confirmAndLetItBeJournaled(broken);
        broken.close();
        broken.number++;

        try (var client = goOn(broken, "|789=999")) {
            client.send("35=4|36=" + (client.number + 1));
            skipTo(client, 150, "F").has("11=bid|97=Y");
        }
    }

    private static void confirmAndLetItBeJournaled(RawClient client) {
        client.next().has("150=F");
        client.send("35=0|112=" + client.nextOfAnyType().has("35=1").get(112));
        client.expectNothingMore();
        RawClient.pause(500);
    }

    /** The engine has stored mass cancels 1 to 19 before its Logon, and the last series' mark has a number among them. */
    @ParameterizedTest
    @CsvSource({"1, true, false", "2, true, false", "1, false, false", "1, false, true"})
    void aNewSeriesIsAskedForFromItsFirstMessage(int expected, boolean saysExpected, boolean resendsBeforeItAsks) {
        RawClient yesterday = tradeYesterday();
        yesterday.number = 20;

        try (var client = goOn(yesterday, saysExpected ? "|789=" + expected : "")) {
            client.clock = () -> "20270106-06:00:00.000";
            if (!saysExpected) {
                long asked = Long.parseLong(skipTo(client, 35, "2").get(7));
                assertThat(asked).isBetween(2L, 19L);
                if (resendsBeforeItAsks) {
                    resendMassCancels(client, asked);
                }
                client.number = 21;
                client.send("35=2|16=0|7=1");
            }
            resendMassCancels(client, 1);
            client.send("35=4|43=Y|123=Y|36=22");
            client.number = 22;
            client.send("35=1|112=end");

            List<String> answered = new ArrayList<>();
            for (boolean hasEnded = false; !hasEnded || answered.size() < 19; ) {
                Received next = client.next();
                hasEnded |= next.get(112).equals("end");
                if (next.get(35).equals("j") && next.get(43).isEmpty()) {
                    answered.add(next.get(379));
                }
            }
            assertThat(answered).doesNotHaveDuplicates().contains("new-1", "new-19");
        }
    }

    @Test
    void itsFirstAnswerOverflowsNothingAndTheNextLogonAsksForAllToo() {
        RawClient yesterday = tradeYesterday();
        yesterday.number = 3000;
        RawClient first = goOn(yesterday, "");
        try (first) {
            long asked = Long.parseLong(skipTo(first, 35, "2").get(7));
            first.send("35=2|16=0|7=1");
            for (first.number = asked; first.number < 3000; ) {
                first.send("35=q|43=Y|530=7|11=new|58=" + "x".repeat(100));
            }
            first.number = 3002;
            skipTo(first, 35, "4");
            first.send("35=2|16=1|7=1");
            skipTo(first, 35, "4");
        }

        try (var client = goOn(first, "")) {
            skipTo(client, 35, "2").has("7=1");
        }
    }

    /** Two connections, so that not even the last one's start is at number 1. */
    private RawClient tradeYesterday() {
        RawClient client = goOn(confirmAFill().client, "|789=999");
        client.send("35=4|36=" + (client.number + 1));
        client.ask("35=q|530=7|11=old-" + client.session).has("35=r");
        client.logOut();
        return client;
    }

    private static void resendMassCancels(RawClient client, long first) {
        for (client.number = first; client.number < 20; ) {
            client.send("35=q|43=Y|122=20270106-06:00:00.000|530=7|11=new-" + client.number);
        }
    }

    /** Its first Logons were lost, or one was refused. */
    @ParameterizedTest
    @CsvSource({"2, 1, true", "2, 1, false", "50, 1, true", "50, 1, false", "2, 2, true", "2, 2, false"})
    void aNewSeriesOfNumbersTakesNoReceiptBack(long number, long expected, boolean saysExpected) {
        RawClient yesterday = confirmAFill().client;
        yesterday.number = number;

        try (var client = goOn(yesterday, saysExpected ? "|789=" + expected : "")) {
            client.send("35=4|36=" + (client.number + 1));
            if (!saysExpected) {
                client.send("35=2|16=0|7=" + expected);
                skipTo(client, 35, "4");
            }
            client.ask("35=q|530=7|11=behind-any-replay-" + client.session).has("35=r");
        }
    }

    private record Confirmed(RawClient client, String number) {}

    private Confirmed confirmAFill() {
        String symbol = venue().newSymbol();
        var client = logOn(NORTH, sessionWithABid(symbol), "HALYARD");
        sell(symbol);
        String number = client.next().has("150=F").get(34);
        client.logOut();
        return new Confirmed(client, number);
    }

    private RawClient goOn(RawClient earlier, String more) {
        var client = new RawClient(venue().address(SOUTH), earlier.session);
        client.number = earlier.number;
        client.logOn(ACME_KEY, "20037=Y" + more).has("35=A");
        return client;
    }

    @Test
    void anAnswerFromBehindTheLogonsGapIsNoReceipt() {
        String symbol = venue().newSymbol();
        int session = sessionWithABid(symbol);
        sell(symbol);
        try (var client = new RawClient(venue().address(SOUTH), session)) {
            client.number = 20;
            client.logOn(ACME_KEY, "20037=Y").has("35=A");
            client.send("35=4|36=" + (client.number + 1));
            skipTo(client, 150, "F");
            client.send("35=5");
            skipTo(client, 35, "5");
        }

        requireFillAtNextLogon(session, "HALYARD");
    }

    @Test
    void aReportThatTheEngineRejectedIsReplayed() {
        String symbol = venue().newSymbol();
        int session = sessionWithABid(symbol);
        var client = logOn(NORTH, session, "HALYARD");
        sell(symbol);

        client.send("35=3|372=8|45=" + client.next().has("150=F").get(34));
        client.logOut();

        requireFillAtNextLogon(session, "HALYARD");
    }

    static Stream<String> flawedRejects() {
        return Stream.of(
                "35=j|372=8|380=0|45=%s|58=" + "x".repeat(600),
                "35=j|58=" + "x".repeat(9000) + "|372=8|380=0|45=%s",
                "35=3" + "|58=x".repeat(200) + "|45=%s",
                "35=j|372=8|380=0|58=line|feed|45=%s",
                "35=j|372=|380=0|45=%s",
                "35=j|372=8|380=0|45=%s|57=");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("flawedRejects")
    void aRejectCountsWhateverItsFlawsAndGetsNoAnswer(String reject) {
        String symbol = venue().newSymbol();
        var client = logOn(NORTH, sessionWithABid(symbol), "HALYARD");
        sell(symbol);

        client.send(reject.formatted(client.next().has("150=F").get(34)));
        client.logOut();

        requireFillAtNextLogon(client.session, "HALYARD");
    }

    /** A Logout waits for the same requests as a receipt does. */
    @ParameterizedTest
    @CsvSource({"35=e|324=s|263=0|55=S2, f", "35=x|320=l|559=4, y"})
    void aQuestionAboutInstrumentsIsOpenUntilItsAnswer(String question, String answer) {
        try (var client = venue().trader(NORTH)) {
            client.sendBytes(client.frame(question) + client.frame("35=5"));
            client.next().has("35=" + answer);
        }
    }

    /** The Reject died with its gateway, and the engine sends it again as it is asked to. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void soIsOneThatAnEarlierConnectionHadConfirmed(boolean saysExpected, boolean namesIt) {
        Confirmed fill = confirmAFill();
        long lost = fill.client.number;

        var resender = new RawClient(venue().address(SOUTH), fill.client.session);
        try (resender) {
            resender.number = lost + 1;
            Received answer = resender.logOn(ACME_KEY, saysExpected ? "789=999" : "20037=Y");
            resender.number = Long.parseLong(
                    saysExpected ? answer.get(789) : skipTo(resender, 35, "2").get(7));
            resender.send("35=4|43=Y|123=Y|36=" + lost);
            resender.number = lost;
            resender.send("35=j|43=Y|372=8|380=5" + (namesIt ? "|45=" + fill.number : ""));
            resender.number++;
            skipTo(resender, 35, "5").says("log on again");
        }

        requireFillAtNextLogon(resender.session, "HALYARD");
    }

    @Test
    void onlyRejectedReportsComeAgainAndOnlyUntilTheyAreTaken() {
        String symbol = venue().newSymbol();
        RawClient client = venue().trader(NORTH);
        for (int i = 0; i < 9; i++) {
            Received report = client.ask(order("o" + i, 1, symbol, "buy", "1", "5"));
            if (i % 4 == 1) {
                reject(client, report);
            }
        }
        client = logOutAndOn(client);
        client.next().has("11=o1|97=Y");
        reject(client, client.next().has("11=o5|97=Y"));
        client.ask(order("second-day", 1, symbol, "buy", "1", "5")).has("11=second-day");

        client = logOutAndOn(client);
        client.next().has("11=o5|97=Y");
        Received refusal = client.ask("35=F|11=c|41=none|1=1|55=" + symbol).has("35=9");
        client.send("35=j|372=9|380=3|45=" + refusal.get(34));

        try (RawClient last = logOutAndOn(client)) {
            last.ask(order("last", 1, symbol, "buy", "1", "5")).has("11=last");
        }
    }

    @Test
    void aRejectWithoutANumberHasAllTheConnectionsReportsReplayed() {
        String symbol = venue().newSymbol();
        RawClient client = venue().trader(NORTH);
        client.ask(order("a", 1, symbol, "buy", "1", "5"));
        client.ask(order("b", 1, symbol, "buy", "1", "5"));
        client.send("35=j|372=8|380=0");

        try (RawClient again = logOutAndOn(client)) {
            again.next().has("11=a|97=Y");
            again.next().has("11=b|97=Y");
        }
    }

    private static void reject(RawClient client, Received report) {
        client.send("35=j|372=8|380=5|45=" + report.get(34));
    }

    private RawClient logOutAndOn(RawClient client) {
        client.logOut();
        return RawClient.loggedOn(venue().address(NORTH), ACME_KEY, client.session);
    }

    @Test
    void aShardThatWasAwayAtAResetHidesNoRequestAndRevivesNoAnsweredOne(@TempDir Path folder) {
        String later = "20270105-07:00:00.000";
        try (var venue = new TestVenue(folder)) {
            RawClient resets = venue.trader(NORTH);
            RawClient goesOn = venue.trader(NORTH);
            for (RawClient client : List.of(resets, goesOn)) {
                client.ask(order("a" + client.session, 1, "S2", "buy", "1", "5"))
                        .has("150=0");
                client.clock = () -> "20270105-06:00:00.500";
                client.logOut();
            }
            venue.restartEnginesWith(List.of(0));
            RawClient.loggedOn(venue.address(NORTH), ACME_KEY, resets.session).close();
            venue.restartEnginesWith(List.of(1));
            venue.trader(NORTH).close();

            try (var client = resendMassCancel(venue, resets.session, later)) {
                client.next().has("35=j|379=all|20020=IN_DOUBT");
            }
            try (var client = resendMassCancel(venue, goesOn.session, RawClient.TIME)) {
                client.expectNothingMore();
            }
        }
    }

    /** As the second message of its series. */
    private static RawClient resendMassCancel(TestVenue venue, int session, String firstSent) {
        var client = new RawClient(venue.address(NORTH), session);
        client.clock = () -> "20270105-08:00:00.000";
        client.number = 500;
        client.logOn(ACME_KEY, "789=500").has("35=A|789=1");
        client.number = 1;
        client.send("35=4|43=Y|123=Y|36=2");
        client.send("35=q|43=Y|122=" + firstSent + "|11=all|530=7");
        client.send("35=4|43=Y|123=Y|36=501");
        client.number = 501;
        return client;
    }

    private int sessionWithABid(String symbol) {
        RawClient client = venue().trader(NORTH);
        client.ask(order("bid", 1, symbol, "buy", "1", "5")).has("150=0");
        client.logOut();
        return client.session;
    }

    private void sell(String symbol) {
        try (var seller = venue().rival(NORTH)) {
            seller.ask(order("s", 200, symbol, "sell", "1", "5")).has("150=0");
        }
    }

    private void requireFillAtNextLogon(int session, String target) {
        try (var client = logOn(SOUTH, session, target)) {
            assertThat(skipTo(client, 150, "F").get(11)).isEqualTo("bid");
        }
    }

    private static Received skipTo(RawClient client, int tag, String value) {
        Received message = client.next();
        while (!message.get(tag).equals(value)) {
            message = client.next();
        }
        return message;
    }

    private RawClient logOn(Site site, int session, String target) {
        var client = new RawClient(venue().address(site), session);
        client.target = target;
        client.logOn(ACME_KEY, "141=Y|20037=Y").has("35=A");
        return client;
    }
}
