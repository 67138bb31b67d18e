package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.ClientCore;
import halyard.fakeruntime.FakeWorld;
import halyard.fix.wire.Tag;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway has just started, and one of two shards is away. A session's grace period is running on the other. */
final class GuardedLogonAtStartTest {
    private static final long GRACE_MS = 500;
    private static final String LOGON = "'type': 'logon', 'key': '" + SimulatedVenue.KEY
            + "', 'session': 1, 'cursors': [{'shard': 0, 'position': 0}, {'shard': 1, 'position': 0}],"
            + " 'cancel_on_disconnect_ms': " + GRACE_MS;

    private final FakeWorld world = new FakeWorld(7);
    private final SimulatedVenue venue = new SimulatedVenue(world, 2, line -> {});

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aWebSocketLogonIsAcceptedWithinTheShortestGrace(int shardAway) {
        restartGatewayWithout(shardAway);
        long startNs = world.nowNs();

        assertThat(logOnByWebSocket().heard).contains("logon_accepted");
        assertThat((world.nowNs() - startNs) / MS).isLessThan(GRACE_MS);
    }

    @Test
    void oneThatIsSentAtTheLastMomentKeepsItsOrders() {
        assertOrderOutlives(this::logOnByWebSocket);
    }

    @Test
    void soDoesAFixLogon() {
        assertOrderOutlives(() -> {
            var caller = new TextCaller(venue, Site.SOUTH, Service.FIX);
            world.runFor(MS);
            caller.sendFix(
                    1,
                    "A",
                    "98=0|108=30|141=Y|554=%s|%d=%d"
                            .formatted(SimulatedVenue.KEY, Tag.CANCEL_ON_DISCONNECT_MS, GRACE_MS));
        });
    }

    @Test
    void soDoesAJavaProgramThatHasJustStarted() {
        assertOrderOutlives(() ->
                venue.newClient(Site.SOUTH, 1, venue.firstCursors()).core().cancelOnDisconnect(GRACE_MS));
    }

    @Test
    void andABinaryClientThatAsksRightBehindItsLogon() {
        assertOrderOutlives(() -> {
            world.runFor(MS);
            var unused = new PlainClient(
                    venue,
                    Site.SOUTH,
                    13,
                    1,
                    OptionalLong.empty(),
                    client -> client.cancelOnDisconnect((int) GRACE_MS));
        });
    }

    @Test
    void aRequestBehindSuchALogonStillWaitsForAShardThatIsLate() {
        int late = Sharding.shardOf(1, 2);
        restartGatewayWithout(late);
        TextCaller caller = openWebSocket();
        caller.sendMessage(LOGON);
        caller.sendMessage("'type': 'instruments'");
        world.runFor(SECOND);

        assertThat(caller.heard).contains("\"type\":\"instruments\"").doesNotContain("reject");
    }

    @Test
    void oneWithoutACursorForThatShardIsSentAway() {
        restartGatewayWithout(0);
        TextCaller caller = openWebSocket();

        caller.sendMessage("'type': 'logon', 'key': '" + SimulatedVenue.KEY + "', 'session': 1");
        world.runFor(2 * SECOND);

        assertThat(caller.heard)
                .contains("unavailable", "shard 0 gives no position")
                .doesNotContain("logon_accepted");
    }

    private void assertOrderOutlives(Runnable lastMomentLogon) {
        venue.awaitAllServing();
        world.runFor(SECOND);
        var client = new PlainClient(venue, Site.NORTH, 14, 1, OptionalLong.empty());
        var watcher = new PlainClient(venue, Site.WEST, 15, 1, OptionalLong.empty());
        client.cancelOnDisconnect(1020);
        client.buy("order");
        client.awaitAnswer("order");
        client.close();

        restartGatewayWithout(1 - Sharding.shardOf(1, 2)); // A second later.
        lastMomentLogon.run();
        world.runFor(700 * MS);

        assertThat(watcher.heard).containsExactly("order RESTED");
    }

    private TextCaller openWebSocket() {
        var caller = new TextCaller(venue, Site.SOUTH);
        world.runFor(MS);
        caller.becomeWebSocket();
        venue.await("the upgrade", 2 * SECOND, () -> caller.heard.indexOf("HTTP/1.1 101") == 0);
        return caller;
    }

    private TextCaller logOnByWebSocket() {
        TextCaller caller = openWebSocket();
        caller.sendMessage(LOGON);
        world.runUntil(() -> caller.heard.indexOf("logon_accepted") > 0, 2 * SECOND);
        return caller;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soIsTheJavaClients(int shardAway) {
        restartGatewayWithout(shardAway);
        venue.gateway(Site.NORTH).loop().kill();
        venue.gateway(Site.WEST).loop().kill();
        long startNs = world.nowNs();
        world.runFor(MS);

        ClientCore client = venue.newClient(Site.SOUTH, 1, venue.firstCursors()).core();
        client.cancelOnDisconnect(GRACE_MS);
        venue.await("the logon", 2 * SECOND, () -> client.gateway() != null);

        assertThat((world.nowNs() - startNs) / MS).isLessThan(GRACE_MS);
    }

    private void restartGatewayWithout(int shardAway) {
        venue.awaitAllServing();
        world.runFor(SECOND);
        for (Site site : Site.values()) {
            venue.replica(site, shardAway).loop().pause();
        }
        SimulatedGateway gateway = venue.gateway(Site.SOUTH);
        gateway.loop().kill();
        gateway.startIfDown();
        gateway.serveText();
    }
}
