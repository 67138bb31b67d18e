package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** A replica comes back on a folder that shows no sign of being old. Only its peers know that it has run since. */
final class FormerFolderTest extends Scenario {
    private static final String HALT = "note: halted: two folders are empty or damaged";

    @Test
    void theFolderThatAMoveLeftBehindHaltsBesideAnEmptyDisk() {
        FakeDisk left = stopAndCopy(north);
        restartWith(north, disk -> disk.restoreFiles(left));

        assertHaltWhenNorthReturnsOn(left);
    }

    @Test
    void soDoesOneThatWasLeftOnAnOperatorsWord() {
        FakeDisk left = stopAndCopy(north);
        restartWith(north, disk -> {
            disk.restoreFiles(left);
            disk.folder("journal").open("moved").close();
        });

        assertHaltWhenNorthReturnsOn(left);
    }

    @Test
    void soDoesADiskThatWasReplaced() {
        FakeDisk left = stopAndCopy(north);
        restartWith(north, FakeDisk::wipe);

        assertHaltWhenNorthReturnsOn(left);
    }

    @Test
    void soDoesACopyFromBeforeTheUpgrade() {
        stopAllAsOfFormat4();
        FakeDisk before = north.disk.copy();
        before.restoreFiles(north.disk);

        assertHaltWhenNorthReturnsOn(before);
    }

    @Test
    void aFormerFolderAloneCatchesUp() {
        FakeDisk left = stopAndCopy(north);
        restartWith(north, FakeDisk::wipe);
        healAndSettle();
        trade(south, 3);

        restartWith(north, disk -> disk.restore(left));
        runUntilLogged(north, "has caught up");

        assertThat(timesLogged(HALT)).isZero();
    }

    @Test
    void foldersThatNeverCaughtUpDoNotSupersedeTheOnesThatComeBack() {
        FakeDisk norths = stopAndCopy(north);
        FakeDisk souths = stopAndCopy(south);
        restartWith(north, FakeDisk::wipe);
        restartWith(south, disk -> disk.restoreFiles(souths));
        world.runFor(2 * SECOND);
        assertThat(timesLogged(HALT)).isPositive();

        restartWith(north, disk -> disk.restore(norths));
        restartWith(south, disk -> disk.restore(souths));

        runUntil("all three to serve", 3 * SECOND, () -> venue.replicas.stream().allMatch(SimulatedReplica::isServing));
        assertThat(timesLogged("has run on a later one")).isZero();
    }

    @Test
    void anUpgradeThatIsInterruptedAgainAndAgainSupersedesNoFolder() {
        stopAllAsOfFormat4();
        for (long upNs = MS; upNs < 2 * SECOND; upNs += upNs / 3) {
            venue.replicas.forEach(SimulatedReplica::startIfDown);
            world.runFor(upNs);
            venue.replicas.forEach(SimulatedReplica::losePower);
        }
        healAndSettle();

        assertThat(timesLogged("has run on a later one")).isZero();
    }

    @Test
    void aSiteThatIsUpgradedLateIsNotSuperseded() {
        stopAllAsOfFormat4();
        north.startIfDown();
        south.startIfDown();
        world.runFor(2 * SECOND);
        trade(north, 3);

        restartWith(south, FakeDisk::wipe);
        restart(west);

        runUntil("all three to serve", 3 * SECOND, () -> venue.replicas.stream().allMatch(SimulatedReplica::isServing));
        assertThat(timesLogged("has run on a later one")).isZero();
    }

    private void assertHaltWhenNorthReturnsOn(FakeDisk former) {
        healAndSettle();
        world.runFor(300 * MS);
        west.losePower();
        world.runFor(SECOND);
        trade(north, 10);
        FakeDisk latest = stopAndCopy(north);
        long elections = timesLogged("leads epoch");
        restartWith(north, disk -> disk.restore(former));
        restartWith(south, FakeDisk::wipe);
        // So that only South can act on what West knows.
        cut(north, west);
        west.startIfDown();
        world.runFor(2 * SECOND);
        network.heal();

        assertNoAckFor(send(west, 1), 3 * SECOND);
        assertThat(timesLogged("leads epoch")).isEqualTo(elections);
        assertThat(timesLogged(HALT)).isPositive();
        restartWith(north, disk -> disk.restore(latest));
    }

    private static FakeDisk stopAndCopy(SimulatedReplica replica) {
        replica.losePower();
        return replica.disk.copy();
    }

    /** Takes from each state what format 5 added. */
    private void stopAllAsOfFormat4() {
        venue.replicas.forEach(SimulatedReplica::kill);
        for (SimulatedReplica replica : venue.replicas) {
            try (DiskFile state = replica.disk.folder("journal").open("state")) {
                for (long at = 0; at <= Disk.BLOCK_SIZE; at += Disk.BLOCK_SIZE) {
                    ByteBuffer slot = ByteBuffer.allocate(128).order(ByteOrder.LITTLE_ENDIAN);
                    state.read(at, slot.limit(72));
                    var crc = new CRC32C();
                    crc.update(slot.clear().putInt(8, 4).array(), 0, 124);
                    state.write(at, slot.putInt(124, (int) crc.getValue()));
                }
                state.sync();
            }
        }
    }
}
