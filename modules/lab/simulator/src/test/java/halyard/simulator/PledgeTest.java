package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What heals while a site is away, and what a pledge must not hold up. {@link PledgeSafetyTest} has what must wait. */
final class PledgeTest extends PledgeScenario {
    @Test
    void noneIsGivenWhileAllThreeAreWellOrOnlyOneLinkIsCut() {
        world.runFor(2 * SECOND);
        cut(south, west);
        world.runFor(3 * SECOND);
        stopCleanly(south);

        assertThat(timesLogged("pledge")).isZero();
    }

    @Test
    void aBackupRebootsBesideItsPrimary() {
        isolate(west);
        awaitPledges(north, south);
        long sequence = trade(north, 5).sequence();

        reboot(south);

        assertThat(trade(north, 1).sequence()).isEqualTo(sequence + 1);
        assertThat(timesLogged("goes on by its pledge")).isOne();
    }

    @Test
    void noOverrideIsAdvisedWhileAKeeperMayYetHealIt() {
        isolate(west);
        awaitPledges(north, south);
        south.losePower();
        cutKeeperOf(south);
        south.startIfDown();

        assertNeitherAdvisesAnOverride(north, south);
        assertThat(south.replica().note()).startsWith("halted: ").contains("which may keep its pledge");
        joinKeeperOf(south);
        assertNeitherAdvisesAnOverride(north, south);

        trade(north, 1);
    }

    @Test
    void noOverrideIsAdvisedWhileAKeeperMayYetFreeIt() {
        isolate(west);
        awaitPledges(north, south);
        south.kill();
        north.losePower();
        network.heal();
        cutKeeperOf(south);
        south.startIfDown();

        assertNeitherAdvisesAnOverride(south, west);
        assertThat(south.replica().note())
                .startsWith("halted: ")
                .contains("is pledged to north", "which may keep its pledge");
        joinKeeperOf(south);
        assertNeitherAdvisesAnOverride(south, west);

        trade(south, 1);
    }

    @Test
    void anOverrideIsAdvisedOnceTheKeeperIsKnownToBeGone() {
        isolate(west);
        awaitPledges(north, south);
        south.losePower();
        restartKeeperOf(south);
        south.startIfDown();

        assertHalted(north);

        assertThat(south.replica().note()).startsWith("halted: a replica restarted without its witness");
        assertThat(north.replica().note()).startsWith("holds south's pledge");
    }

    @Test
    void aPrimaryRebootsAndWestTakesOver() {
        venue.losePower(Site.NORTH);
        awaitPledges(south, west);
        long sequence = trade(south, 5).sequence();

        reboot(south);

        assertThat(trade(west, 1).sequence()).isEqualTo(sequence + 1);
        assertThat(west.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void anOldDiskGetsWhatItLacks() {
        isolate(west);
        FakeDisk old = north.disk.copy();
        awaitPledges(north, south);
        long sequence = trade(north, 10).sequence();

        restartWith(north, disk -> disk.restore(old));

        assertThat(trade(south, 1).sequence()).isEqualTo(sequence + 1);
    }

    @Test
    void anEmptyDiskCountsOnceItHasACheckpoint() {
        isolate(west);
        awaitPledges(north, south);
        long sequence = trade(north, 600).sequence();
        assertThat(journal(north).start()).isPositive();

        rebootEmpty(south);
        south.loop().setWorkerLatency("backfill", SECOND, SECOND);
        runUntilLogged(south, "goes on by its pledge");

        assertThat(trade(north, 1).sequence()).isEqualTo(sequence + 1);
        assertThat(south.replica().note()).contains("older events to fetch");
    }

    @Test
    void theTwoRebootInTurnAgainAndAgain() {
        venue.losePower(Site.WEST);
        long sequence = trade(north, 1).sequence();

        for (SimulatedReplica replica : new SimulatedReplica[] {north, south, south, north, north}) {
            awaitPledges(north, south);
            rebootEmpty(replica);
            assertThat(trade(north, 1).sequence()).isEqualTo(++sequence);
            awaitRecovery(replica);
        }
    }

    @Test
    void aSecondRebootDuringTheFirstRecoveryHealsToo() {
        isolate(west);
        awaitPledges(north, south);
        rebootEmpty(south);
        runUntil("part of the journal", 2 * SECOND, () -> journal(south).end() > 0);

        reboot(south);

        trade(north, 1);
    }

    @Test
    void aCleanStopHandsOverAndItsEmptiedDiskHeals() {
        isolate(west);
        awaitPledges(north, south);
        long sequence = trade(north, 5).sequence();

        stopCleanly(north);
        world.runFor(5 * SECOND);
        rebootEmpty(north);

        assertThat(trade(south, 1).sequence()).isEqualTo(sequence + 1);
        assertThat(timesLogged("hands epoch")).isOne();
    }

    @Test
    void northDiesAsSouthReturnsWhileWestIsStopped() {
        isolate(south);
        awaitPledges(north, west);
        stopCleanly(west);

        venue.losePower(Site.NORTH);
        network.heal();
        west.startIfDown();

        trade(west, 1);
    }

    @Test
    void aFailedWriteHeals() {
        isolate(west);
        awaitPledges(north, south);
        south.failDisk(true);
        send(north, 1);
        runUntil("South's stop", SECOND, () -> !south.isUp());

        rebootEmpty(south);

        trade(north, 1);
    }

    @Test
    void aHandoverBetweenTheTwoKeepsTheirPledges() {
        isolate(west);
        awaitPledges(north, south);

        assertThat(Operator.handOver(venue, venue.venue, north, Site.WEST)).contains("west is down");
        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).isEmpty();
        runUntil("South's epoch", SECOND, () -> south.isIn(Phase.PRIMARY));
        assertThat(timesLogged("is free of its pledge")).isZero();
        reboot(south);

        trade(north, 1);
    }

    @Test
    void aHolderWhoseProcessRestartsTakesThePledgeAgain() {
        isolate(west);
        awaitPledges(north, south);

        restartProcess(north);
        trade(south, 1);
        awaitPledge(south, north);
        reboot(south);

        trade(north, 1);
    }

    @Test
    void aLeftMachineHealsThoughItsWitnessIsPledgedToTheSiteThatIsAway() {
        DiskTampering disks = newDisks();
        isolate(west);
        awaitPledges(north, south);
        disks.move(south);
        restartKeeperOf(south);
        healAndSettle();
        isolate(north);
        awaitPledges(south, west);

        disks.move(south);
        south.startIfDown();

        awaitRecovery(south);
        trade(west, 1);
    }

    @Test
    void aNewKeeperGetsANewPledge() {
        isolate(west);
        awaitPledges(north, south);

        endKeeperOf(south);
        assertThat(north.holdsPledgeOf(Site.SOUTH)).isFalse();
        venue.gateway(Site.SOUTH).startIfDown();
        awaitPledge(south, north);
        reboot(south);

        trade(north, 1);
    }

    @Test
    void bothEndWhenTheThirdIsBack() {
        isolate(west);
        awaitPledges(north, south);

        network.heal();
        runUntil("West's return", 2 * SECOND, () -> west.isIn(Phase.BACKUP));
        world.runFor(100 * MS);

        assertThat(venue.replicas).allSatisfy(replica -> {
            assertThat(replica.replica().pledges().pledgedTo()).isNull();
            assertThat(replica.replica().pledges().holdsPledgeOf()).isNull();
        });
    }

    @Test
    void northDiesAsSouthReturns() {
        isolate(south);
        awaitPledges(north, west);
        long sequence = trade(north, 20).sequence();

        venue.losePower(Site.NORTH);
        network.heal();

        assertThat(trade(west, 1).sequence()).isEqualTo(sequence + 1);
        assertThat(timesLogged("its keeper has broken it")).isOne();
    }

    @Test
    void theSameThoughWestsProcessRestartsToo() {
        isolate(south);
        awaitPledges(north, west);

        venue.losePower(Site.NORTH);
        restartProcess(west);
        network.heal();

        trade(west, 1);
    }

    @Test
    void theSameThoughWestsKeeperRestartsToo() {
        isolate(south);
        awaitPledges(north, west);

        venue.losePower(Site.NORTH);
        restartKeeperOf(west);
        network.heal();

        trade(south, 1);
    }

    @Test
    void theSameThoughBothRestart() {
        isolate(south);
        awaitPledges(north, west);

        venue.losePower(Site.NORTH);
        restartKeeperOf(west);
        restartProcess(west);
        network.heal();

        trade(south, 1);
    }

    @Test
    @KnownBug("lost-keeper-halts-two-sites")
    void theSameThoughTheKeepersMachineRebootsToo() {
        isolate(south);
        awaitPledges(north, west);

        venue.losePower(Site.NORTH);
        rebootKeeperOf(west);
        network.heal();

        world.runFor(4 * SECOND);
        trade(south, 1);
    }

    @Test
    void aHealedLifeThatRestartsIsFreedWithoutItsHolder() {
        isolate(west);
        awaitPledges(north, south);
        reboot(south);
        runUntilLogged(south, "goes on by its pledge");
        network.resetLinksOf(south.loop());
        cutKeeperOf(south);
        restartProcess(south);
        runUntilLogged(south, "goes on by its witness");
        assertThat(south.isPledgedTo(Site.NORTH)).isTrue();

        leaveOnly(south, west);
        joinKeeperOf(south);

        runUntilLogged(south, "its keeper has broken it");
        trade(south, 1);
    }

    @Test
    void aKeeperThatStallsForSecondsStillHeals() {
        isolate(west);
        awaitPledges(north, south);
        north.losePower();
        world.runFor(2 * SECOND);
        venue.gateway(Site.NORTH).loop().pause();
        world.runFor(4 * SECOND);
        venue.gateway(Site.NORTH).loop().resume();

        north.startIfDown();

        awaitRecovery(north);
        trade(south, 1);
    }

    @Test
    void aKeeperThatIsLostLaterThanTheHolderIsNotMissed() {
        isolate(south);
        awaitPledges(north, west);

        venue.losePower(Site.NORTH);
        world.runFor(2 * SECOND);
        endKeeperOf(west);
        network.heal();

        trade(south, 1);
    }

    @Test
    void aPledgeWhoseHolderAndKeeperAreLostHaltsUntilTheHolderIsBack() {
        long sequence = haltUnderSouthsPledge();

        north.startIfDown();

        assertThat(trade(south, 1).sequence()).isGreaterThan(sequence);
    }

    @Test
    void orUntilAnOperatorResumesWithoutIt() {
        long sequence = haltUnderSouthsPledge();

        assertThat(Operator.resume(venue, south, Site.NORTH, venue.gateway(Site.SOUTH)))
                .isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();

        SimulatedClient.Answer answer = trade(south, 1);
        assertThat(answer.sequence()).isGreaterThan(sequence);
        assertThat(Era.of(answer.epoch())).isOne();
        north.tamper(FakeDisk::wipe);
    }

    @Test
    void anOverrideFreesAGiverWhoseHolderAndKeeperAreBothLost() {
        isolate(west);
        awaitPledges(north, south);
        venue.losePower(Site.NORTH);
        endKeeperOf(south);
        network.heal();
        assertHalted(west);

        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();

        assertThat(Era.of(trade(west, 1).epoch())).isOne();
        assertThat(timesLogged("an operator has left north out")).isOne();
        north.tamper(FakeDisk::wipe);
    }

    @Test
    void recoverGoesOnFromAGiverWhoseHolderIsGoneForGood() {
        venue.losePower(Site.SOUTH);
        awaitPledges(north, west);
        venue.acceptLoss();
        venue.losePower(Site.NORTH);
        endKeeperOf(west);
        north.tamper(FakeDisk::wipe);
        rebootEmpty(south);
        world.runFor(SECOND);

        assertThat(Operator.recover(venue, west, Site.NORTH)).isEmpty();
        assertThat(Operator.recover(venue, south, Site.NORTH)).isEmpty();

        runUntil("the new era", 5 * SECOND, () -> south.isServing() && west.isServing());
        assertThat(Era.of(west.replica().epoch())).isOne();
    }

    @Test
    void aPeerRebootsWhileAReplacedSiteHasYetToStart() {
        venue.losePower(Site.WEST);
        venue.seats.replace(Site.WEST);
        venue.replica(Site.WEST, 0).losePower();
        venue.seats.giveLatestFileToAll();
        awaitPledges(north, south);

        rebootEmpty(south);

        trade(north, 1);
    }

    private void assertNeitherAdvisesAnOverride(SimulatedReplica one, SimulatedReplica other) {
        var pair = List.of(one, other);
        boolean isAdvised = world.runUntil(
                () -> pair.stream()
                        .anyMatch(replica ->
                                replica.isUp() && replica.replica().note().contains("halyard resume")),
                4 * SECOND);
        assertThat(isAdvised)
                .as(() -> one.replica().note() + "; " + other.replica().note())
                .isFalse();
    }

    private long haltUnderSouthsPledge() {
        isolate(west);
        long sequence = trade(north, 5).sequence();
        awaitPledges(north, south);
        south.kill();
        north.losePower();
        rebootKeeperOf(south);
        south.startIfDown();
        network.heal();

        assertHalted(south);
        assertThat(south.replica().note()).startsWith("halted: south is pledged to north, which is away");
        assertThat(west.replica().note())
                .isEqualTo("south is pledged to north, which is away. Its own note says whether a keeper can free it");
        return sequence;
    }
}
