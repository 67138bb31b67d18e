package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.ClientCore;
import halyard.client.GatewayAddress;
import halyard.client.Retries;
import halyard.client.Subscription;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java client, once it has been idle for long enough to poll. */
final class IdleClientTest extends Scenario {
    @Test
    void itStaysAtAGatewayThatAnswers() {
        ClientCore client = idleClient(0);

        assertThat(world.runUntil(() -> !client.isReady(), 12 * SECOND)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 1300", "0, 500, 1300", "2000, 0, 750", "2000, 200, 750", "1000, 0, 350"})
    void itLeavesASilentOneWellWithinItsGrace(int graceMs, int laterMs, int withinMs) {
        ClientCore client = idleClient(graceMs);
        world.runFor(laterMs * MS);
        venue.gateway(Site.NORTH).loop().pause();

        assertThat(world.runUntil(() -> isInSouth(client), withinMs * MS)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0", "300", "600"})
    void aRequestFindsTheSilenceAsSoonAsEver(int laterMs) {
        SimulatedClient client = venue.newClient(Site.NORTH, Retries.ALL);
        world.runFor(5 * SECOND + laterMs * MS);
        venue.gateway(Site.NORTH).loop().pause();
        client.subscribe(Subscription.WHOLE_VENUE);

        assertThat(world.runUntil(() -> isInSouth(client.core()), 350 * MS)).isTrue();
        assertThat(client.knowsSymbol("I1")).isTrue();
    }

    private ClientCore idleClient(int graceMs) {
        ClientCore client = venue.newClient(Site.NORTH, Retries.ALL).core();
        if (graceMs != 0) {
            client.cancelOnDisconnect(graceMs);
        }
        world.runFor(5 * SECOND);
        return client;
    }

    private static boolean isInSouth(ClientCore client) {
        GatewayAddress gateway = client.gateway();
        return gateway != null && gateway.site() == Site.SOUTH;
    }
}
