package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FixCutOffTest extends PlainScenario {
    @Test
    void aSessionIsSentElsewhereOnlyOnceThePortHasClosed() {
        SimulatedGateway gateway = venue.gateway(Site.NORTH);
        TextCaller client = cutOffWithItsListenersStalled(gateway);
        assertThat(client.heard).doesNotContain("use another");

        venue.await("the logout", 5 * SECOND, () -> client.heard.indexOf("use another") >= 0);
        assertThat(tryToLogOn().heard).isEmpty();
    }

    /** Each pause draws anew whether the port closes before it takes the connection. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aConnectionThatComesAsThePortClosesDoesNotStopTheGateway(int pauses) {
        SimulatedGateway gateway = venue.gateway(Site.NORTH);
        TextCaller client = cutOffWithItsListenersStalled(gateway);

        var late = new TextCaller(venue, Site.NORTH, Service.FIX);
        run(5);
        for (int i = 0; i < pauses; i++) {
            gateway.loop().pause();
            gateway.loop().resume();
        }

        venue.await("the logout", 5 * SECOND, () -> client.heard.indexOf("use another") >= 0);
        run(100);
        assertThat(late.heard).isEmpty();
    }

    private TextCaller cutOffWithItsListenersStalled(SimulatedGateway gateway) {
        gateway.serveText();
        run(500);
        TextCaller client = tryToLogOn();
        assertThat(client.heard).contains("|35=A|");

        List.of(Site.values()).forEach(site -> venue.replica(site, 0).kill());
        run(1500);
        gateway.loop().stallSpawned(4 * SECOND); // The listeners, but not their workers.
        run(3900);
        return client;
    }

    private TextCaller tryToLogOn() {
        var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
        run(5);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY);
        run(300);
        return caller;
    }
}
