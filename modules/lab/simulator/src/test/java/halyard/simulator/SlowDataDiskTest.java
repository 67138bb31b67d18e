package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** A device for the journal keeps a replica's syncs prompt, but a takeover needs its data disk too. */
final class SlowDataDiskTest extends Scenario {
    @Test
    void noShardComesHomeToIt() {
        north.kill();
        runUntil("South's takeover", 2 * SECOND, () -> south.isIn(Phase.PRIMARY));
        north.startIfDown();
        runUntil("North's return", 2 * SECOND, north::isServing);
        north.loop().setWorkerLatency("sync", 900 * MS, 900 * MS);
        north.loop().setWorkerLatency("sync-log", MS, MS);

        for (int i = 0; i < 150; i++) {
            trade(south, 1);
            world.runFor(100 * MS);
        }

        assertThat(timesLogged("is better placed")).isZero();
    }
}
