package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The link from North to South is too slow for the journal, but not dead. */
final class SlowLinkTest extends Scenario {
    private static final String DETOUR = "by way of";
    /** South hears its primary all along at this rate. */
    private static final int BYTES_A_SECOND = 30_000;
    /** A third of a second of this trading. */
    private static final long LEVEL = 10_000;

    @ParameterizedTest
    @ValueSource(ints = {3_000, BYTES_A_SECOND, 100_000})
    void southKeepsUpSoThatNorthsLossIsAnOrdinaryTakeover(int bytesASecond) {
        narrow(north, south, bytesASecond);
        assertThat(longestPauseWhileTrading(north, 5 * SECOND)).isLessThan(200 * MS);
        assertThat(lackedBy(south)).isLessThan(LEVEL);
        assertThat(north.isIn(Phase.PRIMARY)).isTrue();

        world.after(50 * MS, () -> {
            venue.losePower(Site.NORTH);
            isolate(north);
        });

        assertThat(longestPauseWhileTrading(west, 2 * SECOND)).isLessThan(500 * MS);
    }

    @Test
    void westIsFedThroughSouthInTheSameWay() {
        narrow(north, west, 8_000);

        longestPauseWhileTrading(north, 5 * SECOND);

        assertThat(lackedBy(west)).isLessThan(LEVEL);
    }

    @Test
    void acksAreQuickAgainOnceTheLinkIs() {
        takeTheDetour();
        network.heal();
        longestPauseWhileTrading(north, SECOND);
        long sentNs = world.nowNs();

        assertThat(trade(north, 1).timeNs() - sentNs).isLessThan(10 * MS);
        assertThat(timesLogged(DETOUR)).isOne();
    }

    @Test
    void southCountsAgainIfWestIsLost() {
        takeTheDetour();
        venue.losePower(Site.WEST);
        isolate(west);
        narrow(north, south, 1_000_000);

        trade(north, 3);
    }

    @Test
    void andIfWestLosesOnlyNorth() {
        takeTheDetour();
        cut(north, west);
        narrow(north, south, 1_000_000);

        assertThat(longestPauseWhileTrading(north, 2 * SECOND)).isLessThan(SECOND);
    }

    @Test
    void aDetourEndsUnderLoadThoughSouthHadToDropNorthsBatches() {
        // South can't take them beside West's until it has the new epoch's start record.
        isolate(south);
        longestPauseWhileTrading(north, 100 * MS);
        restartProcess(north);
        runUntil("a new epoch", 3 * SECOND, () -> venue.primaryOf(0).isPresent());
        runUntil("North's turn", 10 * SECOND, () -> north.isIn(Phase.PRIMARY));
        network.heal();
        venue.onLog(line -> {
            if (line.text().contains(DETOUR)) {
                world.after(0, network::heal);
            }
        });
        narrow(north, south, BYTES_A_SECOND / 2);

        longestPauseWhileTrading(north, 3 * SECOND);

        assertThat(timesLogged(DETOUR)).isOne();
        assertThat(lackedBy(south)).isNotPositive();
    }

    @Test
    void aSlowDiskIsNoReasonForIt() {
        slowSyncs(south, SECOND);

        long mostLacked = 0;
        for (int look = 0; look < 30; look++) {
            longestPauseWhileTrading(north, 100 * MS);
            mostLacked = Math.max(mostLacked, lackedBy(south));
        }

        assertThat(mostLacked).isGreaterThan(LEVEL);
        assertThat(timesLogged(DETOUR)).isZero();
    }

    @Test
    void norIsCatchingUp() {
        isolate(south);
        longestPauseWhileTrading(north, 400 * MS);
        network.heal();

        longestPauseWhileTrading(north, 2 * SECOND);

        assertThat(timesLogged(DETOUR)).isZero();
    }

    @Test
    void theShardIsNotHandedOverTheSlowLink() {
        takeTheDetour();
        longestPauseWhileTrading(north, SECOND);

        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).contains("behind");
        assertThat(Operator.handOver(venue, venue.venue, north, Site.WEST)).isEmpty();
        trade(west, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"own", "old", "empty"})
    void southRestartsOnADiskAndKeepsUpAgain(String which) {
        FakeDisk old = south.disk.copy();
        takeTheDetour();
        switch (which) {
            case "own" -> restartProcess(south);
            case "old" -> restartWith(south, disk -> disk.restore(old));
            default -> restartWith(south, FakeDisk::wipe);
        }

        assertThat(longestPauseWhileTrading(north, 8 * SECOND)).isLessThan(200 * MS);
        assertThat(lackedBy(south)).isLessThan(LEVEL);
    }

    @ParameterizedTest
    @EnumSource(names = {"SOUTH", "WEST"})
    void eitherEndIsRestoredFromWestsBackup(Site site) {
        world.runFor(SECOND);
        var saved = SavedFolder.of(west);
        takeTheDetour();

        saved.restoreTo(venue.replica(site, 0));

        longestPauseWhileTrading(north, 6 * SECOND);
        assertThat(longestPauseWhileTrading(north, 2 * SECOND)).isLessThan(200 * MS);
        assertThat(lackedBy(south)).isLessThan(LEVEL);
    }

    @Test
    void aNeededCheckpointComesFromNorthIfWestGivesNone() {
        takeTheDetour();
        longestPauseWhileTrading(north, 500 * MS); // So that the journal is trimmed while South's disk is slow.
        slowSyncs(south, 3 * SECOND);
        for (int step = 0; step < 200 && timesLogged("copies a checkpoint from west") == 0; step++) {
            longestPauseWhileTrading(north, 10 * MS);
        }
        west.loop().setWorkerLatency("checkpoint", 15 * SECOND, 15 * SECOND);
        longestPauseWhileTrading(north, 2 * SECOND);
        assertThat(timesLogged("copies a checkpoint from west")).isOne();
        assertThat(journal(north).start()).isGreaterThan(journal(south).end());
        slowSyncs(west, 15 * SECOND);
        slowSyncs(south, MS);
        network.heal();
        Action order = send(north, 1).get(0);

        runUntil("the ack", 6 * SECOND, () -> venue.ackOf(order) != null);
        slowSyncs(west, MS);
        world.runFor(15 * SECOND); // West counts as a lost site until its hung sync has ended.
    }

    @ParameterizedTest
    @CsvSource({"NORTH, true", "NORTH, false", "WEST, true", "WEST, false"})
    void anOverrideLeavesOutThePrimaryOrTheFeeder(Site missing, boolean resumes) {
        takeTheDetour();
        SimulatedReplica lost = venue.replica(missing, 0);
        SimulatedReplica other = lost == north ? west : north;
        long acked = venue.ackedThrough(1);
        venue.acceptLoss(); // The ledger can't follow an override.
        venue.losePower(missing);
        isolate(lost);
        restart(other); // South runs on, with its detour.
        world.runFor(2 * SECOND);

        for (SimulatedReplica told : List.of(south, other)) {
            assertThat(resumes ? Operator.resume(venue, told, missing) : Operator.recover(venue, told, missing))
                    .isEmpty();
        }

        runUntil("the new era", 5 * SECOND, () -> Era.of(south.replica().epoch()) == 1 && south.isServing());
        runUntil("all that was acked", SECOND, () -> south.replica().position() >= acked);
        if (resumes) {
            assertThat(Era.of(trade(other, 3).epoch())).isOne();
        } else {
            venue.clients.forEach(SimulatedClient::leave); // That era takes none of their orders.
        }
        restartWith(lost, FakeDisk::wipe);
    }

    private void takeTheDetour() {
        narrow(north, south, BYTES_A_SECOND);
        longestPauseWhileTrading(north, SECOND);
        assertThat(timesLogged(DETOUR)).isOne();
    }

    private void narrow(SimulatedReplica from, SimulatedReplica to, int bytesASecond) {
        network.narrow(from.loop(), to.site.ordinal(), bytesASecond);
    }

    private long lackedBy(SimulatedReplica backup) {
        return journal(north).knownFinal() - journal(backup).end();
    }
}
