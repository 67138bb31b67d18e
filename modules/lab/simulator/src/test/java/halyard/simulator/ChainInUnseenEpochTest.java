package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** While North was cut off, it rejected a replace that named another, which South had acked in an epoch of its own. */
final class ChainInUnseenEpochTest extends PlainScenario {
    @Test
    void aCancelOfItReachesTheOrderOnceNorthLeadsAgain() {
        venue.gateway(Site.NORTH).serveText();
        run(500);
        network.isolate(NORTH);
        run(1500);
        PlainClient south = logOnWithOrder(Site.SOUTH);
        south.replace("unheard", "order");
        assertThat(south.awaitAnswer("unheard")).isEqualTo("unheard RESTED");
        run(500);
        String fields = "'client_id': 'failed', 'ref_id': 'unheard', 'quantity': 1, 'price': 1";
        assertThat(postInNorth("/replace", fields)).startsWith("HTTP/1.1 503");

        network.heal();
        run(2000);
        network.isolate(Site.SOUTH.ordinal());
        run(2000);

        assertThat(postInNorth("/cancel", "'client_id': 'cancel', 'ref_id': 'failed'"))
                .startsWith("HTTP/1.1 200")
                .contains("\"cancelled\"");
    }

    private String postInNorth(String path, String fields) {
        var caller = new TextCaller(venue, Site.NORTH);
        run(5);
        caller.post(path, "'account': 1, 'instrument': 'I1', " + fields);
        run(2000);
        return caller.heard.toString();
    }
}
