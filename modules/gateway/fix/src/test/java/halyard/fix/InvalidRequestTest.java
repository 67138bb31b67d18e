package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The refusal of an invalid request must say nothing false of an order that exists. */
class InvalidRequestTest extends SharedVenue {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "35=G|11=x|41=b|38=9|44=5.03|40=2",
                "35=G|11=x|41=a|38=9|44=5|40=1",
                "35=F|11=x|41=b|20012=0.3",
                "35=F|11=0123456789012345678901234567890123456|41=b"
            })
    void anInvalidAmendmentIsToldItsOrdersStatusAtAnyGateway(String amendment) {
        String symbol = venue().newSymbol();
        String scope = "|1=1|55=" + symbol;
        try (var owner = venue().trader(NORTH);
                var elsewhere = venue().trader(SOUTH);
                var seller = venue().rival(NORTH)) {
            owner.ask(order("a", 1, symbol, "buy", "10", "5"));
            String orderId = owner.ask("35=G|11=b|41=a|38=8|44=5|40=2" + scope).get(37);
            elsewhere.ask(amendment + scope).has("35=9|39=0|20002=|37=" + orderId);

            seller.ask(order("s", 200, symbol, "sell", "1", "5"));
            owner.next().has("150=F");
            owner.ask(amendment + scope).has("35=9|39=1|20002=");

            elsewhere.ask("35=F|11=c|41=b" + scope).has("150=4");
            elsewhere.ask(amendment + scope).has("35=9|39=4|20002=");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"35=F|11=x|41=a", "35=G|11=x|41=a|38=9|44=5|40=2", "35=H|11=a|54=1"})
    void aWrongSymbolOrAccountIsRefusedWithNoStatus(String request) {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5")).has("39=0");

            client.ask(request + "|1=1|55=NOSUCH").has("35=j|380=0|39=").says("no such instrument");
            client.ask(request + "|1=200|55=" + symbol).has("35=j|380=0|39=").says("not the firm's");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "35=F|11=x%d",
                "35=F|11=x%d|20012=1",
                "35=G|11=x%d|38=9|44=5|40=2",
                "35=G|11=x%d|38=9|44=5.03|40=2"
            })
    void anAmendmentUnderAnotherOfTheFirmsAccountsOrSymbolsNamesNoOrderAndLeavesTheLiveOne(String amendment) {
        String symbol = venue().newSymbol();
        String other = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var rival = venue().rival(NORTH)) {
            owner.ask(order("live", 1, symbol, "buy", "10", "5"));
            owner.ask(amendment.formatted(1) + "|41=live|1=1|55=" + other).has("35=9|39=8|37=NONE");
            owner.ask("35=G|11=moved|41=live|38=8|44=5|40=2|1=1|55=" + symbol).has("150=5");
            rival.ask(order("s", 200, symbol, "sell", "1", "5"));
            rival.next().has("150=F");
            owner.next().has("150=F");

            owner.ask(amendment.formatted(2) + "|41=moved|1=2|55=" + symbol).has("35=9|39=8|37=NONE");
            owner.ask("35=H|11=live|54=1|1=1|55=" + other).has("150=I|39=8|37=NONE|103=5");
            rival.ask(amendment.formatted(3) + "|41=live|1=200|55=" + symbol).has("35=9|39=8");

            owner.ask("35=F|11=c|41=moved|1=1|55=" + symbol).has("150=4");
            owner.ask(amendment.formatted(4) + "|41=live|1=3|55=" + symbol).has("35=9|39=8");
            owner.ask(amendment.formatted(5) + "|41=moved|1=3|55=" + symbol).has("35=9|39=8");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"35=F|11=x", "35=G|11=x|38=9|44=5|40=2", "35=G|11=x|38=9|44=5.03|40=2"})
    void anotherSessionsOrderWithTheSameIdDoesNotMakeALostOneLookLive(String amendment) {
        String scope = "|1=1|55=" + venue().newSymbol();
        try (var client = venue().trader(NORTH);
                var colleague = venue().trader(NORTH)) {
            colleague.ask(order("7", 1, venue().newSymbol(), "buy", "10", "5")).has("39=0");

            client.ask(amendment + "|41=7" + scope).has("35=9|39=8|37=NONE");
            client.ask("35=H|11=7|54=1" + scope).has("35=8|37=NONE");
        }
    }

    @Test
    void anInvalidAmendmentOfNoOrderIsToldSo() {
        try (var client = venue().trader(NORTH)) {
            client.ask("35=G|11=x|41=a|38=9|44=5.03|40=2|1=1|55=" + venue().newSymbol())
                    .has("35=9|39=8|37=NONE|11=x|41=a");
        }
    }

    @Test
    void aUsedIdGetsItsFirstReportsThoughItsTermsAreNowInvalid() {
        String symbol = venue().newSymbol();
        String replace = "35=G|11=b|41=a|38=8|44=5|40=2|1=1|55=" + symbol;
        try (var north = venue().trader(NORTH);
                var south = venue().trader(SOUTH)) {
            String ack = north.ask(order("a", 1, symbol, "buy", "1", "5")).get(17);
            String replaced = north.ask(replace).get(17);

            for (RawClient client : new RawClient[] {north, south}) {
                client.ask(order("a", 1, symbol, "buy", "1", "5.03")).has("150=0|39=0|97=Y|44=5.00|17=" + ack);
                client.ask(replace.replace("44=5", "44=5.03")).has("150=5|97=Y|17=" + replaced);
            }
        }
    }

    @Test
    void invalidRequestsKeepTheirPlaceAmongThoseWithTheSameId() {
        String symbol = venue().newSymbol();
        String offTick = order("a", 1, symbol, "buy", "1", "5.03");
        try (var client = venue().trader(NORTH)) {
            client.sendBytes(client.frame(offTick)
                    + client.frame(order("a", 1, symbol, "buy", "1", "5"))
                    + client.frame("35=G|11=b|41=a|38=1|44=5.03|40=2|1=1|55=" + symbol));
            client.next().has("150=8|20002=");
            client.next().has("150=0|97=");
            client.next().has("35=9|39=0");

            client.sendBytes(client.frame(order("c", 1, symbol, "buy", "1", "5"))
                    + client.frame(order("c", 1, symbol, "buy", "1", "5.03")));
            client.next().has("150=0|97=");
            client.next().has("150=0|97=Y");
        }
    }
}
