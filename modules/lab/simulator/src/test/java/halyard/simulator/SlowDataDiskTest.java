package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.journal.JournalSettings;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** A device for the journal keeps a replica's syncs prompt, but a takeover needs its data disk too. */
final class SlowDataDiskTest extends Scenario {
    /** A tiny commit log would fill, and so show the wait. */
    @Override
    ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                new JournalSettings(512, 1 << 20, 256 << 10, 256 << 10),
                tiny.history(),
                tiny.maxInFlightBytes(),
                tiny.maxWaiting(),
                tiny.latestIds(),
                256 << 10,
                1 << 20,
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    @Test
    void noShardComesHomeToIt() {
        north.kill();
        runUntil("South's takeover", 2 * SECOND, () -> south.isIn(Phase.PRIMARY));
        north.startIfDown();
        runUntil("North's return", 2 * SECOND, north::isServing);
        world.runFor(SECOND); // Its start's own writes hold batches up.
        north.loop().setWorkerLatency("sync", 400 * MS, 400 * MS);
        north.loop().setWorkerLatency("sync-log", MS, MS);

        for (int i = 0; i < 120; i++) {
            send(south, 1);
            world.runFor(50 * MS);
        }

        assertThat(timesLogged("is better placed")).isZero();
    }
}
