package halyard.fix;

import static halyard.fix.ChainsTest.cancel;
import static halyard.fix.ChainsTest.replace;
import static halyard.fix.ChainsTest.status;
import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;

import org.junit.jupiter.api.Test;

/** A cancel is reported to its sender, so the order's own session may hold a finished order for open. */
class EndedByAnotherSessionTest extends SharedVenue {
    @Test
    void theCancellerAndADropCopyHearOfIt() {
        String symbol = venue().newSymbol();
        try (var owner = venue().rival(NORTH);
                var other = venue().rival(SOUTH);
                var copy = new RawClient(venue().address(WEST), 99)) {
            copy.target = "HALYARD-COPY";
            copy.logOn(TestVenue.RIVAL_KEY, "141=Y").has("35=A|20033=Y");
            owner.ask(order("a", 200, symbol, "buy", "1", "5"));

            String execId =
                    other.ask("35=F|11=c|41=a|1=200|55=" + symbol).has("150=4").get(17);

            copy.next().has("150=0|11=a");
            copy.next().has("150=4|20010=a|17=" + execId);
        }
    }

    @Test
    void theRestOfAReplaceThatTradedIsCancelledForBothSessions() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH);
                var seller = venue().rival(WEST)) {
            owner.ask(order("a", 1, symbol, "buy", "2", "5"));
            owner.ask(order("own", 1, symbol, "sell", "1", "7"));
            seller.ask(order("s", 200, symbol, "sell", "0.5", "6"));

            other.ask(replace("r", "a", symbol, "7")).has("150=5");

            other.next().has("150=F|14=0.5");
            String execId = other.next().has("150=4|39=4|151=0.0").get(17);
            owner.next().has("150=F|14=0.5");
            owner.next().has("150=4|39=4|151=0.0|20010=a|17=" + execId);
        }
    }

    @Test
    void whateverTheOwnerAsksItIsToldTheEnd() {
        String symbol = venue().newSymbol();
        try (var owner = ownerOfCancelled("a", symbol)) {
            owner.ask(replace("offTick", "a", symbol, "5.01")).has("35=9|39=4");
            owner.ask(replace("r", "a", symbol, "6")).has("35=9|39=4");
            owner.ask(cancel("c", "a", symbol)).has("35=9|39=4");
        }
    }

    private RawClient ownerOfCancelled(String id, String symbol) {
        var owner = venue().trader(NORTH);
        owner.ask(order(id, 1, symbol, "buy", "1", "5")).has("150=0");
        try (var other = venue().trader(SOUTH)) {
            other.ask(cancel("theirs", id, symbol)).has("150=4");
        }
        owner.ask(status(id, symbol)).has("150=I|39=4");
        return owner;
    }
}
