package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Venue;
import org.junit.jupiter.api.Test;

/**
 * A site's seat goes to a new tenant while the former one runs on, and some node has a stale venue file. The fields {@code
 * north}, {@code south} and {@code west} stay the first tenants.
 */
final class ReplacedSiteTest extends Scenario {
    private final Venue staleFile = venue.venue;

    @Test
    void aPeerThatRestartsOnAStaleFileAcksNothingWithTheFormerTenant() {
        replaceAndAwait(Site.SOUTH);
        west.kill();

        restartOnStaleFile(north);

        assertNoAckFor(send(north, 1), 3 * SECOND);
        assertThat(north.replica().note()).startsWith("its venue file is old, since south has been replaced");
        assertThat(south.replica().note()).startsWith("replaced");
    }

    @Test
    void norDoesOneThatTheFormerTenantDials() {
        replaceAndAwait(Site.SOUTH);
        north.kill();

        restartOnStaleFile(west);

        runUntil("West and the new tenant to go on", 2 * SECOND, west::isServing);
        trade(west, 3);
        assertThat(south.isServing()).isFalse();
    }

    @Test
    void aPeerThatNeverGetsTheFileHearsOfItFromTheOther() {
        venue.seats.replace(Site.SOUTH);
        long former = journal(south).end();

        world.runFor(SECOND);
        trade(north, 3);

        assertThat(journal(south).end()).isEqualTo(former);
        assertThat(north.replica().note()).startsWith("its venue file is old");
        assertThat(tenantOf(Site.SOUTH).isServing()).isFalse();
    }

    @Test
    void theFileAloneShutsTheFormerTenantOutForGood() {
        venue.seats.replace(Site.SOUTH);
        tenantOf(Site.SOUTH).kill();
        north.engine.giveFile(venue.venue);
        west.kill();
        world.runFor(100 * MS);

        restartOnStaleFile(north);

        assertNoAckFor(send(north, 1), 3 * SECOND);
    }

    @Test
    void aFormerTenantThatIsSilentIsSentNothingMore() {
        south.loop().pause();
        long former = journal(south).end();
        venue.seats.replace(Site.SOUTH);
        tenantOf(Site.SOUTH).kill();

        world.runFor(MS);
        west.engine.giveFile(venue.venue);
        world.runFor(100 * MS);
        assertThat(timesLogged("drops the link to south: it is now a former tenant"))
                .isEqualTo(2);
        trade(north, 2);
        south.loop().resume();
        world.runFor(100 * MS);

        assertThat(journal(south).end()).isEqualTo(former);
    }

    @Test
    void aReplacedPrimaryIsTakenOverFromAndItsSuccessorGetsTheShardBack() {
        venue.seats.replace(Site.NORTH);
        venue.seats.giveLatestFileToAll();

        assertThat(longestPauseWhileTrading(south, 2 * SECOND)).isLessThan(500 * MS);
        runUntil("the shard's return", 10 * SECOND, () -> tenantOf(Site.NORTH).isIn(Phase.PRIMARY));

        long epochs = timesLogged("leads epoch");
        assertThat(longestPauseWhileTrading(south, 2 * SECOND)).isLessThan(20 * MS);
        assertThat(timesLogged("leads epoch")).isEqualTo(epochs);
        assertThat(north.isServing()).isFalse();
    }

    @Test
    void aHandoverWaitsUntilTheNewTenantCounts() {
        venue.seats.replace(Site.SOUTH);
        world.runFor(SECOND);
        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).contains("down, recovering or behind");

        healAndSettle();
        world.runFor(2 * MS); // Its word that it counts has to reach North.

        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).isEmpty();
        runUntil("the handover", SECOND, () -> tenantOf(Site.SOUTH).isIn(Phase.PRIMARY));
    }

    @Test
    void aTenantDoesNotGoByTheWordOfAPeerThatHasYetToStoreItsTenancy() {
        slowSyncs(west, 60 * SECOND);
        venue.seats.replace(Site.SOUTH);
        north.engine.giveFile(venue.venue);
        world.runFor(SECOND);

        // West forgets, and rightly goes on with the former tenant, since the new one doesn't count yet.
        cut(north, west);
        tenantOf(Site.SOUTH).loop().pause();
        north.loop().pause();
        FakeDisk unwritten = west.disk.copy();
        west.kill();
        west.disk.restore(unwritten); // A process may get its write done as it dies.
        west.startIfDown();
        runUntil("the former tenant to lead", 3 * SECOND, () -> south.isIn(Phase.PRIMARY));
        trade(south, 3);
        long acked = venue.ackedThrough(1);

        north.loop().resume();
        tenantOf(Site.SOUTH).loop().resume();
        runUntil("the new tenant", 5 * SECOND, tenantOf(Site.SOUTH)::isServing);
        assertThat(tenantOf(Site.SOUTH).replica().position()).isGreaterThanOrEqualTo(acked);
    }

    @Test
    void theNewTenantRestartsByItsWitnessAndTheFormerOneDoesNot() {
        SimulatedReplica tenant = replaceAndAwait(Site.SOUTH);
        west.kill();

        restartProcess(south);
        restartProcess(tenant);

        runUntil("its return", 2 * SECOND, tenant::isServing);
        trade(north, 3);
        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
    }

    @Test
    void aFormerTenantThatWasToldStaysOutAfterARestart() {
        replaceAndAwait(Site.SOUTH);
        restartOnStaleFile(north);
        world.runFor(SECOND);
        isolate(south);

        restart(south);
        world.runFor(SECOND);

        assertThat(south.replica().note()).startsWith("replaced");
    }

    @Test
    void aPeerWithAnEmptyDiskAndAStaleFileDoesNotRecoverFromTheFormerTenant() {
        replaceAndAwait(Site.SOUTH);

        north.tamper(FakeDisk::wipe);
        restartOnStaleFile(north);
        trade(west, 3);
        world.runFor(2 * SECOND);

        assertThat(north.isIn(Phase.RECOVERING)).isTrue();
        assertThat(north.replica().note()).startsWith("its venue file is old");
    }

    @Test
    void aWitnessExposesADiskThatHasLostOnlyTheTenancy() {
        world.runFor(3 * SECOND);
        FakeDisk snapshot = north.disk.copy();
        long end = journal(north).end();
        venue.seats.replace(Site.SOUTH);
        north.engine.giveFile(venue.venue);
        runUntil("the new tenant", 3 * SECOND, tenantOf(Site.SOUTH)::isServing);
        assertThat(journal(north).end()).isEqualTo(end);
        west.kill();

        north.tamperUnderWitness(disk -> disk.restore(snapshot));
        restartOnStaleFile(north);

        assertNoAckFor(send(north, 1), 3 * SECOND);
    }

    @Test
    void aTenantOnTheFormerOnesDiskNeedsBothPeersAndVouchesForNothing() {
        south.kill();
        west.kill();
        venue.seats.replace(Site.SOUTH);
        SimulatedReplica tenant = tenantOf(Site.SOUTH);
        tenant.tamper(disk -> disk.restore(south.disk.copy()));
        tenant.disk.takeMemoryOf(south.disk);
        tenant.startIfDown();
        venue.seats.giveLatestFileToAll();

        assertNoAckFor(send(north, 1), 3 * SECOND);
        assertThat(journal(tenant).state().isIncomplete()).isTrue();
    }

    @Test
    void aTenantFarBehindTakesACheckpointAndThenStandsInForTheLostPrimary() {
        trade(south, 1500);
        replaceAndAwait(Site.SOUTH);
        assertThat(timesLogged("jumps to position")).isPositive();

        north.losePower();

        trade(south, 3);
    }

    @Test
    void noHistoryIsCopiedFromTheFormerTenant() {
        trade(south, 150);
        world.runFor(SECOND);
        replaceAndAwait(Site.SOUTH);
        restartOnStaleFile(north);
        world.runFor(SECOND);

        north.disk.flipBit(
                north.disk.paths().stream()
                        .filter(path -> path.startsWith("history/events-"))
                        .sorted()
                        .findFirst()
                        .orElseThrow(),
                600,
                0);

        runUntilLogged(north, "repairs its history");
        assertThat(log)
                .filteredOn(line -> line.text().startsWith("repairs its history"))
                .allMatch(line -> line.text().endsWith("from west"));
    }

    @Test
    void aResumeLetsTheNewTenantCountWithOnePeerAndTheFormerOneStaysOut() {
        world.runFor(300 * MS);
        west.kill();
        venue.seats.replace(Site.SOUTH);
        venue.seats.giveLatestFileToAll();
        SimulatedReplica tenant = tenantOf(Site.SOUTH);
        world.runFor(2 * SECOND);
        assertThat(tenant.isServing()).isFalse();

        assertThat(Operator.resume(venue, north, Site.WEST)).isEmpty();
        assertThat(Operator.resume(venue, tenant, Site.WEST)).isEmpty();
        runUntil("the resume", 3 * SECOND, tenant::isServing);
        trade(north, 3);

        restartOnStaleFile(north);
        assertNoAckFor(send(north, 1), 2 * SECOND);
        restartWith(west, FakeDisk::wipe);
    }

    @Test
    void twoFormerTenantsThatTradeOnDoNotReachASiteThatWasRecoveredFrom() {
        world.runFor(300 * MS);
        venue.acceptLoss();
        venue.clients.forEach(SimulatedClient::leave);
        north.loop().pause();
        south.loop().pause();
        venue.seats.replace(Site.NORTH);
        venue.seats.replace(Site.SOUTH);
        tenantOf(Site.SOUTH).kill();
        tenantOf(Site.NORTH).engine.giveFile(venue.venue);
        venue.gateway(Site.NORTH).giveFile(venue.venue);
        world.runFor(2 * SECOND);
        assertThat(Operator.recover(venue, tenantOf(Site.NORTH), Site.SOUTH)).isEmpty();
        assertThat(Operator.recover(venue, west, Site.SOUTH)).isEmpty();
        runUntil("the recovery", 3 * SECOND, tenantOf(Site.NORTH)::isServing);

        north.loop().resume();
        south.loop().resume();
        world.runFor(2 * SECOND);

        int epoch = west.replica().epoch();
        world.runFor(2 * SECOND);
        assertThat(north.isServing() && south.isServing() && west.isServing()).isTrue();
        assertThat(west.replica().epoch())
                .isEqualTo(epoch)
                .isGreaterThan(north.replica().epoch());
        restartWith(tenantOf(Site.SOUTH), FakeDisk::wipe);
    }

    @Test
    void aGatewayWithAStaleFileStillAnswersRightlyOrSendsItsClientsElsewhere() {
        venue.seats.replace(Site.SOUTH);
        north.engine.giveFile(venue.venue);
        venue.gateway(Site.NORTH).giveFile(venue.venue);
        runUntil("the new tenant", 3 * SECOND, tenantOf(Site.SOUTH)::isServing);
        trade(south, 10);

        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).isEmpty();

        trade(south, 10);
    }

    private SimulatedReplica replaceAndAwait(Site site) {
        venue.seats.replace(site);
        healAndSettle();
        return tenantOf(site);
    }

    private SimulatedReplica tenantOf(Site site) {
        return venue.replica(site, 0);
    }

    private void restartOnStaleFile(SimulatedReplica replica) {
        replica.kill();
        replica.engine.giveFile(staleFile);
        replica.startIfDown();
    }
}
