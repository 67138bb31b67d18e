package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FixCutOffTest extends PlainScenario {
    @Test
    void aSessionIsSentElsewhereOnlyOnceThePortHasClosed() {
        SimulatedGateway gateway = venue.gateway(Site.NORTH);
        gateway.serveText();
        run(500);
        TextCaller client = tryToLogOn();
        assertThat(client.heard).contains("|35=A|");

        List.of(Site.values()).forEach(site -> venue.replica(site, 0).kill());
        run(1500);
        gateway.loop().stallSpawned(4 * SECOND); // The listeners, but not their workers.
        run(3900);
        assertThat(client.heard).doesNotContain("use another");

        venue.await("the logout", 5 * SECOND, () -> client.heard.indexOf("use another") >= 0);
        assertThat(tryToLogOn().heard).isEmpty();
    }

    private TextCaller tryToLogOn() {
        var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
        run(5);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY);
        run(300);
        return caller;
    }
}
