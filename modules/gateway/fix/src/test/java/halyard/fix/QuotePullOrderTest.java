package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;

import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuotePullOrderTest extends SharedVenue {
    @Test
    void aCancelOfAllTakesTheQuoteBeforeItAndSparesTheOneAfterIt() {
        String earlier = venue().newSymbol();
        String later = venue().newSymbol();
        try (var maker = venue().trader(NORTH);
                var rival = venue().rival(NORTH)) {
            maker.ask(order("warm-1", 1, earlier, "buy", "1", "1")).has("150=0");
            maker.ask(order("warm-2", 1, later, "buy", "1", "1")).has("150=0");
            maker.send(quote("before", earlier));
            maker.send("35=Z|117=all|298=4|1=1");
            maker.send(quote("after", later));
            var unanswered = new HashSet<>(List.of("before 0", "all 4", "after 0"));
            while (!unanswered.isEmpty()) {
                Received message = maker.next();
                unanswered.remove(message.get(117) + " " + message.get(297));
            }

            rival.ask(order("misses", 101, earlier, "buy", "1", "9")).has("150=0");
            rival.ask(order("hits", 101, later, "buy", "1", "9")).has("11=hits|150=0");
            rival.ask(order("last", 101, later, "buy", "1", "1")).has("11=hits|150=F");
        }
    }

    private static String quote(String id, String symbol) {
        return "35=i|117=%s|1=1|296=1|302=set|304=1|295=1|299=e|55=%s|132=2|133=9|134=5|135=5".formatted(id, symbol);
    }
}
