package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import halyard.fix.resume.Answered;
import halyard.fix.resume.Mark;
import halyard.fix.resume.RejectedReports;
import halyard.fix.resume.Writer;
import halyard.orders.SessionValue;
import halyard.orders.Site;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResumeTest extends SharedVenue {
    @Test
    void whatWasNotConfirmedIsReplayedAtAnotherGateway() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.confirms = false;
        Received ack = first.ask(order("a", 1, symbol, "buy", "2", "5"));
        first.close();
        try (var seller = venue().rival(WEST)) {
            seller.ask(order("s", 200, symbol, "sell", "1", "5"));
        }

        try (var again = logOnAgain(first, SOUTH)) {
            again.next().has("150=0|97=Y|17=" + ack.get(17));
            again.next().has("150=F|97=Y|14=1.0");
            again.ask("35=F|11=c|41=a|1=1|55=" + symbol).has("150=4|97=");
        }
    }

    @Test
    void afterALogoutOnlyNewsComesWithTheOrdersLatestIdAndAveragePrice() {
        String symbol = venue().newSymbol();
        try (var seller = venue().rival(WEST)) {
            seller.ask(order("s1", 200, symbol, "sell", "1", "4"));
            var first = venue().trader(NORTH);
            first.ask(order("a", 1, symbol, "buy", "2", "5"));
            first.next().has("150=F|31=4.00");
            first.ask("35=G|11=b|41=a|38=3|44=6|40=2|1=1|55=" + symbol).has("150=5");
            first.logOut();
            seller.next().has("150=F");
            seller.ask(order("s2", 200, symbol, "sell", "1", "6"));

            try (var again = logOnAgain(first, SOUTH)) {
                again.next().has("150=F|11=b|38=3.0|14=2.0|151=1.0|6=5.00");
                again.expectNothingMore();
            }
        }
    }

    @Test
    void theLastOfManyMarksIsFound() {
        String symbol = venue().newSymbol();
        var client = venue().trader(NORTH);
        for (int i = 0; i < 40; i++) {
            client.ask(order("o" + i, 1, symbol, "buy", "1", "5")).has("97=|11=o" + i);
            client.logOut();
            client = logOnAgain(client, Site.values()[i % 3]);
        }
        client.expectNothingMore();
        client.close();
    }

    @Test
    void replayAllStartsFromTheSessionsFirstReport() {
        var first = venue().trader(NORTH);
        Received ack = first.ask(order("a", 1, venue().newSymbol(), "buy", "1", "5"));
        first.logOut();

        try (var again = new RawClient(venue().address(SOUTH), first.session)) {
            again.logOn(ACME_KEY, "20030=Y").has("35=A");
            again.next().has("97=Y|17=" + ack.get(17));
        }
    }

    @Test
    void aRequestFromBeforeTheLogonIsAnsweredButNeverEntersLate() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.confirms = false;
        Received ack = first.ask(order("arrived", 1, symbol, "buy", "1", "5"));
        first.close();

        try (var again = new RawClient(venue().address(SOUTH), first.session)) {
            again.number = 4;
            again.logOn(ACME_KEY, "789=7").has("35=A|34=7|789=1");
            again.next().has("97=Y|17=" + ack.get(17));
            again.number = 1;
            again.send("35=4|43=Y|123=Y|36=2");
            again.ask(order("arrived", 1, symbol, "buy", "1", "5") + "|43=Y").has("97=Y|17=" + ack.get(17));
            again.send(order("lost", 1, symbol, "buy", "1", "5") + "|43=Y");
            again.next().has("35=j|380=4|379=lost|20020=IN_DOUBT");
            again.send("35=4|43=Y|123=Y|36=5");
            again.ask(order("lost", 1, symbol, "buy", "1", "5")).has("150=0|97=|20002=2");
        }
    }

    @Test
    void aResendRequestThatComesAfterALongReplayGetsItsGapFilled() {
        var away = venue().trader(NORTH);
        missFills(away, 1000);

        try (var again = new RawClient(venue().address(SOUTH), away.session)) {
            again.number = away.number;
            again.logOn(ACME_KEY, "553=any").has("35=A");
            again.send("35=0");
            Received first = again.nextUnchecked();
            while (!first.get(35).equals("8")) {
                first = again.nextUnchecked();
            }
            assertThat(again.countFills(999)).isEqualTo(999);

            again.confirms = false;
            again.ask("35=2|7=5|16=0").has("35=4|34=5|123=Y|36=" + first.get(34));
            again.ask("35=2|16=0|7=" + first.get(34)).has("35=5").says("no longer kept");
        }
    }

    @Test
    void aSlowClientThatDropsWhatLiesBehindTheGapGetsTheWholeReplay() {
        requireWholeReplayWhenAskedAfter(2000);
    }

    @Test
    void soDoesOneThatAsksAfterTheReplayHasBegun() {
        assertThatCode(() -> requireWholeReplayWhenAskedAfter(6500)).doesNotThrowAnyException();
    }

    @Test
    void oneThatSpeaksBeforeItAsksIsLoggedOutOnlyOnce() {
        var away = venue().trader(NORTH);
        missFills(away, 1000);
        var first = new RawClient(venue().address(SOUTH), away.session);
        try (first) {
            first.number = away.number;
            first.confirms = false;
            first.logOn(ACME_KEY, "553=any").has("35=A");
            first.send("35=0");
            first.countFills(1000);
            first.ask("35=2|16=0|7=" + first.ask("35=2|7=5|16=0").get(36)).says("no longer kept");
        }

        try (var again = new RawClient(venue().address(SOUTH), away.session)) {
            again.number = first.number;
            again.logOn(ACME_KEY, "553=any").has("35=A");
            again.send("35=0");
            RawClient.pause(1000);
            again.send("35=2|7=5|16=0");

            for (Received dropped = again.nextUnchecked();
                    !dropped.get(35).equals("4");
                    dropped = again.nextUnchecked()) {
                assertThat(dropped.get(35)).isNotEqualTo("8");
            }
            assertThat(again.countFills(1000)).isEqualTo(1000);
        }
    }

    @Test
    void aReceiptFromBehindTheGapIsTakenBackWhenItsReportsAreAskedFor() {
        var away = venue().trader(NORTH);
        missFills(away, 1000);
        try (var first = logOnBehindAGap(away)) {
            confirmFillsOnly(first, 1000);
            first.ask("35=2|16=0|7=" + first.ask("35=2|7=5|16=0").get(36)).says("no longer kept");
        }

        try (var again = logOnAgain(away, SOUTH)) {
            again.next().has("97=Y|150=F|14=1.0");
        }
    }

    @Test
    void itIsTakenBackBeforeALogoutForAskingTooOftenToo() {
        var away = venue().trader(NORTH);
        missFills(away, 1);
        try (var first = logOnBehindAGap(away)) {
            confirmFillsOnly(first, 1);
            RawClient.pause(300); // The receipt's mark is journaled.
            first.sendBytes(Stream.generate(() -> first.frame("35=2|7=5|16=0"))
                    .limit(40)
                    .collect(Collectors.joining()));
            ignoreAllUntilLogout(first);
        }

        try (var again = logOnAgain(away, SOUTH)) {
            again.next().has("97=Y|150=F|14=1.0");
        }
    }

    @Test
    void andAtAnyOtherEndOfTheConnection() {
        var away = venue().trader(NORTH);
        missFills(away, 1);
        try (var first = logOnBehindAGap(away)) {
            confirmFillsOnly(first, 1);
            RawClient.pause(2000); // The receipt's mark is journaled.
            String resendRequest = first.frame("35=2|7=5|16=0");
            first.number--;
            first.sendBytes(resendRequest + first.frame("35=0"));
            ignoreAllUntilLogout(first);
            RawClient.pause(2000); // So is the earlier one.
        }

        try (var again = logOnAgain(away, SOUTH)) {
            again.next().has("97=Y|150=F|14=1.0");
        }
    }

    @Test
    void anAnswerToATestRequestThatHasBeenAskedForAgainIsNoReceipt() {
        var away = venue().trader(NORTH);
        missFills(away, 1);
        try (var first = logOnBehindAGap(away)) {
            first.countFills(1);
            String id = nextReceiptId(first);
            first.confirms = false;
            first.send("35=2|7=5|16=0");
            first.send("35=0|112=" + id);
            first.send("35=5");
            while (!first.next().get(35).equals("5")) {
                // It never takes in what is sent again.
            }
        }

        try (var again = logOnAgain(away, SOUTH)) {
            again.next().has("97=Y|150=F|14=1.0");
        }
    }

    /** It fills the gateway's gap, which starts the replay, and has yet to ask for its own. */
    private RawClient logOnBehindAGap(RawClient earlier) {
        var client = new RawClient(venue().address(SOUTH), earlier.session);
        client.number = earlier.number;
        client.logOn(ACME_KEY, "553=any").has("35=A");
        client.send("35=4|36=" + (client.number + 1));
        return client;
    }

    private static void ignoreAllUntilLogout(RawClient client) {
        while (!client.nextUnchecked().get(35).equals("5")) {
            // It never takes in what is sent again.
        }
    }

    private static void confirmFillsOnly(RawClient client, int fills) {
        client.countFills(fills);
        client.send("35=0|112=" + nextReceiptId(client));
        client.confirms = false;
    }

    private static String nextReceiptId(RawClient client) {
        while (true) {
            String id = client.nextUnchecked().get(112);
            if (id.startsWith("receipt")) {
                return id;
            }
        }
    }

    @Test
    void aSilentClientThatIgnoresTheGapGetsItsReplayOnceItAnswersATestRequest() {
        var away = venue().trader(NORTH);
        missFills(away, 1);

        try (var again = new RawClient(venue().address(SOUTH), away.session)) {
            again.number = away.number;
            again.logOn(ACME_KEY, "553=any").has("35=A");
            while (!again.next().get(150).equals("F")) {
                // The gateway may ask for a resend first.
            }
        }
    }

    private void requireWholeReplayWhenAskedAfter(int ms) {
        var away = venue().trader(NORTH);
        missFills(away, 1000);

        try (var again = new RawClient(venue().address(SOUTH), away.session)) {
            again.number = away.number;
            again.logOn(ACME_KEY, "553=any").has("35=A");
            RawClient.pause(ms);
            again.send("35=2|7=5|16=0");

            while (!again.nextUnchecked().get(35).equals("4")) {
                // It lies behind the gap.
            }
            assertThat(again.countFills(1000)).isEqualTo(1000);
        }
    }

    @Test
    void dropCopiesGetAllTheFirmsReportsAndResumeLikeAnySession() {
        String symbol = venue().newSymbol();
        try (var buyer = venue().trader(NORTH);
                var seller = venue().trader(SOUTH);
                var copy = copyOfAcme(NORTH, buyer.session);
                var otherCopy = copyOfAcme(NORTH, seller.session)) {
            Received bid = buyer.ask(order("b", 1, symbol, "buy", "2", "5"));
            Received offer = seller.ask(order("s", 2, symbol, "sell", "1", "5"));
            List<String> ids = List.of(
                    bid.get(17),
                    offer.get(17),
                    seller.next().get(17),
                    buyer.next().get(17));

            for (RawClient each : List.of(copy, otherCopy)) {
                List<Received> copies = List.of(each.next(), each.next(), each.next(), each.next());
                assertThat(copies).map(report -> report.get(17)).containsExactlyInAnyOrderElementsOf(ids);
                copies.get(1).has("11=s|20011=" + seller.session);
            }
            copy.ask(order("x", 1, symbol, "buy", "1", "5")).has("35=j|380=3");
            copy.logOut();
            Received cancel = buyer.ask("35=F|11=c|41=b|1=1|55=" + symbol);
            try (var again = copyOfAcme(WEST, buyer.session)) {
                again.next().has("150=4|38=2.0|14=1.0|6=5.00|17=" + cancel.get(17));
                again.expectNothingMore();
            }
        }
    }

    @Test
    void theLargestMarkFitsARecordAndReadsBack() {
        RejectedReports rejected = RejectedReports.NONE;
        for (long position = 3; position < Long.MAX_VALUE / 4; position += position / 2) {
            rejected = rejected.with(position, position);
        }
        assertThat(rejected.spans())
                .first()
                .extracting(RejectedReports.Span::first)
                .isEqualTo(3L);
        var mark = new Mark(
                Long.MAX_VALUE / 4,
                1L << 40,
                1L << 40,
                true,
                1L << 56,
                new Writer(1L << 56, new Writer.Start(Long.MAX_VALUE / 4, 2_000_000_000, true), 2_000_000_000),
                new Answered(1L << 40, 1L << 48),
                rejected);

        var value = new SessionValue(1, SessionValue.Slot.FIX_MARK, 1, mark.text(Long.MAX_VALUE));
        assertThat(Mark.parse(value.text())).isEqualTo(mark);
        assertThat(Mark.parse("~1.2s.a.5"))
                .as("as 0.1.0 stored it")
                .isEqualTo(new Mark(100, 5, 0, false, 0, Writer.UNKNOWN, Answered.NONE, RejectedReports.NONE));
    }

    @Test
    void aReplayAllGoesOnOverTheNextConnection() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
        first.logOut();
        try (var broken = new RawClient(venue().address(NORTH), first.session)) {
            broken.logOn(ACME_KEY, "141=Y|20030=Y").has("35=A");
        }

        var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session);
        again.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0|11=a|97=Y");
        again.next().has("150=0|11=b");
        again.logOut();

        try (var last = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, first.session)) {
            last.ask(order("c", 1, symbol, "buy", "1", "5")).has("150=0|11=c");
        }
    }

    private void missFills(RawClient buyer, int count) {
        String symbol = venue().newSymbol();
        buyer.ask(order("bid", 1, symbol, "buy", Integer.toString(count), "5")).has("150=0");
        buyer.logOut();
        try (var seller = venue().rival(NORTH)) {
            for (int i = 0; i < count; i++) {
                seller.ask(order("s" + i, 200, symbol, "sell", "1", "5")).has("150=0");
                seller.next().has("150=F");
            }
        }
    }

    private RawClient logOnAgain(RawClient earlier, Site site) {
        return RawClient.loggedOn(venue().address(site), ACME_KEY, earlier.session);
    }

    private RawClient copyOfAcme(Site site, int number) {
        var copy = new RawClient(venue().address(site), number);
        copy.target = "HALYARD-COPY";
        copy.logOn(ACME_KEY, "141=Y").has("35=A");
        return copy;
    }
}
