package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The sightings that open a peer link can be longer than any frame of batches. */
final class LongTimelineTest extends Scenario {
    @Test
    void backupsThatShareAllTheSightingsThatFitStillElectAPrimary() {
        // Each step of the primary's clock makes the next batch a sighting worth keeping.
        for (int step = 0; step < 300; step++) {
            north.loop().jumpWallClock(100_000);
            trade(north, 1);
            world.runFor(50 * MS);
        }

        isolate(north);
        world.runFor(1000 * MS);

        assertThat(venue.primaryOf(0)).contains(south);
        trade(south, 1);
        assertThat(log)
                .filteredOn(line -> line.text().contains("drops the link"))
                .allMatch(line -> line.toString().matches(".*north.*: it is silent"));
    }
}
