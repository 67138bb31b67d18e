package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.NumberOwner;
import halyard.gateway.session.Session;
import halyard.gateway.session.Tenure;
import halyard.orders.Site;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A gateway that is back in touch doesn't make orders wait for all that it has missed. */
class LongCutTest {
    private static final int OVER_SMALL = (int) GatewaySettings.TINY.smallGap() + 1;
    private static final int OVER_LARGE = (int) GatewaySettings.TINY.largeGap() + 1;

    private final TestVenue venue = new TestVenue(Site.SOUTH);

    @Test
    void aCoreWithoutSessionsSkipsWhatItMissed() {
        GatewayCore core = venue.startCore();

        missAndReturn(OVER_SMALL);

        assertThat(core.shards[0].streamPosition()).isEqualTo(venue.shard.position);
        assertThat(core.canReach(0)).isTrue();
        assertThat(core.instruments().all()).hasSize(4);
    }

    @Test
    void sessionsOutlastAShorterGapAndHearThatTheShardIsOutOfReachUntilItIsRead() {
        RawClient client = venue.logOn(1);

        missAndReturn(OVER_SMALL);
        assertThat(client.reachable).isFalse();
        sendEvents();

        assertThat(client.reachable).isTrue();
        assertThat(client.closed).isFalse();
        assertThat(client.reportNumbers).hasSize(OVER_SMALL);
    }

    @Test
    void afterALongGapASessionLogsOnAgainAndGetsEachReportOnce() {
        RawClient client = venue.logOn(1);
        venue.run(200);

        missAndReturn(OVER_LARGE);
        assertThat(client.closeReason).contains("out of touch with shard 0");
        sendEvents();
        RawClient again = venue.logOn(1, client.reportCursor);
        venue.run(2000);
        again.submit(sell("new", 1, 100));
        venue.run(200);

        assertThat(client.reportNumbers).isEmpty();
        assertThat(again.reportNumbers)
                .isEqualTo(LongStream.rangeClosed(1, OVER_LARGE + 1).boxed().toList());
    }

    @Test
    void aReplicaThatItFollowedBeforeTheGapStillCountsIfItRaisesAnAlarm() {
        venue.shard.in(Site.SOUTH).become(Phase.RECOVERING, 0);
        missAndReturn(OVER_SMALL);
        RawClient client = venue.logOn(1);
        venue.run(200);

        venue.shard.in(Site.SOUTH).become(Phase.DIVERGED, 0);
        venue.run(200);

        assertThat(client.closeReason).contains("raised an alarm");
    }

    @Test
    void aRequestForCancelOnDisconnectStaysOwedThroughASkip() {
        GatewayCore core = venue.startCore();

        missAndReturn(OVER_SMALL, () -> {
            Session session = core.open(
                    Objects.requireNonNull(core.authenticate(TestVenue.KEY)), 1, List.of(), LookupsTest.deafClient());
            session.tenure.begin(Tenure.Claim.BRINGS_OWN);
            session.tenure.take(1);
            session.tenure.cancelOnDisconnect(1000);
            venue.run(10);
            session.close();
        });

        assertThat(core.shards[0].streamPosition()).isEqualTo(venue.shard.position);
        assertThat(venue.shard.in(Site.NORTH).presence.values())
                .anyMatch(entry -> entry.kind() == PresenceEntry.Kind.CLOSED && entry.graceMs() == 1000);
    }

    @Test
    void aRecordThatWasInUseBeforeASkipCanBeReadAfterIt() {
        GatewayCore core = venue.startCore();
        var owner = new NumberOwner(core.shards, 1, 64_500, () -> {});

        missAndReturn(OVER_SMALL);
        owner.find();
        venue.run(200);

        assertThat(owner.find()).isTrue();
    }

    private void missAndReturn(int entries) {
        missAndReturn(entries, () -> {});
    }

    /** Afterwards the replicas are heard again, but send no event yet. */
    private void missAndReturn(int entries, Runnable inTheCut) {
        venue.shard.replicas.forEach(replica -> replica.holdingEvents = true);
        venue.world.network().cut(Site.SOUTH.ordinal(), Site.NORTH.ordinal());
        venue.run(2500);
        inTheCut.run();
        venue.restElsewhere(1, "missed-after-" + venue.shard.position + "-", entries);
        venue.world.network().heal();
        venue.run(1500);
    }

    private void sendEvents() {
        venue.shard.replicas.forEach(replica -> replica.holdingEvents = false);
        venue.run(500);
    }
}
