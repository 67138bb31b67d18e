package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** What an operator reads in the logs. */
final class LogStoryTest extends Scenario {
    @Test
    void aTakeoverIsToldFromTheLossToTheNextAckAndTheReturn() {
        trade(south, 3);
        assertThat(timesLogged("has lost")).isZero();

        venue.losePower(Site.NORTH);
        runUntilLogged(south, "has lost north, the primary: silent for 12");
        runUntilLogged(south, "ms after north last led; they wait for west");
        world.runFor(3000 * MS);
        assertThat(timesLogged("has lost north")).as("once by each peer").isEqualTo(2);
        assertThat(timesLogged("acks resume in epoch 4")).isEqualTo(1);

        north.startIfDown();
        network.heal();
        runUntilLogged(south, "ms; it has restarted");
    }

    @Test
    void aPrimarySaysWhyItsAcksHaveBecomeSlow() {
        trade(north, 3);
        isolate(south);
        runUntilLogged(north, "; acks now wait for west");
    }
}
