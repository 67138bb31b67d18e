package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session with no cursor gets every report from its logon on and none from before, or is refused. */
class FromNowTest {

    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);

    @Test
    void aShardThatIsAwayIsNamedInTheRefusal() {
        stopTheShard();
        RawClient client = venue.logOn(1);
        venue.run(1100);

        assertThat(client.accepted).isFalse();
        assertThat(client.answers).containsExactly("close UNAVAILABLE");
        assertThat(client.closeReason).startsWith("shard 0 gives no position");
    }

    @Test
    void soIsOneThatTheGatewayIsCutOffFromAlongWithItsReplica() {
        cutNorthOff();
        RawClient client = venue.logOn(1);
        client.submit(TestVenue.sell("bad", 0, 100));
        venue.run(1100);

        assertThat(client.accepted).isFalse();
        assertThat(client.answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    void nothingThatFollowedARefusedLogonIsSequenced() {
        venue.secondShard.replicas.forEach(replica -> replica.become(Phase.RECOVERING, venue.secondShard.epoch));
        venue.run(100);
        long before = venue.shard.position;
        RawClient client = venue.logOn(1);
        client.submit(TestVenue.sell("unheard", 1, 100));
        client.cancelAll("all");
        venue.run(1100);
        venue.secondShard.lead(Site.NORTH);
        venue.run(1000);

        assertThat(client.closeReason).startsWith("shard 1 ");
        assertThat(venue.shard.position).isEqualTo(before);
    }

    @Test
    void aTakeoverOnlyDelaysTheAnswer() {
        stopTheShard();
        RawClient client = venue.logOn(1);
        venue.run(500);
        venue.restElsewhere(1, "before", 3);
        assertThat(client.accepted).isFalse();
        serveAgain();
        awaitAnswer(client);
        venue.restElsewhere(1, "after", 2);
        venue.run(100);

        assertThat(client.reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void aCursorForTheAbsentShardLetsItInAndLosesNothing() {
        venue.restElsewhere(1, "before", 1);
        stopTheShard();
        RawClient client = awaitAnswer(venue.logOn(1, new Cursor(0, 0, 0)));
        venue.restElsewhere(1, "after", 1);
        serveAgain();
        venue.run(1000);

        assertThat(client.reportNumbers).containsExactly(1L, 2L);
    }

    @Test
    void oneThatStartsLateGetsTheReportsFromTheShardsReturn() {
        stopTheShard();
        RawClient client = logOnToStartLate();
        venue.restElsewhere(1, "meanwhile", 3);
        venue.run(2000);
        assertThat(client.reportCursor.position()).isNegative();
        serveAgain();
        venue.run(1000);
        venue.restElsewhere(1, "after", 2);
        venue.run(100);

        assertThat(client.reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void andSoDoesItsNextConnection() {
        stopTheShard();
        String first = logOnToStartLate().firstLogon;
        venue.restElsewhere(1, "meanwhile", 3);
        venue.restartGateway();
        serveAgain();
        venue.run(1000);
        RawClient client = startFrom(first);
        venue.restElsewhere(1, "after", 2);
        venue.run(100);

        assertThat(client.reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void aLaterConnectionStartsExactlyAtTheFirstLogonWhateverBecameOfTheClocks() {
        venue.restElsewhere(1, "before", 3);
        String first = logOn(1).firstLogon;
        venue.shard.replicas.forEach(replica -> replica.loop.jumpWallClock(-5_000_000));
        venue.restElsewhere(1, "after", 2);
        venue.restartGateway();
        stopTheShard();
        venue.run(1000);
        RawClient client = startFrom(first);
        venue.run(2000);
        serveAgain();
        venue.run(1000);

        assertThat(client.reportNumbers).containsExactly(4L, 5L);
    }

    @Test
    void aFirstLogonThatAProgramStoredUnderRelease04StillCounts() {
        venue.restElsewhere(1, "before", 3);
        long position = venue.shard.position;
        venue.restElsewhere(1, "after", 2);
        // A moment of 16 bytes. Then for each shard an era, a position, a flag, an epoch and a time of 8 bytes.
        var stored = new byte[16 + 2 * 12];
        stored[17] = (byte) position;

        assertThat(startFrom(Base64.getUrlEncoder().withoutPadding().encodeToString(stored)).reportNumbers)
                .containsExactly(4L, 5L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "from.0_0", "from.0_0.0_-1", "from.0_999.0_0", "from.7_0.0_0", "AAAA", "?"})
    void aDamagedOrMadeUpFirstLogonIsRefused(String text) {
        assertThat(startFrom(text).answers).containsExactly("close BAD_CURSOR");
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
    void anOrderBehindTheLogonWaitsOnlyForThePositionsAndMakesItsStartNoEarlier() {
        ScriptedReplica followed = venue.shard.in(Site.NORTH);
        logOn(1);
        venue.run(50);
        followed.holdingEvents = true;
        venue.restElsewhere(1, "before", 3);
        long before = venue.shard.position;
        RawClient client = venue.connect();
        client.logOn(TestVenue.KEY, 1);
        client.submit(TestVenue.sell("own", 1, 100));
        venue.run(10);
        assertThat(venue.shard.position).isEqualTo(before + 1);
        followed.holdingEvents = false;
        venue.run(100);

        assertThat(client.reportNumbers).containsExactly(4L);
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

    @Test
    void aSubscriptionFromNowIsRejectedWhileItsShardIsAway() {
        RawClient client = logOn(0);
        stopTheShard();
        client.subscribe(false, List.of());
        venue.run(1100);
        assertThat(client.answers)
                .singleElement()
                .asString()
                .startsWith("reject")
                .contains("NO_PRIMARY");

        serveAgain();
        venue.restElsewhere(1, "after", 1);
        venue.run(1000);
        assertThat(client.isSubscribed).isFalse();
        assertThat(client.feed).isEmpty();
    }

    @Test
    void butNotForAShardWithNoneOfItsInstruments() {
        RawClient client = logOn(0);
        venue.secondShard.replicas.forEach(replica -> replica.become(Phase.RECOVERING, venue.secondShard.epoch));
        venue.run(100);
        client.subscribe(false, List.of(TestVenue.sell("any", 1, 100).instrument));
        venue.run(100);

        assertThat(client.isSubscribed).isTrue();
        assertThat(client.answers).isEmpty();
    }

    @Test
    void aClientOfVersion4WhichWouldIgnoreTheRejectIsAnsweredAtTheShardsReturn() {
        RawClient client = venue.connect();
        byte[] logon = client.logon(TestVenue.KEY, 0);
        logon[MessageHeaderEncoder.versionEncodingOffset()] = 4;
        client.send(logon);
        awaitAnswer(client);
        stopTheShard();
        client.subscribe(false, List.of());
        venue.run(3000);
        assertThat(client.isSubscribed).isFalse();

        serveAgain();
        venue.run(1000);
        assertThat(client.isSubscribed).isTrue();
        assertThat(client.answers).isEmpty();
    }

    private RawClient logOn(int session) {
        RawClient client = venue.logOn(session);
        assertThat(venue.world.runUntil(() -> client.accepted, 250 * TestVenue.MS))
                .isTrue();
        return client;
    }

    private RawClient logOnToStartLate() {
        RawClient client = venue.connect();
        client.startsLate = true;
        client.sharesSession = true; // Otherwise it would be closed when shard 0 is back, to get a rank.
        client.logOn(TestVenue.KEY, 1);
        return awaitAnswer(client);
    }

    /** Without shard 0, its answer waits a second for a rank. */
    private RawClient awaitAnswer(RawClient client) {
        assertThat(venue.world.runUntil(() -> client.accepted, 1050 * TestVenue.MS))
                .isTrue();
        return client;
    }

    private RawClient startFrom(String firstLogon) {
        RawClient client = venue.connect();
        client.defersStart = true;
        client.logOn(TestVenue.KEY, 1);
        awaitAnswer(client);
        assertThat(client.reportCursor.position()).isNegative();
        client.startFrom(firstLogon);
        venue.run(1000);
        return client;
    }

    private void stopTheShard() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.RECOVERING, venue.shard.epoch));
        venue.run(100);
    }

    private void cutNorthOff() {
        venue.shard.in(Site.NORTH).stalled = true;
        venue.shard.in(Site.NORTH).isAlone = true;
        venue.shard.replicas.forEach(
                replica -> replica.become(replica.stalled ? Phase.SEEKING : Phase.RECOVERING, venue.shard.epoch));
        venue.run(100);
    }

    private void serveAgain() {
        venue.run(1);
        venue.shard.lead(Site.NORTH);
    }
}
