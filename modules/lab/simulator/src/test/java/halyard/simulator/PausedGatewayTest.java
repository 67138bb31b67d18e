package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

final class PausedGatewayTest extends PlainScenario {
    @Test
    void pausesTooShortForAClientToLeaveDelayNoAnswerPastTwoSeconds() {
        PlainClient client = logOn(Site.NORTH);
        venue.replicas.forEach(replica -> Scenario.slowSyncs(replica, 5 * SECOND));
        FakeLoop gateway = venue.gateway(Site.NORTH).loop();
        for (long atMs = 10; atMs < 1500; atMs += 300) {
            world.after(atMs * MS, gateway::pause);
            world.after((atMs + 280) * MS, gateway::resume);
        }

        client.buy("order");

        assertThat(client.awaitAnswer("order")).isEqualTo("order UNKNOWN");
    }
}
