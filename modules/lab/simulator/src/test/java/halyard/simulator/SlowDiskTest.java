package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow disk means slow acks. It neither keeps an election going nor draws the shard back. */
final class SlowDiskTest extends Scenario {
    @ParameterizedTest
    @ValueSource(longs = {300, 1000})
    void twoSlowDisksCauseNoElection(long syncMs) {
        slowSyncs(north, syncMs * MS);
        slowSyncs(south, syncMs * MS);

        requireAcksFor(20 * SECOND, 6 * syncMs * MS);

        assertThat(timesLogged("asks for epoch")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 1000})
    void oneSlowDiskAnywhereLeavesAcksPrompt(long syncMs) {
        for (SimulatedReplica replica : List.of(west, south, north)) {
            slowSyncs(replica, syncMs * MS);
            requireAcksFor(15 * SECOND, 300 * MS);
            slowSyncs(replica, MS);
            world.runFor(5 * SECOND);
        }
    }

    @Test
    void withSyncsOf300MsEverywhereNoOrderIsRejected() {
        venue.replicas.forEach(replica -> slowSyncs(replica, 300 * MS));

        requireAcksFor(20 * SECOND, 1500 * MS);

        assertThat(clientAt(south).rejects()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 1000})
    void aShardReturnsToASlowDiskOnlyWhenItIsWell(long syncMs) {
        slowSyncs(north, syncMs * MS);
        north.replica().handOver();
        north.loop().wake();

        requireAcksFor(60 * SECOND, 300 * MS);
        assertThat(timesLogged("hands epoch")).isEqualTo(1);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();

        slowSyncs(north, MS);
        requireAcksFor(12 * SECOND, 300 * MS);
        assertThat(north.isIn(Phase.PRIMARY)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 1000, 5000})
    void aTakeoverAmongSlowDisksNeedsOneCampaign(long syncMs) {
        venue.replicas.forEach(replica -> slowSyncs(replica, syncMs * MS));

        venue.losePower(Site.NORTH);

        requireAcksFor(MS, SECOND + 10 * syncMs * MS);
        assertThat(timesLogged("asks for epoch")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 1000, 5000})
    void aHandoverAmongSlowDisksNeedsOneCampaign(long syncMs) {
        venue.replicas.forEach(replica -> slowSyncs(replica, syncMs * MS));

        north.replica().handOver();
        north.loop().wake();

        requireAcksFor(MS, SECOND + 12 * syncMs * MS);
        assertThat(timesLogged("asks for epoch")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 1000})
    void aStartOnSlowDisksNeedsOneCampaign(long syncMs) {
        for (SimulatedReplica replica : venue.replicas) {
            restart(replica);
            slowSyncs(replica, syncMs * MS);
        }

        requireAcksFor(MS, 2 * SECOND + 30 * syncMs * MS);

        assertThat(timesLogged("asks for epoch")).isEqualTo(2);
    }

    @Test
    void aHandoverAmongSyncsOfASecondAddsTwoSecondsToAnAckAtMost() {
        // Any ack may wait for two syncs: the one under way, and its own.
        assertThat(msWithoutAnAckInASlowHandover()).isLessThanOrEqualTo(2000 + 2 * 1000);
    }

    @Test
    @KnownBug("known-13-slow-syncs-stop-acks")
    void aHandoverAmongSyncsOfASecondStopsAcksForTwoSecondsAtMost() {
        assertThat(msWithoutAnAckInASlowHandover()).isLessThanOrEqualTo(2000);
    }

    private long msWithoutAnAckInASlowHandover() {
        venue.replicas.forEach(replica -> slowSyncs(replica, SECOND));
        send(south, 1);
        world.runFor(100 * MS);
        north.replica().handOver();
        north.loop().wake();
        world.runUntil(() -> venue.primaryOf(0).isEmpty(), 5 * SECOND);
        long fromNs = world.nowNs();
        Action order = send(south, 1).get(0);
        world.runUntil(() -> venue.ackOf(order) != null, 20 * SECOND);
        return (world.nowNs() - fromNs) / MS;
    }

    @Test
    void aSuccessorWhoseDiskHangsIsPassedOver() {
        slowSyncs(south, 10 * SECOND);

        north.replica().handOver();
        north.loop().wake();

        requireAcksFor(2 * SECOND, SECOND);
        assertThat(timesLogged("asks for epoch")).isEqualTo(3);
    }

    /** Sends an order every 200 ms, which the tiny buffers carry on any disk. Each must be acked within a limit. */
    private void requireAcksFor(long durationNs, long limitNs) {
        SimulatedClient client = clientAt(south);
        List<Long> sentNs = new ArrayList<>();
        List<Long> tags = new ArrayList<>();
        for (long endNs = world.nowNs() + durationNs; world.nowNs() < endNs; world.runFor(200 * MS)) {
            sentNs.add(world.nowNs());
            tags.add(client.submit(order(), false));
        }
        runUntil("every ack", limitNs, () -> client.outstanding() == 0);
        for (int i = 0; i < tags.size(); i++) {
            assertThat(client.answerTo(tags.get(i)))
                    .extracting(SimulatedClient.Answer::timeNs, LONG)
                    .isLessThanOrEqualTo(sentNs.get(i) + limitNs);
        }
    }
}
