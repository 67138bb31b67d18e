package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import org.junit.jupiter.api.Test;

/** Archives that are away or hung, under a cap that a few hundred orders pass. */
final class ArchiveFaultTest extends Scenario {
    @Override
    ReplicaSettings settings() {
        return ReplicaSettings.tiny().keepingRecent(8 << 10);
    }

    @Test
    void tradingGoesOnWhileEveryArchiveHangs() {
        archiveSome();

        venue.replicas.forEach(replica -> replica.loop().setWorkerLatency("archive", 8 * SECOND, 8 * SECOND));

        assertThat(longestPauseWhileTrading(north, 5 * SECOND)).isLessThan(50 * MS);
    }

    @Test
    void restartsAndTradingNeedNoArchive() {
        archiveSome();

        venue.replicas.forEach(replica -> replica.setArchiveAway(true));
        venue.replicas.forEach(SimulatedReplica::losePower);
        venue.replicas.forEach(SimulatedReplica::startIfDown);
        venue.awaitAllServing();
        world.runFor(3 * SECOND);

        assertThat(longestPauseWhileTrading(north, 2 * SECOND)).isLessThan(50 * MS);
    }

    @Test
    void aReplicaWhoseDiskHasFilledArchivesOnceItCan() {
        south.setArchiveAway(true);
        archiveSome();
        south.disk.setFreeBytes(settings().reservedDiskBytes() / 16);
        runUntilLogged(south, "the disk is full");

        south.setArchiveAway(false);

        runUntilLogged(south, "history: archived");
    }

    private void archiveSome() {
        trade(north, 600);
        world.runFor(2 * SECOND);
        assertThat(north.archive().list()).hasSizeGreaterThan(5);
    }
}
