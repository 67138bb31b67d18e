package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** Two programs use one session by mistake. */
final class RivalClientsTest extends PlainScenario {
    @Test
    void theOlderDoesNotStopTheNewerByComingHome() {
        venue.acceptLoss(); // So that a client which is stopped says so, and doesn't end the run.
        venue.gateway(Site.NORTH).loop().kill();
        venue.newClient(Site.NORTH, 1, Cursors.NONE);
        world.runFor(SECOND);
        venue.gateway(Site.NORTH).startIfDown();
        run(100);

        SimulatedClient newer = venue.newClient(Site.NORTH, 1, Cursors.NONE);
        world.runFor(20 * SECOND);

        assertThat(newer.refusals).isEmpty();
    }
}
