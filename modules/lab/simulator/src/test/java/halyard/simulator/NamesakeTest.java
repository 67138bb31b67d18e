package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Venue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A process is cut off and runs on, and another takes its name. That proves nothing of the first. */
final class NamesakeTest extends PledgeScenario {
    private final SimulatedGateway keeper = venue.gateway(Site.WEST);

    @ParameterizedTest
    @EnumSource
    void aKeepersNamesakeFreesNobody(RecallTest.Giver giver) {
        strandWestsPledge(giver);

        keeper.move();

        assertHalted(south);
        keeper.joinNamesakes();
    }

    @ParameterizedTest
    @EnumSource
    void norDoesItLetANewTenantCount(RecallTest.Giver giver) {
        strandWestsPledge(giver);
        keeper.move();

        SimulatedReplica tenant = replaceNorth();

        assertStaysRecovering(tenant);
        assertThat(west.replica().note()).startsWith("halted: ").contains("--stopped " + keeper.node.name());
        keeper.joinNamesakes();
        awaitRecovery(tenant);
    }

    @ParameterizedTest
    @EnumSource
    void norAnOverrideWithoutTheOperatorsWord(RecallTest.Giver giver) {
        strandWestsPledge(giver);
        rebootKeeperOf(west);
        world.runFor(2 * SECOND);

        assertThat(Operator.resume(venue, west, Site.NORTH)).contains("can't reach " + keeper.node.name());

        assertThat(Operator.resume(venue, west, Site.NORTH, keeper)).isEmpty();
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        trade(south, 1);
        north.tamper(FakeDisk::wipe);
    }

    @ParameterizedTest
    @EnumSource
    void aKeeperThatLeavesTheVenueFileIsNotTakenForStopped(RecallTest.Giver giver) {
        strandWestsPledge(giver);
        SimulatedReplica tenant = replaceNorth();

        west.engine.giveFile(without(keeper));

        assertStaysRecovering(tenant);
        keeper.joinEngines();
        awaitRecovery(tenant);
        west.engine.giveFile(venue.venue);
    }

    @ParameterizedTest
    @EnumSource
    void aHoldersNamesakeOnAnEmptyDiskLetsGoOfNothing(RecallTest.Giver giver) {
        strandWestsPledge(giver);

        venue.seats.startNamesake(Site.NORTH);

        assertStaysRecovering(venue.replica(Site.NORTH, 0));
        assertHalted(south);
        north.losePower();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGiverWhoseNamesakeHasHealedStaysBound(boolean isHolderEmptied) {
        isolate(south);
        awaitPledges(north, west);
        west.loop().pause();
        venue.seats.startNamesake(Site.WEST);
        awaitRecovery(venue.replica(Site.WEST, 0));
        trade(north, 3);
        venue.replica(Site.WEST, 0).losePower();
        world.runFor(2 * SECOND); // What South was to hear is lost with its links.
        network.resetLinksOf(west.loop());
        if (isHolderEmptied) {
            north.tamper(FakeDisk::wipe);
            north.engine.giveFile(west.engine.file());
            north.startIfDown();
            network.heal();
        } else {
            leaveOnly(south, west);
        }

        restartKeeperOf(west);
        Seats.redirect(keeper.loop(), west.engine.file());
        Seats.redirect(south.loop(), west.engine.file());
        west.loop().resume();

        assertHalted(south);
        west.losePower();
        Seats.redirect(south.loop(), venue.venue);
        north.engine.giveFile(venue.venue);
    }

    @Test
    void aPledgeThatMayYetHealOneEngineIsNotBrokenForItsNamesake() {
        SimulatedReplica namesake = healNamesakeOfSealedWest();
        send(south, 3);
        world.runFor(4 * SECOND);
        namesake.losePower();
        leaveOnly(north, west);

        Seats.redirect(north.loop(), west.engine.file());
        west.loop().resume();

        awaitRecovery(west);
        trade(north, 3);
        west.losePower();
        Seats.redirect(north.loop(), venue.venue);
    }

    /** The frozen West could still heal from the former North, and those two would ack too. */
    @Test
    void norIsItRecalledForTheNamesakesNextLife() {
        SimulatedReplica namesake = healNamesakeOfSealedWest();
        north.loop().pause();
        world.runFor(2 * SECOND);
        reboot(namesake);

        SimulatedReplica tenant = replaceNorth();
        namesake.engine.giveFile(venue.venue);
        network.heal();

        assertHalted(south);
        assertThat(namesake.replica().note()).startsWith("halted: ").contains("resume --without north");
        west.losePower();
        north.losePower();
        tenant.tamper(FakeDisk::wipe);
        assertThat(Operator.resume(venue, namesake, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        trade(south, 1);
    }

    @Test
    void aHolderThatShunsTheSeatFreesNoEngineThatANamesakeHasFollowed() {
        isolate(north);
        awaitPledges(south, west);
        west.loop().pause();
        venue.seats.startNamesake(Site.WEST);
        SimulatedReplica namesake = venue.replica(Site.WEST, 0);
        awaitRecovery(namesake);
        trade(south, 3);
        namesake.losePower();
        world.runFor(2 * SECOND);
        network.resetLinksOf(west.loop());
        join(north, south);
        runUntilLogged(south, "gives north a soft pledge");
        cut(north, south); // Before North has heard of the namesake.
        network.resetLinksOf(north.loop());
        endKeeperOf(south);
        join(north, west);

        Seats.redirect(north.loop(), west.engine.file());
        Seats.redirect(south.loop(), west.engine.file());
        west.loop().resume();

        assertHalted(north);
        west.losePower();
        Seats.redirect(north.loop(), venue.venue);
        Seats.redirect(south.loop(), venue.venue);
    }

    @Test
    void anEngineStopsOnceItHearsThatItsNamesakeHasRun() {
        north.loop().pause();
        venue.seats.startNamesake(Site.NORTH);
        SimulatedReplica namesake = venue.replica(Site.NORTH, 0);
        awaitRecovery(namesake);
        cut(south, west);
        cut(north, west);
        trade(south, 3);
        namesake.losePower();
        leaveOnly(north, west);

        north.expectAlarm();
        north.loop().resume();

        assertHalted(west);
        assertThat(north.isIn(Phase.DIVERGED)).isTrue();
    }

    @Test
    void aRebootBesideAnEmptiedTenantWaitsForNoGatewayIfNoPledgeIsOut() {
        SimulatedReplica tenant = replaceNorth();
        north.losePower();
        awaitRecovery(tenant);
        world.runFor(SECOND);
        keeper.loop().kill();

        reboot(west);
        rebootEmpty(tenant);

        awaitRecovery(west);
        trade(south, 1);
    }

    @Test
    void aResumeFromAStaleFileIsRefusedIfAGatewayKnowsOfTheNewTenant() {
        Venue stale = venue.venue;
        north.loop().pause();
        SimulatedReplica tenant = replaceNorth();
        awaitRecovery(tenant);
        trade(south, 3);
        tenant.losePower();
        isolate(south);
        west.tamper(FakeDisk::wipe);
        west.engine.giveFile(stale);
        west.startIfDown();
        world.runFor(2 * SECOND);

        assertThat(Operator.resume(venue, west, Site.SOUTH)).contains(keeper.node.name() + " knows of a later tenant");
    }

    /** Nobody has a namesake here, but West can't tell. */
    @Test
    @KnownBug("reboot-and-new-disk-halts-three-sites")
    void aShardThatWasShutDownSiteBySiteGoesOnWithOneNewDisk() {
        stopCleanly(south);
        awaitPledges(north, west);
        stopCleanly(west);
        stopCleanly(north);
        rebootKeeperOf(west);
        north.tamper(FakeDisk::wipe);
        reboot(west);
        reboot(south);

        north.startIfDown();

        boolean hasGoneOn = world.runUntil(west::isServing, 5 * SECOND);
        if (!hasGoneOn) {
            north.tamper(FakeDisk::wipe);
            assertThat(Operator.resume(venue, west, Site.NORTH, keeper)).isEmpty();
            assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
            trade(south, 1);
        }
        assertThat(hasGoneOn).as("West serves without an operator").isTrue();
    }

    /** The operator leaves out North and calls the keeper stopped, and is wrong about both. */
    @Test
    @KnownBug("outdated-keeper-seals-a-pledge")
    void aKeeperThatIsWronglyCalledStoppedUndoesNoAck() {
        strandWestsPledge(RecallTest.Giver.REBOOTS);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH, keeper)).isEmpty();
        long acked = trade(south, 3).sequence();
        venue.acceptLoss(); // Or the ledger would end the story before the client sees it.
        west.tamper(FakeDisk::wipe);
        leaveOnly(north, west);
        keeper.joinEngines();
        north.loop().resume();

        west.startIfDown();

        world.runFor(4 * SECOND);
        boolean hasGoneOnWithoutThem = west.isServing() && north.isServing();
        south.tamper(FakeDisk::wipe);
        assertThat(hasGoneOnWithoutThem)
                .as("North and West serve without sequence " + acked)
                .isFalse();
    }

    /** North is frozen with it, and its keeper is cut off. South is back. */
    private void strandWestsPledge(RecallTest.Giver giver) {
        isolate(south);
        awaitPledges(north, west);
        north.loop().pause();
        keeper.cutFromEngines();
        switch (giver) {
            case RUNS_ON -> {}
            case RESTARTS -> restartProcess(west);
            case REBOOTS -> reboot(west);
        }
        network.heal();
        world.runFor(2 * SECOND);
    }

    /** West's first engine is frozen with its seal. North has healed the second, and is cut off before it lets go. */
    private SimulatedReplica healNamesakeOfSealedWest() {
        isolate(south);
        awaitPledges(north, west);
        int run = runOf(west);
        reboot(west);
        runUntil("West's seal, after which it takes a run number", 5 * SECOND, () -> runOf(west) > run);
        west.loop().pause();
        venue.seats.startNamesake(Site.WEST);
        SimulatedReplica namesake = venue.replica(Site.WEST, 0);
        awaitRecovery(namesake);
        leaveOnly(south, west);
        network.resetLinksOf(namesake.loop());
        return namesake;
    }

    private static int runOf(SimulatedReplica replica) {
        return replica.isUp() ? journal(replica).state().latestRun(replica.site.ordinal()) : 0;
    }

    private SimulatedReplica replaceNorth() {
        venue.seats.replace(Site.NORTH);
        south.engine.giveFile(venue.venue);
        west.engine.giveFile(venue.venue);
        venue.gateways.forEach(gateway -> gateway.setFile(venue.venue));
        return venue.replica(Site.NORTH, 0);
    }

    private Venue without(SimulatedGateway gateway) {
        Venue file = venue.venue;
        return new Venue(
                file.id(),
                file.shardCount(),
                file.engines(),
                file.gateways().stream()
                        .filter(node -> !node.equals(gateway.node))
                        .toList(),
                file.instruments(),
                file.firms(),
                file.routes(),
                file.tuning());
    }
}
