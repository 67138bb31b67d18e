package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import org.junit.jupiter.api.Test;

/** A replay compares its events with the stored ones. Those that can't be read yet are not wrong. */
final class ReplayBesideHungArchiveTest extends Scenario {
    @Override
    ReplicaSettings settings() {
        return ReplicaSettings.tiny().keepingRecent(1 << 10);
    }

    @Test
    void itRaisesNoAlarm() {
        trade(north, 45);
        world.runFor(2 * SECOND);
        assertThat(south.archive().list()).isNotEmpty();

        restart(south);
        south.loop().setWorkerLatency("archive", 8 * SECOND, 8 * SECOND);
        world.runFor(5 * SECOND);

        assertThat(timesLogged("ALARM")).isZero();
    }
}
