package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.Session;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session with no cursor gets every report from its logon on, though they can't start at once. */
class FromNowTest {
    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);

    @ParameterizedTest
    @CsvSource({"0, 3", "1, 1", "5000, 0", "5000, 3", "3, 5000", "5000, 700"})
    void onAShardThatTheGatewayHasNeverHeard(int before, int after) {
        venue.restElsewhere(1, "before", before);
        venue.shard.replicas.forEach(replica -> replica.become(Phase.RECOVERING, venue.shard.epoch));
        venue.restartGateway();
        venue.run(1000);

        RawClient client = logOn(1);
        venue.restElsewhere(1, "after", after);
        venue.run(1000);
        serveAgain();
        venue.run(1000);
        venue.restElsewhere(1, "afterwards", 1);
        venue.run(100);

        assertThat(client.answers).hasSize(after + 1).allMatch(answer -> answer.contains("after"));
    }

    @Test
    void aCrowdSharesOneSearchAndEachGetsOnlyItsOwn() {
        venue.restElsewhere(1, "before", 5000);
        venue.shard.replicas.forEach(replica -> replica.become(Phase.RECOVERING, venue.shard.epoch));
        venue.restartGateway();
        venue.run(1000);
        List<RawClient> crowd = new ArrayList<>();
        for (int session = 1; session <= 200; session++) {
            venue.restElsewhere(session, "before-" + session + "-", 1);
            venue.run(10);
            crowd.add(logOn(session));
            venue.restElsewhere(session, "after-" + session + "-", 1);
        }

        serveAgain();
        venue.run(1000);

        assertThat(crowd)
                .allSatisfy(client ->
                        assertThat(client.answers).singleElement().asString().contains("after"));
        assertThat(venue.shard.in(Site.NORTH).pagesRead).isLessThan(50);
    }

    @Test
    void noneOfACrowdIsGivenACursorFromBeforeItsLogon() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.RECOVERING, venue.shard.epoch));
        GatewayCore core = venue.startCore();
        open(core, 1);
        venue.restElsewhere(2, "before", 5000);
        long atLogon = venue.shard.position;
        venue.run(1000);
        Session later = open(core, 2);

        serveAgain();
        assertThat(venue.world.runUntil(() -> later.reportPosition(0) != Session.NO_POSITION, 1000 * TestVenue.MS))
                .isTrue();

        assertThat(later.reportPosition(0)).isGreaterThanOrEqualTo(atLogon);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000_000, -5_000_000})
    void atAGatewayThatIsCutOffWithItsReplicaWhateverItsClockSays(long aheadMicros) {
        venue.gateway.jumpWallClock(aheadMicros);
        cutNorthOff();
        venue.restElsewhere(1, "before", 3);
        venue.run(100);

        RawClient client = logOn(1);
        venue.restElsewhere(1, "after", 2);
        venue.run(1000);
        heal();

        assertThat(client.reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void orFromAnEarlierMomentThatItNames() {
        venue.restElsewhere(1, "before", 3);
        venue.run(100);
        long firstNs = venue.gateway.nanoTime();
        venue.restElsewhere(1, "after", 2);
        venue.run(100);

        assertThat(startFrom("", firstNs).reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void orFromAFirstLogonAtACutOffGatewayThatHasSinceDied() {
        cutNorthOff();
        venue.shard.lead(Site.SOUTH);
        cutNorthOff();
        venue.restElsewhere(1, "before", 3);
        String first = logOn(1).firstLogon;
        venue.shard.replicas.forEach(replica -> replica.loop.jumpWallClock(5_000_000));
        venue.restElsewhere(1, "after", 2);

        venue.restartGateway();
        heal();

        assertThat(startFrom(first, 0).reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void orFromOneThatNoReplicaRemembers() {
        venue.restElsewhere(1, "heard", 1);
        venue.run(10);
        cutNorthOff();
        venue.restElsewhere(1, "before", 2);
        String first = logOn(1).firstLogon;
        venue.restElsewhere(1, "after", 2);

        venue.restartGateway();
        venue.shard.replicas.forEach(replica -> replica.aheadNsByClock.clear());
        heal();

        assertThat(startFrom(first, 0).reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void fastEnginesDoNotMoveTheTimeThatReleasedLibrariesCutBy() {
        GatewayCore core = venue.startCore();
        venue.shard.replicas.forEach(replica -> replica.loop.jumpWallClock(5_000_000));
        venue.secondShard.replicas.forEach(replica -> replica.loop.jumpWallClock(5_000_000));
        venue.run(100);

        assertThat(core.venueMicros(open(core, 1))).isEqualTo(core.wallMicros());
    }

    @Test
    void theTimeThatReleasedLibrariesCutByIsNotTheGatewaysOwn() {
        GatewayCore core = venue.startCore();
        ScriptedReplica slow = venue.secondShard.in(Site.SOUTH);
        slow.loop.jumpWallClock(-5_000_000);
        venue.run(100);

        assertThat(slow.loop.wallMicros() - core.venueMicros(open(core, 1))).isBetween(0L, 10_000L);
    }

    @Test
    void norIsItThatOfABackupOfAShardThatWasHeard() {
        GatewayCore core = venue.startCore();
        venue.shard.in(Site.WEST).loop.jumpWallClock(-60_000_000);
        Session session = open(core, 1);
        venue.run(100);

        assertThat(core.wallMicros() - core.venueMicros(session)).isBetween(0L, 10_000L);
    }

    @Test
    void atAGatewayWhoseStreamTrails() {
        ScriptedReplica followed = venue.shard.in(Site.NORTH);
        followed.holdingEvents = true;
        venue.restElsewhere(1, "before", 3);

        RawClient client = logOn(1);
        venue.restElsewhere(1, "after", 2);
        followed.holdingEvents = false;
        venue.run(100);

        assertThat(client.reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void anOrderBehindTheLogonDoesNotWaitAndMakesItsStartNoEarlier() {
        ScriptedReplica followed = venue.shard.in(Site.NORTH);
        logOn(1);
        venue.run(50);
        followed.holdingEvents = true;
        venue.restElsewhere(1, "before", 3);
        long before = venue.shard.position;

        RawClient client = venue.connect();
        client.logOn(TestVenue.KEY, 1);
        client.submit(TestVenue.sell("own", 1, 100));
        venue.run(5);
        assertThat(venue.shard.position).isEqualTo(before + 1);
        followed.holdingEvents = false;
        venue.run(100);

        assertThat(client.reportNumbers).containsExactly(4L);
    }

    @Test
    void aDamagedFirstLogonIsRefused() {
        assertThat(startFrom(logOn(1).firstLogon.substring(4), 0).answers).containsExactly("close BAD_CURSOR");
    }

    @Test
    void whileItsNumberIsBeingClaimed() {
        int number = 64_001;
        assertThat(SessionKey.mayBeGivenToAName(number)).isTrue();
        venue.shard.in(Site.NORTH).swallowing = true;
        RawClient client = logOn(number);
        venue.run(100);

        venue.restElsewhere(number, "after", 3);
        venue.run(100);
        venue.shard.in(Site.NORTH).swallowing = false;
        venue.run(3000);

        assertThat(client.answers).hasSize(3).allMatch(answer -> answer.contains("after"));
    }

    private RawClient logOn(int session) {
        RawClient client = venue.logOn(session);
        assertThat(venue.world.runUntil(() -> client.accepted, 250 * TestVenue.MS))
                .isTrue();
        return client;
    }

    private RawClient startFrom(String firstLogon, long clockNs) {
        RawClient client = venue.connect();
        client.defersStart = true;
        client.logOn(TestVenue.KEY, 1);
        venue.run(200);
        assertThat(client.reportCursor.position()).isNegative();
        client.startFrom(firstLogon, clockNs);
        venue.run(1000);
        return client;
    }

    private void cutNorthOff() {
        venue.shard.in(Site.NORTH).stalled = true;
        venue.shard.replicas.forEach(
                replica -> replica.become(replica.stalled ? Phase.SEEKING : Phase.RECOVERING, venue.shard.epoch));
        venue.run(100);
    }

    private void heal() {
        venue.shard.in(Site.NORTH).stalled = false;
        venue.shard.lead(Site.SOUTH);
        venue.run(1000);
    }

    private void serveAgain() {
        venue.run(1);
        venue.shard.lead(Site.NORTH);
    }

    private static Session open(GatewayCore core, int number) {
        Client deaf = LookupsTest.deafClient();
        var client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(),
                new Class<?>[] {Client.class},
                (proxy, method, arguments) ->
                        method.getName().equals("keepsCursors") ? true : method.invoke(deaf, arguments));
        return core.open(Objects.requireNonNull(core.authenticate(TestVenue.KEY)), number, List.of(), client);
    }
}
