package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While West was cut off, it rejected a replace that named another, which had been acked in North. */
final class ChainAcrossTakeoverTest extends PlainScenario {
    private static final String BOOK = "'account': 1, 'instrument': 'I1', ";

    @BeforeEach
    void rejectAReplaceInWest() {
        venue.gateway(Site.WEST).serveText();
        PlainClient north = logOnWithOrder(Site.NORTH);
        run(500);
        network.isolate(WEST);
        north.replace("unheard", "order");
        assertThat(north.awaitAnswer("unheard")).isEqualTo("unheard RESTED");
        run(1500);

        String fields = "'client_id': 'failed', 'ref_id': 'unheard', 'quantity': 1, 'price': 1";
        assertThat(postInWest("/replace", fields)).startsWith("HTTP/1.1 503");
    }

    @Test
    void aCancelOfItReachesTheOrder() {
        assertThat(healAndCancel()).startsWith("HTTP/1.1 200").contains("\"cancelled\"");
    }

    @Test
    void soItDoesUnderAPrimaryThatHasStartedSince() {
        venue.replicas.forEach(Scenario::restartProcess);

        assertThat(healAndCancel()).startsWith("HTTP/1.1 200").contains("\"cancelled\"");
    }

    @Test
    void andAfterEveryEnginesMachineHasRebooted() {
        venue.replicas.forEach(Scenario::restart);

        assertThat(healAndCancel()).startsWith("HTTP/1.1 200").contains("\"cancelled\"");
    }

    private String healAndCancel() {
        network.heal();
        venue.awaitAllServing();
        run(2000);
        return postInWest("/cancel", "'client_id': 'cancel', 'ref_id': 'failed'");
    }

    private String postInWest(String path, String fields) {
        var caller = new TextCaller(venue, Site.WEST);
        run(5);
        caller.post(path, BOOK + fields);
        run(2000);
        return caller.heard.toString();
    }
}
