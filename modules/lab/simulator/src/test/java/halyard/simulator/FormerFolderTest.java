package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.shardprotocol.sbe.Phase;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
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
    void soDoesOneWhoseSuccessorCaughtUpAsWestWent() {
        FakeDisk left = stopAndCopy(north);
        restartWith(north, FakeDisk::wipe);
        runUntilLogged(north, "has caught up");
        west.losePower();
        assertHaltWhenWestIsBackAndNorthIsOn(left);
    }

    @Test
    void soDoesOneWhoseSuccessorWasElectedAsWestWent() {
        venue.replicas.forEach(SimulatedReplica::losePower);
        FakeDisk left = moveToAnotherMachine(north);
        venue.replicas.forEach(SimulatedReplica::startIfDown);
        runUntil("the election", 3 * SECOND, () -> north.isIn(Phase.PRIMARY) && south.isServing());
        west.losePower();
        assertHaltWhenWestIsBackAndNorthIsOn(left);
    }

    @Test
    void aCatchUpEndsThoughWestHasGoneSinceItBegan() {
        trade(south, 1500);
        restartWith(north, FakeDisk::wipe);
        north.loop().setWorkerLatency("checkpoints", 500 * MS, 500 * MS);
        world.runFor(SECOND);
        assertThat(north.isServing()).isFalse();
        west.losePower();
        north.loop().setWorkerLatency("checkpoints", MS, MS);
        runUntil("North's return", 10 * SECOND, north::isServing);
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

    @Test
    void twoFormerMachinesDoNotConfirmEachOthersWitnessesAheadOfWest() {
        returnToFormerMachines(() -> {});

        assertNoAckFor(send(north, 1), 3 * SECOND);

        assertThat(timesLogged("goes on by its witness")).isZero();
        assertThat(timesLogged(HALT)).isPositive();
        emptyBothAndResume();
    }

    @Test
    void ifWestIsAwayThenTheyStopWhenItIsBackAndWestDoesNot() {
        returnToFormerMachines(west::kill);
        north.expectAlarm();
        south.expectAlarm();
        runUntil("their start", 3 * SECOND, () -> north.isServing() && south.isServing());
        ack(venue.newClient(Site.NORTH, 9, Cursors.NONE), order());

        west.startIfDown();
        world.runFor(2 * SECOND);

        assertThat(north.isIn(Phase.DIVERGED) && south.isIn(Phase.DIVERGED)).isTrue();
        emptyBothAndResume();
    }

    private void returnToFormerMachines(Runnable meanwhile) {
        List<SimulatedReplica> moving = List.of(north, south);
        venue.replicas.forEach(SimulatedReplica::kill);
        List<FakeDisk> former =
                moving.stream().map(FormerFolderTest::moveToAnotherMachine).toList();
        healAndSettle();
        trade(north, 10);
        world.runFor(2 * SECOND);

        venue.acceptLoss(); // The ledger would stop the story here.
        venue.gateways.forEach(gateway -> gateway.loop().kill());
        venue.clients.stream().filter(client -> client != clientAt(north)).forEach(SimulatedClient::leave);
        for (int i = 0; i < moving.size(); i++) {
            FakeDisk left = former.get(i);
            moving.get(i).tamper(disk -> disk.restore(left));
            moving.get(i).disk.takeMemoryOf(left);
        }
        meanwhile.run();
        moving.forEach(SimulatedReplica::startIfDown);
        venue.gateways.forEach(SimulatedGateway::startIfDown);
    }

    /** Returns what it leaves behind, witness and all. */
    private static FakeDisk moveToAnotherMachine(SimulatedReplica replica) {
        FakeDisk left = replica.disk.copy();
        left.takeMemoryOf(replica.disk);
        replica.tamper(disk -> {
            disk.restoreFiles(left);
            disk.folder("journal").open("moved").close();
        });
        return left;
    }

    /** West alone still has all that was acked on the new machines. */
    private void emptyBothAndResume() {
        venue.clients.forEach(SimulatedClient::leave);
        long position = west.replica().position();
        south.kill();
        restartWith(north, FakeDisk::wipe);
        world.runFor(2 * SECOND);
        assertThat(Operator.resume(venue, north, Site.SOUTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.SOUTH)).isEmpty();
        runUntil("the resume", 3 * SECOND, north::isServing);
        assertThat(north.replica().position()).isGreaterThan(position);
        restartWith(south, FakeDisk::wipe);
    }

    private void assertHaltWhenNorthReturnsOn(FakeDisk former) {
        healAndSettle();
        world.runFor(300 * MS);
        west.losePower();
        assertHaltWhenWestIsBackAndNorthIsOn(former);
    }

    private void assertHaltWhenWestIsBackAndNorthIsOn(FakeDisk former) {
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
