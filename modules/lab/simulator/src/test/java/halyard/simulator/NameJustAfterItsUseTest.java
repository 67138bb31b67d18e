package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** Moments after North has sequenced a replace, West is cut off and rejects another that names it. North is then lost. */
final class NameJustAfterItsUseTest extends PlainScenario {
    private static final String BOOK = "'account': 1, 'instrument': 'I1', ";

    @Test
    void aChainWhoseNameCameAfterTenMillisecondsReachesTheOrder() {
        assertThat(cancelTheRejectedReplace(10)).contains("\"cancelled\"");
    }

    @Test
    @KnownBug("name-just-after-its-use")
    void soDoesOneWhoseNameCameAfterThree() {
        assertThat(cancelTheRejectedReplace(3)).contains("\"cancelled\"");
    }

    private String cancelTheRejectedReplace(int namedAfterMs) {
        venue.gateway(Site.WEST).serveText();
        PlainClient north = logOnWithOrder(Site.NORTH);
        var west = new TextCaller(venue, Site.WEST);
        run(500);
        network.isolate(WEST);
        run(1500);
        north.replace("unheard", "order");
        run(namedAfterMs);
        west.post("/replace", BOOK + "'client_id': 'failed', 'ref_id': 'unheard', 'quantity': 1, 'price': 1");
        run(1000);

        venue.replica(Site.NORTH, 0).kill();
        network.heal();
        run(3000);
        west.heard.setLength(0);
        west.post("/cancel", BOOK + "'client_id': 'cancel', 'ref_id': 'failed'");
        run(2000);
        return west.heard.toString();
    }
}
