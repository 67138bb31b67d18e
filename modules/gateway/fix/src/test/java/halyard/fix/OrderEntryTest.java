package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderEntryTest extends SharedVenue {
    @Test
    void anOrderIsNewThenFillsThenLosesItsRest() {
        String symbol = venue().newSymbol();
        try (var maker = venue().rival(SOUTH);
                var taker = venue().trader(NORTH)) {
            maker.ask(order("m1", 200, symbol, "sell", "1", "10")).has("150=0|39=0|44=10.00|151=1.0|20002=1|97=");
            maker.ask(order("m2", 200, symbol, "sell", "2", "10.05")).has("150=0|20002=2");

            Received first = taker.ask(order("t", 1, symbol, "buy", "4.5", "10.10") + "|59=3");

            first.has("35=8|150=0|39=0|38=4.5|14=0.0|151=4.5|6=0|20002=3|20007=CANCELLED_UNFILLED|20008=2");
            assertThat(Integer.parseInt(first.get(20001))).isPositive();
            taker.next().has("150=F|39=1|11=t|32=1.0|31=10.00|14=1.0|151=3.5|6=10.00|851=2|44=10.10");
            taker.next().has("150=F|39=1|32=2.0|31=10.05|14=3.0|151=1.5|6=10.03333333");
            taker.next().has("150=4|39=4|38=4.5|14=3.0|151=0.0|6=10.03333333|37=" + first.get(37));
            maker.next().has("150=F|39=2|11=m1|14=1.0|151=0.0|851=1|20002=3|1=200");
            maker.next().has("150=F|39=2|11=m2|14=2.0|6=10.05");
        }
    }

    @Test
    void aChainOfReplacesNamesOneOrderEvenWhenItIsPipelined() {
        String symbol = venue().newSymbol();
        String terms = "|1=1|55=" + symbol + "|54=1|40=2";
        try (var client = venue().trader(NORTH);
                var seller = venue().rival(NORTH)) {
            client.sendBytes(client.frame(order("a", 1, symbol, "buy", "10", "5"))
                    + client.frame("35=G|11=b|41=a|38=8|44=5" + terms)
                    + client.frame("35=G|11=c|41=b|38=9|44=6" + terms));
            String id = client.next().has("150=0").get(37);
            client.next().has("150=5|39=0|11=b|41=a|38=8.0|151=8.0|37=" + id);
            client.next().has("150=5|11=c|41=b|44=6.00|20010=a|37=" + id);

            seller.ask(order("s", 200, symbol, "sell", "2", "6"));
            client.next().has("150=F|39=1|11=c|38=9.0|14=2.0|151=7.0");
            client.ask("35=F|11=d|41=c|20012=3|1=1|55=" + symbol).has("150=5|39=1|11=d|41=c|38=6.0|151=4.0");
            client.ask("35=H|11=b|54=1|790=q|1=1|55=" + symbol).has("150=I|39=1|14=2.0|151=4.0|6=6.00|790=q");
            client.ask("35=F|11=e|41=d|1=1|55=" + symbol).has("150=4|39=4|11=e|41=d|38=6.0|14=2.0|151=0.0");
            client.ask("35=F|11=f|41=d|1=1|55=" + symbol).has("35=9|39=4|102=0|434=1|37=" + id);
        }
    }

    @Test
    void anotherGatewayFindsTheOrderByAReplacesId() {
        String symbol = venue().newSymbol();
        try (var north = venue().trader(NORTH);
                var south = venue().trader(SOUTH)) {
            north.ask(order("a", 1, symbol, "buy", "10", "5"));
            north.ask("35=G|11=b|41=a|38=8|44=5|40=2|1=1|55=" + symbol).has("150=5");

            south.ask("35=H|11=b|54=1|1=1|55=" + symbol).has("150=I|39=0|151=8.0");
            south.ask("35=F|11=c|41=b|1=1|55=" + symbol).has("150=4|11=c|41=b|20010=a");
        }
    }

    @Test
    void aReplaceThatTradesCountsWhatHadFilled() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH);
                var seller = venue().rival(NORTH)) {
            seller.ask(order("s1", 200, symbol, "sell", "1", "5"));
            seller.ask(order("s2", 200, symbol, "sell", "9", "7"));
            client.ask(order("a", 1, symbol, "buy", "3", "5"));
            client.next().has("150=F|14=1.0");

            client.ask("35=G|11=b|41=a|38=4|44=7|40=2|1=1|55=" + symbol).has("150=5|39=1|38=4.0|14=1.0|151=3.0");

            client.next().has("150=F|39=2|11=b|14=4.0|151=0.0|6=6.50");
            client.ask("35=H|11=b|54=1|1=1|55=" + symbol).has("150=I|39=2|14=4.0|6=6.50");
        }
    }

    @Test
    void anIdSentAgainAnywhereGetsTheSameReportsAndNoSecondOrder() {
        String symbol = venue().newSymbol();
        try (var north = venue().trader(NORTH);
                var south = venue().trader(SOUTH);
                var seller = venue().rival(NORTH)) {
            seller.ask(order("s", 200, symbol, "sell", "10", "5"));
            Received ack = north.ask(order("a", 1, symbol, "buy", "1", "5"));
            Received fill = north.next();

            south.ask(order("a", 1, symbol, "buy", "7", "6")).has("150=0|97=Y|38=1.0|17=" + ack.get(17));

            south.next().has("150=F|97=Y|39=2|6=5.00|17=" + fill.get(17));
            assertThat(fill.get(17))
                    .isNotEqualTo(ack.get(17))
                    .isNotEqualTo(seller.next().get(17));
            seller.ask("35=H|11=s|54=2|1=200|55=" + symbol).has("14=1.0|151=9.0");
        }
    }

    @Test
    void finalRefusalsAreSequenced() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("s", 2, symbol, "sell", "1", "5"));
            client.ask(order("p", 1, symbol, "buy", "1", "5") + "|18=6").has("150=8|39=8|151=0.0|20002=2|20020=");
            client.ask(order("q", 1, symbol, "buy", "1", "4") + "|18=6").has("150=0");
            client.ask("35=G|11=r|41=q|38=1|44=5|40=2|1=1|55=" + symbol).has("35=9|39=0|434=2|20014=1.0|20002=4");
            client.ask("35=G|11=r2|41=q|38=1|44=3|40=2|54=2|1=1|55=" + symbol).has("35=9|39=0|20002=");
            client.ask("35=F|11=c|41=late|1=1|55=" + symbol).has("35=9|39=8|102=1|20007=RESERVED");
            client.ask(order("late", 1, symbol, "buy", "1", "5")).has("150=0");
            client.next().has("150=4|14=0.0|20007=CANCELLED_ON_ARRIVAL");
            client.ask("35=H|11=never|54=1|1=1|55=" + symbol).has("150=I|39=8|103=5|37=NONE");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "44=5, 44=5.03, 35=8|39=8, not a multiple of 0.05",
        "44=5, 44=0, 35=8|39=8, above 0",
        "44=5, 44=-5, 35=8|39=8, plain decimal",
        "44=5, 44=1e2, 35=3|371=44|373=6, plain decimal",
        "44=5, 44=99999999999999999, 35=8|39=8, 10^15",
        "38=1, 38=1.25, 35=8|103=13, not a multiple of 0.5",
        "40=2, 40=P, 35=8|103=11, OrdType",
        "40=2, 40=1, 35=8|103=11, takes no Price",
        "40=2, 40=2|59=6, 35=8|103=11, TimeInForce",
        "40=2, 40=2|59=3|18=6, 35=8|103=11, post-only",
        "55=S, 55=X, 35=8|103=1, no such instrument",
        "1=7, 1=4294967303, 35=8|103=15, not the firm's",
        "11=a, 11=0123456789012345678901234567890123456, 35=8|39=8, 1 to 36",
        "40=2, 40=2|110=4, 35=3|371=110|373=2, not supported",
        "44=5, 44=5|44=6, 35=3|371=44|373=13, twice",
        "44=5, 58=none, 35=3|371=44|373=1, required",
        "38=1, 38=, 35=3|371=38|373=4, no value",
        "54=1, 54=9, 35=3|371=54|373=5, one of",
        "35=D, 35=E, 35=j|380=3|20020=, no such request"
    })
    void aWrongOrderIsRefusedAndLeavesItsIdFree(String right, String wrong, String answer, String words) {
        String good = order("a", 7, venue().newSymbol(), "buy", "1", "5");
        try (var client = venue().trader(NORTH)) {
            client.ask(good.replace(right, wrong)).has(answer).has("20002=").says(words);

            client.ask(good).has("150=0|20002=1|97=");
        }
    }

    @Test
    void aFirmCanNeitherSeeNorTouchAnothersOrders() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var rival = RawClient.loggedOn(venue().address(NORTH), TestVenue.RIVAL_KEY, owner.session);
                var rivalsCopy = new RawClient(venue().address(NORTH), owner.session)) {
            rivalsCopy.target = "HALYARD-COPY";
            rivalsCopy.logOn(TestVenue.RIVAL_KEY, "20030=Y").has("35=A");
            owner.ask(order("a", 1, symbol, "buy", "10", "5"));
            owner.ask("35=G|11=b|41=a|38=8|44=5|40=2|1=1|55=" + symbol).has("150=5");

            String theirs = "|1=1|54=1|55=" + symbol;
            rival.ask("35=H|11=a" + theirs).has("35=j|380=0|39=|37=").says("not the firm's");
            rival.ask("35=F|11=x|41=b" + theirs).has("35=j|380=0|39=|37=").says("not the firm's");
            rival.ask("35=G|11=y|41=a|38=1|44=5|40=2" + theirs)
                    .has("35=j|380=0|39=")
                    .says("not the firm's");
            rival.ask(order("a", 1, symbol, "buy", "10", "5")).has("39=8|97=").says("not the firm's");
            rival.ask("35=F|11=z|41=b|1=200|55=" + symbol).has("35=9|37=NONE|20010=b");
            rival.ask(order("last", 200, symbol, "buy", "1", "1")).has("150=0");

            owner.ask("35=H|11=b" + theirs).has("39=0|151=8.0");
            for (Received copy = rivalsCopy.next(); !copy.get(11).equals("last"); copy = rivalsCopy.next()) {
                copy.has("1=200");
            }
        }
    }
}
