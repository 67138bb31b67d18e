package halyard.fix.reports;

import static halyard.fix.ChainsTest.replace;
import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fix.RawClient;
import halyard.fix.SharedVenue;
import halyard.gateway.base.FairPlaces;
import halyard.runtime.Address;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HeldReportsTest extends SharedVenue {
    private static final int ACME = 1;
    private static final int REFUSALS = 200;

    private final AtomicInteger held = new AtomicInteger();
    private final AtomicInteger mostHeld = new AtomicInteger();
    private int takenByOthers;

    @Test
    void aReplayOfRefusalsIsHeldBlockByBlockOnceItsFirmHasUsedUpTheGatewaysRoom() {
        String symbol = venue().newSymbol();
        var first = venue().trader(NORTH);
        first.ask(order("offer", 2, symbol, "sell", "1", "6")).has("150=0");
        first.ask(order("bid", 1, symbol, "buy", "1", "5") + "|18=6").has("150=0");
        for (int i = 0; i < REFUSALS; i++) {
            first.ask(replace("r" + i, "bid", symbol, "6")).has("20007=REFUSED_WOULD_CROSS");
        }
        first.logOut();
        Address crowded = venue().serveWatched(NORTH, server -> watch(server.shares.caches().heldReports));
        RawClient.loggedOn(crowded, ACME_KEY, venue().newSession()).logOut();

        try (var again = new RawClient(crowded, first.session)) {
            again.logOn(ACME_KEY, "20030=Y").has("35=A");
            again.next().has("11=offer");
            again.next().has("11=bid");
            for (int i = 0; i < REFUSALS; i++) {
                again.next().has("35=9|39=0|11=r" + i);
            }
            again.expectNothingMore();
        }

        assertThat(mostHeld.get()).isBetween(1, REFUSALS / 4);
        assertThat(held).hasValue(0);
    }

    /** Stands in for the firm's other sessions, which would need tens of thousands of reports to fill the room. */
    private void watch(FairPlaces places) {
        for (; places.hasRoomFor(ACME); takenByOthers++) {
            places.take(ACME);
        }
        held.set(places.taken() - takenByOthers);
        mostHeld.accumulateAndGet(held.get(), Math::max);
    }
}
