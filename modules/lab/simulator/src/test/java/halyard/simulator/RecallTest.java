package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * North is frozen with West's pledge, and its keeper runs on but can't reach West. If the shard went on without North now, those
 * two could later heal a West that was rolled back.
 */
final class RecallTest extends PledgeScenario {
    /** What becomes of West. */
    enum Giver {
        RUNS_ON,
        RESTARTS,
        REBOOTS
    }

    private final SimulatedGateway keeper = venue.gateway(Site.WEST);

    @BeforeEach
    void strandThePledge() {
        isolate(south);
        awaitPledges(north, west);
        north.loop().pause();
        cutKeeperOf(west);
    }

    @ParameterizedTest
    @EnumSource
    void anOverrideIsRefusedWhileAGatewayIsOutOfReach(Giver giver) {
        haltBesideSouth(giver);

        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).contains("can't reach " + keeper.node.name());

        assertHalted(south);
        assertThat(Operator.withdrawOverride(venue, south)).isZero();
        joinKeeperOf(west);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andWaitsUntilEachHasForgotten(boolean isFolderEmptied) {
        haltBesideSouth(Giver.REBOOTS);
        if (isFolderEmptied) {
            rebootEmpty(west);
        }
        joinKeeperOf(west);
        world.runFor(2 * SECOND);
        keeper.loop().pause();

        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();

        assertHalted(south);
        assertThat(Operator.withdrawOverride(venue, west)).isZero();
        assertThat(Operator.withdrawOverride(venue, south)).isZero();
        keeper.loop().resume();
        world.runFor(2 * SECOND);
        assertThat(log).noneMatch(line -> west.wrote(line) && line.text().startsWith("may go on without"));
    }

    @Test
    void aKeeperThatHeardTheRecallNeedNotHearOfTheEra() {
        haltBesideSouth(Giver.REBOOTS);
        joinKeeperOf(west);
        world.runFor(2 * SECOND);
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        world.runFor(10 * MS);
        cutKeeperOf(west);

        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        trade(south, 3);

        west.losePower();
        FakeDisk latest = west.disk.copy();
        assertWestGetsNothingFromTheOldNorth();
        north.tamper(FakeDisk::wipe);
        west.tamper(disk -> disk.restore(latest));
    }

    @ParameterizedTest
    @EnumSource
    void aGatewayThatTheOperatorCallsStoppedHoldsNothingUp(Giver giver) {
        haltBesideSouth(giver);
        keeper.loop().kill();

        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();

        trade(south, 3);
        north.tamper(FakeDisk::wipe);
    }

    @ParameterizedTest
    @EnumSource
    void aNewTenantCountsOnlyOnceTheKeepersHaveForgotten(Giver giver) {
        haltBesideSouth(giver);
        venue.seats.replace(Site.NORTH);
        SimulatedReplica tenant = venue.replica(Site.NORTH, 0);
        south.engine.giveFile(venue.venue);
        west.engine.giveFile(venue.venue);
        network.heal();

        assertStaysRecovering(tenant);
        assertThat(west.replica().note()).contains("until it reaches " + keeper.node.name());

        keeper.giveFile(venue.venue);
        runUntil("the new tenant", 5 * SECOND, () -> tenant.isServing() && !west.isIn(Phase.RECOVERING));
        trade(south, 3);
    }

    private void haltBesideSouth(Giver giver) {
        switch (giver) {
            case RUNS_ON -> {}
            case RESTARTS -> restartProcess(west);
            case REBOOTS -> reboot(west);
        }
        leaveOnly(south, west);
        world.runFor(2 * SECOND);
    }

    private void assertWestGetsNothingFromTheOldNorth() {
        west.tamper(FakeDisk::wipe);
        leaveOnly(north, west);
        joinKeeperOf(west);
        north.loop().resume();
        west.startIfDown();

        assertStaysRecovering(west);
        assertThat(north.holdsPledgeOf(Site.WEST)).isTrue();
    }
}
