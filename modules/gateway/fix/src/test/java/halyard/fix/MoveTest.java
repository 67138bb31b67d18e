package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MoveTest extends SharedVenue {
    @Test
    void whatAFrozenGatewayHadNotReadIsNotSequencedBehindTheNextConnection() throws InterruptedException {
        String symbol = venue().newSymbol();
        try (var old = venue().trader(SOUTH);
                var next = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, old.session)) {
            CompletableFuture<Boolean> thaw = venue().freezeGateway(SOUTH);
            try {
                old.send(order("first", 1, symbol, "buy", "1", "5"));
                next.ask(order("second", 1, symbol, "buy", "1", "5")).has("150=0|11=second");
            } finally {
                thaw.complete(true);
            }

            Received report = old.next();
            (report.get(35).equals("j") ? report : old.next()).has("35=j|379=first|20020=OVERLOAD");
            Received last = old.next();
            (last.get(35).equals("5") ? last : old.next()).has("35=5|58=a later connection of the session has acted");
        }
    }
}
