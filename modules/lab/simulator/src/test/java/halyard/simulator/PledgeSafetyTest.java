package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.venue.Venue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story would lose an ack without one rule of pledges. The shard waits instead, and goes on when all three are back. */
final class PledgeSafetyTest extends PledgeScenario {
    @Test
    void withoutAPledgeAnEmptyDiskWaits() {
        isolate(west);
        trade(north, 5);
        north.losePower();
        leaveOnly(north, west);

        rebootEmpty(north);

        assertStaysRecovering(north);
    }

    @Test
    void aHolderThatRestartsWhileTheGiverIsDownVouchesForNothing() {
        isolate(west);
        awaitPledges(north, south);
        south.tamper(FakeDisk::wipe);

        restartProcess(north);
        south.startIfDown();

        assertStaysRecovering(south);
    }

    @Test
    void aBoundReplicaNeitherVotesForTheThirdNorStands() {
        isolate(west);
        awaitPledges(north, south);
        venue.gateway(Site.SOUTH).loop().pause();

        leaveOnly(south, west);

        assertHalted(west);
        assertThat(timesLogged("leads epoch")).isOne();
    }

    @Test
    void norCountsTheThirdsSyncs() {
        isolate(west);
        awaitPledges(north, south);
        venue.gateway(Site.NORTH).loop().pause();
        long knownFinal = journal(north).knownFinal();

        leaveOnly(north, west);
        send(north, 1);
        assertNoAckFor(send(west, 1), 2 * SECOND);

        assertThat(journal(north).knownFinal()).isEqualTo(knownFinal);
    }

    @Test
    void aPeerThatLacksAnAckTakesNoPledge() {
        isolate(west);
        trade(north, 600);

        loseTheDiskRightAfterAnOffer(north);

        assertStaysRecovering(north);
    }

    @Test
    void norOneThatLacksAPromise() {
        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).isEmpty();
        world.runFor(SECOND);
        isolate(west);
        south.replica().handOver();
        runUntilLogged(south, "promises epoch 6");
        block(north, south);
        runUntilLogged(north, "leads epoch 6");
        assertThat(journal(south).tip()).isEqualTo(journal(west).tip());

        loseTheDiskRightAfterAnOffer(south);

        assertStaysRecovering(south);
    }

    @Test
    void anOfferOnALinkThatItsSenderGaveUpIsNotTaken() {
        isolate(west);
        south.losePower();

        world.newLoop("straggler", Site.SOUTH.ordinal())
                .connect(north.engine.node.addressOf(0), 1 << 20, new StragglingOffer(venue.venue, 77));
        runUntil("its status", SECOND, () -> journal(north).state().latestRun(1) == 77);
        world.runFor(100 * MS);

        assertThat(north.holdsPledgeOf(Site.SOUTH)).isFalse();
    }

    @Test
    void aVoteThatItsReplicaHasForgottenElectsNobody() {
        isolate(west);
        awaitPledges(north, south);
        cut(north, south);
        reboot(north);
        world.runFor(2 * SECOND);
        // West hears both, and stands. South, which holds North's pledge, never hears of that.
        join(north, west);
        world.runFor(SECOND);
        join(south, west);
        runUntilLogged(west, "hears south again");
        block(west, south);
        runUntilLogged(north, "promises epoch 5");
        world.runFor(45 * MS);

        network.resetLinksOf(south.loop()); // Or North's new run number would reach West, and expose its vote.
        isolate(west);
        north.tamperUnderWitness(FakeDisk::wipe);
        join(north, south);
        north.startIfDown();
        trade(south, 1);
        isolate(north);
        south.tamper(FakeDisk::wipe);
        join(south, west);
        south.startIfDown();

        runUntilLogged(south, "promises epoch 5");
        runUntilLogged(west, "gives up epoch 5: too few promises");
    }

    @Test
    void aBrokenPledgeHealsNothing() {
        leaveNorthWithABrokenPledgeOfSouths();

        rebootEmpty(south);

        assertStaysRecovering(south);
    }

    @Test
    void norDoesOneWhoseKeeperHasRestarted() {
        leaveNorthWithABrokenPledgeOfSouths();

        restartKeeperOf(south);
        rebootEmpty(south);

        assertStaysRecovering(south);
    }

    @Test
    void aPledgeBindsTheNextProcess() {
        isolate(west);
        awaitPledges(north, south);
        venue.gateway(Site.SOUTH).loop().pause();
        stopCleanly(south);

        leaveOnly(south, west);
        south.startIfDown();

        assertHalted(south);
    }

    @Test
    void andTheLifeThatItHealed() {
        isolate(west);
        awaitPledges(north, south);
        reboot(south);
        runUntilLogged(south, "goes on by its pledge");
        venue.gateway(Site.SOUTH).loop().pause();

        leaveOnly(south, west);

        assertHalted(south);
        assertThat(north.holdsPledgeOf(Site.SOUTH)).isTrue();
    }

    @Test
    void aKeeperThatFreesAHealedLifeSealsItsPledgeNoMore() {
        isolate(west);
        awaitPledges(north, south);
        reboot(south);
        runUntilLogged(south, "goes on by its pledge");
        leaveOnly(south, west);
        runUntilLogged(south, "is free of its pledge");
        trade(south, 3);
        world.runFor(2 * SECOND); // What South said to North is lost with their link.
        south.losePower();
        leaveOnly(north, south);

        rebootEmpty(south);

        assertStaysRecovering(south);
        assertThat(north.holdsPledgeOf(Site.SOUTH)).isTrue();
    }

    @Test
    void aLifeThatRecoversFromBothFirstHasItEnded() {
        isolate(north);
        awaitPledges(south, west);
        south.losePower();
        network.heal();
        trade(north, 1);
        assertThat(west.holdsPledgeOf(Site.SOUTH)).isTrue();

        south.startIfDown();
        runUntilLogged(south, "has caught up");

        assertThat(west.holdsPledgeOf(Site.SOUTH) && !south.isPledgedTo(Site.WEST))
                .isFalse();
    }

    @Test
    void aMachineThatTheGiverLeftIsNotConfirmedByTheThird() {
        healOnAnotherMachineAndMoveBack();

        south.startIfDown();

        assertStaysRecovering(south);
    }

    @Test
    void norFreedByANewKeeper() {
        healOnAnotherMachineAndMoveBack();

        restartKeeperOf(south);
        south.startIfDown();

        assertStaysRecovering(south);
    }

    @Test
    void aNewTenantNeedsBothPeers() {
        isolate(west);
        awaitPledges(north, south);
        south.loop().pause();

        venue.seats.replace(Site.SOUTH);
        north.engine.giveFile(venue.venue);
        SimulatedReplica tenant = venue.replica(Site.SOUTH, 0);
        // The site's keeper is the same process still, and would seal the pledge.
        venue.gateway(Site.SOUTH).giveFile(venue.venue);

        assertStaysRecovering(tenant);
    }

    @Test
    void anOverrideThatReachesOnlyTheGiverFreesNothing() {
        isolate(south);
        awaitPledges(north, west);
        venue.gateway(Site.WEST).loop().pause();
        leaveOnly(south, west);
        world.runFor(SECOND);

        assertThat(resumeWestWithoutItsKeeper()).isEmpty();
        assertHalted(south);
        assertThat(Operator.withdrawOverride(venue, west)).isZero();

        assertHalted(south);
        assertThat(timesLogged("leads epoch")).isOne();
        assertThat(west.isPledgedTo(Site.NORTH)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedHolderHealsNoGiverThatHasForgottenTheReplacement(boolean hasFileOfCalledOffOne) {
        Venue calledOff = venue.seats.fileThatReplaces(Site.SOUTH);
        rebootWestWithoutItsHolder();
        cutKeeperOf(west);
        world.runFor(100 * MS);
        assertThat(resumeWestWithoutItsKeeper()).isEmpty();
        assertThat(Operator.withdrawOverride(venue, west)).isZero();
        joinKeeperOf(west);
        venue.seats.replace(Site.NORTH);
        SimulatedReplica tenant = venue.replica(Site.NORTH, 0);
        south.engine.giveFile(venue.venue);
        network.heal();
        runUntil("the new tenant", 5 * SECOND, () -> tenant.isServing() && west.isServing());
        trade(south, 3);

        tenant.losePower();
        if (hasFileOfCalledOffOne) {
            west.losePower();
            west.engine.giveFile(calledOff);
        }
        assertWestGetsNothingFromTheOldNorth();
        if (hasFileOfCalledOffOne) { // Or West would go on to shut the real South out.
            west.tamper(FakeDisk::wipe);
            west.engine.giveFile(venue.venue);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatAnOperatorLeftOut(boolean isKeeperFrozenToo) {
        rebootWestWithoutItsHolder();
        if (isKeeperFrozenToo) {
            venue.gateway(Site.WEST).loop().pause();
        } else {
            cutKeeperOf(west);
        }
        leaveOnly(south, west);
        world.runFor(SECOND);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(resumeWestWithoutItsKeeper()).isEmpty();
        trade(south, 3);
        joinKeeperOf(west);
        world.runFor(2 * SECOND);
        west.losePower();
        FakeDisk latest = west.disk.copy();
        world.runFor(2 * SECOND);
        network.resetLinksOf(venue.gateway(Site.WEST).loop()); // A frozen one never reads what West told it.
        venue.gateway(Site.WEST).loop().resume();

        assertWestGetsNothingFromTheOldNorth();
        north.tamper(FakeDisk::wipe);
        west.tamper(disk -> disk.restore(latest));
    }

    /** The operator is wrong to call it stopped, so it has forgotten nothing. */
    private String resumeWestWithoutItsKeeper() {
        return Operator.resume(venue, west, Site.NORTH, venue.gateway(Site.WEST));
    }

    /** North is frozen with West's pledge, on which the keeper has not ruled. */
    private void rebootWestWithoutItsHolder() {
        isolate(south);
        awaitPledges(north, west);
        north.loop().pause();
        reboot(west);
        world.runFor(2 * SECOND);
    }

    private void assertWestGetsNothingFromTheOldNorth() {
        west.tamper(FakeDisk::wipe);
        leaveOnly(north, west);
        north.loop().resume();
        west.startIfDown();

        assertStaysRecovering(west);
        assertThat(north.holdsPledgeOf(Site.WEST)).isTrue();
    }

    /** West is cut off until now. It gets the offer, but nothing that the giver would have sent next. */
    private void loseTheDiskRightAfterAnOffer(SimulatedReplica giver) {
        isolate(giver);
        world.runFor(2 * SECOND);
        slowSyncs(giver, 200 * MS);
        join(giver, west);
        runUntilLogged(giver, "gives west a soft pledge");
        world.runFor(45 * MS);
        rebootEmpty(giver);
    }

    /** South and West then ack orders that North never hears of, and North is left with South alone. */
    private void leaveNorthWithABrokenPledgeOfSouths() {
        isolate(west);
        awaitPledges(north, south);
        leaveOnly(south, west);
        trade(south, 5);
        world.runFor(2 * SECOND); // What South said to North is lost with their link.
        south.losePower();
        leaveOnly(north, south);
        assertThat(north.holdsPledgeOf(Site.SOUTH)).isTrue();
    }

    /** West has heard only of the first machine's life, which lacks the latest acks. */
    private void healOnAnotherMachineAndMoveBack() {
        DiskTampering disks = newDisks();
        isolate(west);
        awaitPledges(north, south);
        disks.move(south);
        south.startIfDown();
        trade(north, 10);
        disks.move(south);
        leaveOnly(south, west);
    }
}
