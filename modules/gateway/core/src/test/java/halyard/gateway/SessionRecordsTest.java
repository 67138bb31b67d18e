package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Tenure;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionRecordsTest {
    private static final int HIGH_NUMBER = 64_500;

    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica replica = venue.shard.in(Site.NORTH);

    @Test
    void aSessionWithNothingToReplayGoesLiveWithoutReadingHistory() {
        venue.restElsewhere(1, "heard", 2);
        var cursor = new Cursor(0, venue.shard.position - 1, 2);
        venue.restElsewhere(2, "other", 5000);
        venue.run(100);

        RawClient client = venue.logOn(1, cursor);
        venue.run(10);
        venue.restElsewhere(1, "new", 1);
        venue.run(1000);

        assertThat(client.reportNumbers).containsExactly(3L);
        assertThat(replica.pagesRead).isZero();
    }

    @Test
    void oneThatLacksOnlyTheReportAtItsCursorGetsIt() {
        venue.restElsewhere(1, "order", 2);
        var cursor = new Cursor(0, venue.shard.position - 1, 1);
        venue.restElsewhere(2, "other", 5000);
        venue.run(100);

        RawClient client = venue.logOn(1, cursor);
        venue.run(1000);

        assertThat(client.reportNumbers).containsExactly(2L);
    }

    @Test
    void aCrowdsRecordsAreReadTogether() {
        venue.restElsewhere(1000, "other", 5000);
        GatewayCore core = venue.startCore();

        List<Session> crowd = IntStream.rangeClosed(1, 500)
                .mapToObj(number -> open(core, number, new Cursor(0, 0, 0)))
                .toList();
        venue.run(1000);

        assertThat(crowd).allMatch(session -> session.reports.position(0) == venue.shard.position);
        assertThat(replica.sessionQueries).isOne();
        assertThat(replica.pagesRead).isZero();
    }

    @Test
    void aNumberThatHasYetToBeClaimedKeepsAGuardAliveAndArmsNone() {
        GatewayCore core = venue.startCore();
        loseFirstShard();

        Session session = open(core, HIGH_NUMBER);
        session.tenure.begin(Tenure.Claim.SHARES);
        session.tenure.cancelOnDisconnect(1000);
        venue.run(500);

        assertThat(venue.secondShard.in(Site.NORTH).presence.values())
                .singleElement()
                .returns(1000, PresenceEntry::graceMs)
                .returns(PresenceEntry.Kind.PRESENT, PresenceEntry::kind)
                .returns(null, PresenceEntry::request);
    }

    @Test
    void aClaimedNumberTradesOnOtherShardsWhileTheFirstIsAway() {
        venue.logOn(HIGH_NUMBER);
        venue.run(100);
        loseFirstShard();

        RawClient client = venue.logOn(HIGH_NUMBER, new Cursor(0, 0, 0));
        Action order = TestVenue.sell("a", 1, 100);
        order.instrument = 2;
        client.submit(order);
        venue.run(1000);

        assertThat(client.reportNumbers).containsExactly(1L);
    }

    @Test
    void aShardThatWasAwayAtTheLogonGetsItsCopyLater() {
        venue.secondShard.replicas.forEach(each -> each.become(Phase.RECOVERING, venue.secondShard.epoch));
        venue.run(100);
        venue.logOn(HIGH_NUMBER);
        venue.run(500);

        venue.secondShard.lead(Site.NORTH);
        venue.run(500);

        assertThat(venue.secondShard.recordOf(SessionKey.of(1, HIGH_NUMBER)).values())
                .hasSize(1);
    }

    private void loseFirstShard() {
        venue.shard.replicas.forEach(each -> each.become(Phase.RECOVERING, venue.shard.epoch));
        venue.run(100);
    }

    private static Session open(GatewayCore core, int number, Cursor... cursors) {
        return core.open(
                Objects.requireNonNull(core.authenticate(TestVenue.KEY)),
                number,
                List.of(cursors),
                LookupsTest.deafClient());
    }
}
