package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;

import org.junit.jupiter.api.Test;

/** What a request gets when it has an ID that a quote has had. */
class QuoteIdsTest extends SharedVenue {
    @Test
    void aRepeatHasTheQuoteStatusOfWhatWasSequenced() {
        String symbol = venue().newSymbol();
        String cancel = "35=Z|117=%s|298=1|1=1|295=1|55=" + symbol;
        try (var maker = venue().trader(NORTH)) {
            maker.ask(quote("q", symbol)).has("297=0");
            maker.ask(cancel.formatted("q")).has("297=0|97=Y|20051=RESTED");
            maker.ask(cancel.formatted("z")).has("297=1|20051=CANCELLED");
            maker.ask(quote("z", symbol)).has("297=1|97=Y|20051=CANCELLED");
            maker.ask(quote("empty", symbol).replaceFirst("\\|132=.*", "")).has("297=0|20051=CANCELLED");
        }
    }

    @Test
    void anInvalidRequestGetsAFinalAnswer() {
        String symbol = venue().newSymbol();
        try (var maker = venue().trader(NORTH)) {
            maker.ask(quote("q", symbol)).has("297=0");
            maker.send(order("q", 1, symbol, "buy", "1", "1.0001"));
            maker.next().has("35=j|380=0|379=q").says("Price");
            maker.send("35=G|11=q|41=a|38=1|44=1.0001|40=2|1=1|55=" + symbol);
            maker.next().has("35=j|380=0|379=q").says("Price");
        }
    }

    @Test
    void aStatusRequestIsToldThatItNamesAQuote() {
        String symbol = venue().newSymbol();
        try (var maker = venue().trader(NORTH)) {
            maker.ask(quote("q", symbol)).has("297=0");
            maker.ask("35=H|11=q|1=1|54=1|55=" + symbol).has("35=j|380=0|379=q").says("a quote's");
        }
    }

    @Test
    void aQuoteWithAReservedIdIsNotCalledRejectedSinceItRemovesTheLast() {
        String symbol = venue().newSymbol();
        try (var maker = venue().trader(NORTH)) {
            maker.ask(quote("p", symbol)).has("297=0");
            maker.ask("35=F|11=c|41=q|1=1|55=" + symbol).has("20007=RESERVED");
            maker.ask(quote("q", symbol)).has("297=0|20051=CANCELLED_ON_ARRIVAL|20052=CANCELLED_ON_ARRIVAL");
        }
    }

    @Test
    void aSessionIsToldWhatAnothersQuoteTakesFromItsSides() {
        String symbol = venue().newSymbol();
        try (var maker = venue().trader(NORTH);
                var other = venue().trader(NORTH)) {
            maker.ask(quote("own", symbol).replace("132=2", "132=1")).has("297=0");
            maker.ask(quote("p", symbol)).has("297=0");
            other.ask(quote("q", symbol).replace("132=2", "132=3").replace("135=5", "135=4"))
                    .has("297=0");

            maker.next().has("150=4|39=4|11=p|54=1|151=0.0|20016=REQUOTE");
            maker.next().has("150=D|39=0|20010=own|54=2|151=4.0");
        }
    }

    private static String quote(String id, String symbol) {
        return "35=i|117=%s|1=1|296=1|302=set|304=1|295=1|299=e|55=%s|132=2|133=9|134=5|135=5".formatted(id, symbol);
    }
}
