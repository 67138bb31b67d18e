package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** South has been away for long, and West has kept and packed what it lacks. */
final class PackedBacklogTest extends Scenario {
    private static final String COPY = "copies a checkpoint";

    private FakeDisk southsOldDisk = world.newDisk();
    private final List<SavedFolder> oldBackups = new ArrayList<>();

    @BeforeEach
    void leaveSouthBehind() {
        southsOldDisk = south.disk.copy();
        world.runFor(SECOND);
        venue.replicas.forEach(replica -> oldBackups.add(SavedFolder.of(replica)));
        trade(north, 5);
        isolate(south);
        longestPauseWhileTrading(north, 4 * SECOND);
        assertThat(journal(west).end() - journal(south).end())
                .isGreaterThan(6 * settings().maxKeptBytes());
    }

    @Test
    void neitherWestsDiskNorItsPackingHoldsAcksUp() {
        west.loop().setWorkerLatency("segments", 100 * MS, 100 * MS);
        west.loop().setWorkerLatency("parcels", 50 * MS, 50 * MS);
        loseNorthAsSouthReturns();

        awaitAnAck(SECOND);
        assertThat(timesLogged(COPY)).isZero();
    }

    @Test
    void aSlowDiskInSouthBreaksNoLink() {
        slowSyncs(south, 700 * MS);
        loseNorthAsSouthReturns();
        runUntilLogged(west, "leads epoch");
        long dropsBefore = timesLogged("drops the link to south");

        runUntilLogged(west, "acks resume", 30 * SECOND);

        assertThat(timesLogged("drops the link to south")).isEqualTo(dropsBefore);
        assertThat(timesLogged("a lane has stalled")).isZero();
    }

    @Test
    void southsVoteDoesNotWaitForBatchesThatCameAfterItsPromise() {
        slowSyncs(south, 700 * MS);
        loseNorthAsSouthReturns();
        runUntilLogged(south, "promises epoch");
        long endAtPromise = journal(south).end();

        runUntilLogged(west, "leads epoch", 2 * SECOND);

        assertThat(journal(south).end()).isGreaterThan(endAtPromise);
    }

    @Test
    void whileAcksDoNotWaitForSouthItTakesACheckpoint() {
        join(south, west);

        runUntilLogged(south, "jumps to position");

        runUntil("West to let the journal go", 2 * SECOND, () -> journal(west).start() > 0);
    }

    @Test
    void northsLossDuringThatCopyTurnsSouthToTheJournal() {
        west.loop().setWorkerLatency("checkpoint", SECOND, SECOND);
        join(south, west);
        runUntilLogged(south, COPY);
        venue.losePower(Site.NORTH);

        awaitAnAck(2 * SECOND);
    }

    @Test
    void aFillingDiskMakesWestLetTheJournalGoBeforeItIsLow() {
        west.disk.setFreeBytes(2 * settings().reservedDiskBytes());
        world.runFor(SECOND);

        assertThat(journal(west).start()).isGreaterThan(journal(south).end());
        assertThat(timesLogged("nearly full")).isZero();
        loseNorthAsSouthReturns();
        awaitAnAck(5 * SECOND);
        assertThat(timesLogged(COPY)).isPositive();
    }

    @Test
    void northReturnsDuringTheFill() {
        beginTheFill();
        venue.healEverything();

        awaitAnAck(2 * SECOND);
    }

    @Test
    void westIsLostDuringTheFillAsNorthReturns() {
        isolate(north);
        join(south, west);
        runUntilFilling();
        isolate(west);
        join(north, south);

        Action order = send(north, 1).get(0);
        runUntil("the ack", 5 * SECOND, () -> venue.ackOf(order) != null);
    }

    @Test
    void aHandoverWaitsUntilSouthIsFull() {
        loseNorthAsSouthReturns();
        runUntilLogged(west, "leads epoch");
        assertThat(journal(south).end()).isLessThan(journal(west).knownFinal());
        assertThat(Operator.handOver(venue, venue.venue, west, Site.SOUTH)).contains("behind");

        runUntil("South's turn", 10 * SECOND, () -> south.isIn(Phase.PRIMARY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherEndRestartsDuringTheFill(boolean isSouth) {
        beginTheFill();
        restartProcess(isSouth ? south : west);

        awaitAnAck(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void southReturnsOnAnEmptyOrOldDiskAndCountsOnlyAfterAResume(boolean isEmpty) {
        loseNorthAndSouthsDisk(isEmpty);
        assertNoAckFor(send(west, 1), 3 * SECOND);

        resumeWithout(north, south, west);

        awaitAnAck(5 * SECOND);
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void aRecoveryBringsSouthAllThatWasAcked() {
        long acked = venue.ackedThrough(1);
        loseNorthAndSouthsDisk(true);
        world.runFor(3 * SECOND);

        assertThat(Operator.recover(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.recover(venue, west, Site.NORTH)).isEmpty();

        runUntil("the recovery", 5 * SECOND, south::isServing);
        assertThat(south.replica().position()).isGreaterThanOrEqualTo(acked);
        restartWith(north, FakeDisk::wipe);
    }

    @ParameterizedTest
    @EnumSource(names = {"SOUTH", "WEST"})
    void southIsRestoredFromAnOldBackupAndFilledAfterAResume(Site savedIn) {
        long acked = venue.ackedThrough(1);
        venue.acceptLoss();
        oldBackups.get(savedIn.ordinal()).restoreTo(south);
        loseNorthAsSouthReturns();
        assertNoAckFor(send(west, 1), 3 * SECOND);

        resumeWithout(north, south, west);

        awaitAnAck(5 * SECOND);
        runUntil("all that was acked", 5 * SECOND, () -> south.replica().position() > acked);
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void westIsRestoredFromABackupAndStillFillsSouth() {
        world.runFor(SECOND);
        SavedFolder.of(west).restoreTo(west);
        runUntil("West's recovery", 5 * SECOND, west::isServing);

        loseNorthAsSouthReturns();

        awaitAnAck(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatWestHasPackedReachesNobodyOnceAnOverrideHasLeftItOut(boolean resumes) {
        venue.acceptLoss();
        venue.clients.forEach(SimulatedClient::leave);
        isolate(west);
        oldBackups.get(Site.NORTH.ordinal()).restoreTo(north);
        join(north, south);
        world.runFor(3 * SECOND);
        for (SimulatedReplica told : List.of(north, south)) {
            assertThat(resumes ? Operator.resume(venue, told, Site.WEST) : Operator.recover(venue, told, Site.WEST))
                    .isEmpty();
        }
        runUntil("the new era", 5 * SECOND, () -> north.isServing() && south.isServing());
        world.runFor(SECOND);
        long end = journal(south).end();
        assertThat(end).isLessThan(journal(west).knownFinal());

        west.expectAlarm();
        loseNorthAsSouthReturns();
        world.runFor(3 * SECOND);

        assertThat(west.isIn(Phase.DIVERGED)).isTrue();
        assertThat(journal(south).end()).isEqualTo(end);
        restartWith(west, FakeDisk::wipe);
    }

    private void resumeWithout(SimulatedReplica missing, SimulatedReplica one, SimulatedReplica other) {
        assertThat(Operator.resume(venue, one, missing.site)).isEmpty();
        assertThat(Operator.resume(venue, other, missing.site)).isEmpty();
    }

    private void loseNorthAndSouthsDisk(boolean isEmpty) {
        world.runFor(SECOND);
        venue.acceptLoss(); // The ledger can't follow an override.
        restartWith(south, isEmpty ? FakeDisk::wipe : disk -> disk.restore(southsOldDisk));
        loseNorthAsSouthReturns();
    }

    private void loseNorthAsSouthReturns() {
        venue.losePower(Site.NORTH);
        join(south, west);
    }

    private void beginTheFill() {
        loseNorthAsSouthReturns();
        runUntilFilling();
    }

    private void runUntilFilling() {
        long before = journal(south).end();
        runUntil("the first parcels", SECOND, () -> journal(south).end() > before + 10_000);
        assertThat(journal(south).end()).isLessThan(journal(west).knownFinal());
    }

    private void awaitAnAck(long maxNs) {
        Action order = send(west, 1).get(0);
        runUntil("the ack", maxNs, () -> venue.ackOf(order) != null);
    }
}
