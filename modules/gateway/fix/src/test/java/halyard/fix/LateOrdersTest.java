package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;

import halyard.fakeruntime.KnownBug;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateOrdersTest {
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
    @KnownBug("known-26-late-order")
    void anOrderThatWasHeldUpOnItsWayIsRejected(@TempDir Path folder) throws Exception {
        try (var venue = new TestVenue(folder);
                var client = venue.trader(NORTH)) {
            String symbol = venue.newSymbol();
            client.ask(order("resting", 1, symbol, "buy", "1", "5")).has("150=0");

            // Its SendingTime is that of the order before it.
            String heldUp = client.frame(order("late", 1, symbol, "buy", "1", "5"));
            RawClient.pause(2500);
            client.sendBytes(heldUp);

            client.next().has("35=j|379=late");
        }
    }
}
