package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

final class HttpPipeliningTest extends PlainScenario {
    private static final String BOOK = "'account': 1, 'instrument': 'I1', ";

    @Test
    void aCancelThatWaitedBehindAMassCancelIsNotKeptByAnotherConnectionsLaterOne() {
        venue.gateway(Site.WEST).serveText();
        var pipeliner = new TextCaller(venue, Site.WEST);
        var other = new TextCaller(venue, Site.WEST);
        network.isolate(WEST);
        run(500);

        pipeliner.post("/mass_cancel", "'client_id': 'm', 'scope': 'firm'");
        pipeliner.post("", BOOK + "'client_id': 'a', 'side': 'buy', 'quantity': 1, 'price': 1");
        pipeliner.post("/cancel", BOOK + "'client_id': 'c', 'ref_id': 'a'");
        run(1200);
        other.post("/cancel", BOOK + "'client_id': 'd', 'ref_id': 'b'");
        run(800);

        assertThat(pipeliner.heard.toString().split("HTTP/1.1 ")).hasSize(1 + 3);
    }

    @Test
    void aGatewayThatKnowsNoKeyYetCallsNoPipelinedRequestInvalid() {
        network.isolate(WEST);
        venue.losePower(Site.WEST);
        venue.gateway(Site.WEST).startIfDown();
        venue.gateway(Site.WEST).serveText();
        var pipeliner = new TextCaller(venue, Site.WEST);
        run(10);

        for (int i = 0; i < 20; i++) {
            pipeliner.post("/cancel", BOOK + "'client_id': 'c" + i + "', 'ref_id': 'a'");
        }
        run(2000);

        assertThat(pipeliner.heard).contains("HTTP/1.1 503").doesNotContain("invalid");
    }

    @Test
    void theWaitOfANewGatewayForItsKeysCountsTowardsAnAnswer() {
        network.isolate(WEST);
        venue.replica(Site.WEST, 0).loop().pause();
        venue.gateway(Site.WEST).loop().kill();
        venue.gateway(Site.WEST).startIfDown();
        venue.gateway(Site.WEST).serveText();
        var caller = new TextCaller(venue, Site.WEST);
        run(1);

        caller.post("/cancel", BOOK + "'client_id': 'c', 'ref_id': 'a'");
        run(800);
        venue.replica(Site.WEST, 0).loop().resume();
        run(1200);

        assertThat(caller.heard).contains("HTTP/1.1 50");
    }
}
