package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fix.resume.NameClaim;
import halyard.fix.resume.ShardCursor;
import halyard.gateway.session.FormerNotes;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogonTest extends SharedVenue {
    @Test
    void aLogonThatGoesOnWithItsNumbersIsAnsweredAboveAllEarlierOnesAndBothGapsAreFilled() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.confirms = false;
        Received ack = first.ask(order("a", 1, symbol, "buy", "1", "5"));
        first.close();
        long wanted = Long.parseLong(ack.get(34)) + 1;

        try (var again = new RawClient(venue().address(SOUTH), first.session)) {
            again.number = 4;
            long answer = Long.parseLong(
                    again.logOn(ACME_KEY, "553=x").has("35=A|789=").get(34));
            assertThat(answer).isGreaterThan(wanted);
            again.next().has("35=2|7=1|16=0");
            again.ask("35=2|7=" + wanted + "|16=0").has("35=4|123=Y|34=" + wanted + "|36=" + (answer + 2));
            again.next().has("97=Y|43=|17=" + ack.get(17));

            again.number = 1;
            again.send("35=4|43=Y|123=Y|36=3");
            again.number = 3;
            again.send(order("lost", 1, symbol, "buy", "1", "5") + "|43=Y");
            again.next().has("35=j|379=lost|20020=IN_DOUBT");
            again.number = 6;
            again.ask(order("b", 1, symbol, "buy", "1", "5")).has("150=0|20002=2");
        }
    }

    @Test
    void theNextLogonIsAnsweredAboveTheNumbersOfALongSession() {
        var first = venue().trader(NORTH);
        long last = 0;
        while (last < 2 * ShardCursor.MIN_HEADROOM) {
            for (int i = 0; i < 1000; i++) {
                first.send("35=1|112=x");
            }
            first.skip(999);
            last = Long.parseLong(first.next().get(34));
        }
        first.logOut();

        try (var again = new RawClient(venue().address(WEST), first.session)) {
            again.number = 2;
            assertThat(Long.parseLong(again.logOn(ACME_KEY, "553=x").has("35=A").get(34)))
                    .isGreaterThan(last + 1);
        }
    }

    @Test
    void aResetInMidSessionStartsBothNumbersAgainAndKeepsTheOrders() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.confirms = false;
            Received ack = client.ask(order("a", 1, symbol, "buy", "1", "5"));

            client.number = 1;
            client.ask("35=A|98=0|108=30|141=Y").has("35=A|34=1|141=Y");

            client.next().has("34=2|97=Y|17=" + ack.get(17));
            client.ask("35=F|11=c|41=a|1=1|55=" + symbol).has("150=4|38=1.0");
            client.ask("35=A|98=0|108=30").has("35=5").says("ResetSeqNumFlag");
        }
    }

    @Test
    void aNameIsTheSameSessionInEverySiteAndNamesWithOneHashAreNot() {
        assertThat("ACME-Aa").hasSameHashCodeAs("ACME-BB");
        String symbol = venue().newSymbol();
        try (var first = named("ACME-Aa", NORTH);
                var other = named("ACME-BB", NORTH);
                var again = named("ACME-Aa", WEST)) {
            first.confirms = false;
            String number =
                    first.logOn(ACME_KEY, "141=Y").has("35=A|56=ACME-Aa").get(20011);
            Received ack = first.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");

            assertThat(other.logOn(ACME_KEY, "141=Y").has("35=A|20033=Y").get(20011))
                    .isNotEqualTo(number);
            other.expectNothingMore();
            again.logOn(ACME_KEY, "141=Y").has("35=A|20011=" + number);
            again.next().has("97=Y|17=" + ack.get(17));
            other.ask("35=q|11=m|530=7|20011=" + number).has("35=r|533=1");
        }
    }

    @Test
    void aNameAndANumberNeverShareASession() {
        String home = Integer.toString(homeOf("DESK"));
        try (var numbered = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, homeOf("DESK"));
                var desk = named("DESK", NORTH)) {
            String given = desk.logOn(ACME_KEY, "141=Y").has("35=A|20033=Y").get(20011);
            assertThat(given).isNotEqualTo(home);

            try (var late = named(given, NORTH)) {
                late.logOn(ACME_KEY, "141=Y").has("35=5").says("was given to a name");
            }
            numbered.expectNothingMore();
            desk.expectNothingMore();
        }
    }

    @Test
    void aNameIsNotGivenANumberThatTheFirstReleaseUsed() {
        venue().trader(NORTH).close(); // The venue is up.
        venue().keepNote(FormerNotes.ACCOUNT, 1, "~fix.1." + homeOf("OLD-ORDERS") + ".1", "~1.1.0.1");
        venue().keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.c" + homeOf("OLD-COPY") + ".1", "~1.1.0.1");
        venue().copyNotes();

        for (String name : List.of("OLD-ORDERS", "OLD-COPY")) {
            try (var client = named(name, SOUTH);
                    var old = new RawClient(venue().address(SOUTH), homeOf(name))) {
                assertThat(client.logOn(ACME_KEY, "141=Y").has("35=A").get(20011))
                        .isNotEqualTo(Integer.toString(homeOf(name)));
                old.logOn(ACME_KEY, "141=Y").has("35=A");
            }
        }
    }

    @Test
    void aNameIsNotGivenANumberThatAnotherInterfaceHasUsed() {
        venue().trader(NORTH).close(); // The venue is up.
        assertThat(venue().sendOrderOutsideFix(homeOf("LATE"))).isEqualTo("acked");

        try (var late = named("LATE", SOUTH)) {
            assertThat(late.logOn(ACME_KEY, "141=Y").has("35=A").get(20011))
                    .isNotEqualTo(Integer.toString(homeOf("LATE")));
            assertThat(venue().sendOrderOutsideFix(homeOf("LATE"))).isEqualTo("acked");
            late.expectNothingMore();
        }
    }

    @Test
    void anotherInterfaceIsRefusedTheNumberOfAName() {
        try (var early = named("EARLY", NORTH)) {
            int given =
                    Integer.parseInt(early.logOn(ACME_KEY, "141=Y").has("35=A").get(20011));

            assertThat(venue().sendOrderOutsideFix(given)).contains("was given to a name");
            early.expectNothingMore();
        }
    }

    /** The number that a name tries first. */
    static int homeOf(String name) {
        return NameClaim.FIRST_NUMBER + Math.floorMod(name.hashCode(), NameClaim.NUMBERS);
    }

    private RawClient named(String name, Site site) {
        var client = new RawClient(venue().address(site), 0);
        client.sender = name;
        return client;
    }
}
