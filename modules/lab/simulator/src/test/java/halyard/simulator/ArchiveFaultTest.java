package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void archivedBlocksThatAStartMadeAgainAreCheckedHoweverLongTheArchiveIsAway(boolean oneIsWrong) {
        south.loop().setWorkerLatency("checkpoints", 100 * SECOND, 100 * SECOND);
        world.runFor(2 * SECOND);
        if (oneIsWrong) {
            Doctor.lastBlock(south.disk);
        }
        archiveSome();
        south.setArchiveAway(true);
        for (int starts = 0; starts < 3; starts++) {
            restartProcess(south);
            venue.awaitAllServing();
            trade(north, 200);
            world.runFor(SECOND);
        }

        south.expectAlarm();
        south.setArchiveAway(false);
        world.runFor(5 * SECOND);

        assertThat(south.isIn(Phase.DIVERGED)).isEqualTo(oneIsWrong);
        restartWith(south, FakeDisk::wipe);
    }

    private void archiveSome() {
        trade(north, 600);
        world.runFor(2 * SECOND);
        assertThat(north.archive().list()).hasSizeGreaterThan(5);
    }
}
