package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.orders.Action;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South takes a detour before it has the epoch's start record, so it has to drop the batches that North sends. */
final class LongDetourTest extends Scenario {
    private static final String DETOUR = "by way of";

    /** As in production, a site keeps many times the journal's memory for a peer. */
    @Override
    ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                tiny.journal(),
                tiny.history(),
                tiny.maxInFlightBytes(),
                tiny.maxWaiting(),
                tiny.latestIds(),
                tiny.checkpointBytes(),
                16L * tiny.journal().memory(),
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    @Test
    void itEndsUnderLoadOnceNorthsBatchesComeFirst() {
        takeTheDetourFromFarBehind();
        network.narrow(north.loop(), south.site.ordinal(), 100_000);

        longestPauseWhileTrading(north, 3 * SECOND);

        assertThat(timesLogged(DETOUR)).isOne();
        assertThat(journal(south).end()).isGreaterThanOrEqualTo(journal(north).knownFinal());
    }

    @Test
    void acksResumeByTheMendedLinkIfWestsDiskHangs() {
        takeTheDetourFromFarBehind();
        slowSyncs(west, 10 * SECOND);
        west.loop().setWorkerLatency("segments", 10 * SECOND, 10 * SECOND);
        network.heal();

        Action order = send(north, 1).get(0);

        runUntil("the ack", 500 * MS, () -> venue.ackOf(order) != null);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80})
    void northSendsAgainAtOnceWhatSouthDroppedOnTheDetour(int laterMs) {
        takeTheDetourFromFarBehind();
        longestPauseWhileTrading(north, laterMs * MS);
        network.heal();

        runUntil(
                "South to be level",
                400 * MS,
                () -> journal(south).end() == journal(north).end());
    }

    private void takeTheDetourFromFarBehind() {
        isolate(south);
        longestPauseWhileTrading(north, 3 * SECOND);
        handOver(north, west);
        handOver(west, north);
        network.narrow(north.loop(), south.site.ordinal(), 15_000);
        join(north, south);
        // North's first burst holds its statuses up, and South would turn to West for that silence alone.
        longestPauseWhileTrading(north, 1500 * MS);
        join(south, west);
        for (int look = 0; look < 500 && timesLogged(DETOUR) == 0; look++) {
            longestPauseWhileTrading(north, 10 * MS);
        }
        assertThat(timesLogged(DETOUR)).isOne();
        assertThat(journal(south).lastEpoch()).isLessThan(north.replica().epoch());
    }

    private void handOver(SimulatedReplica from, SimulatedReplica to) {
        assertThat(Operator.handOver(venue, venue.venue, from, to.site)).isEmpty();
        world.runFor(SECOND);
        assertThat(to.isIn(Phase.PRIMARY)).isTrue();
    }
}
