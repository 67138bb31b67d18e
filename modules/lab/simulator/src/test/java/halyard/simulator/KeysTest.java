package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Directory;
import halyard.orders.Revocation;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that has yet to read the directory's news neither trades for an ended key, nor calls a new one bad. */
final class KeysTest extends PlainScenario {
    private static final String TERMS = "'account': 1, 'instrument': 'I1', 'quantity': 1, 'price': 1";

    private boolean isRevoked;

    @ParameterizedTest
    @ValueSource(strings = {"order", "guard", "replace", "cancel", "mass cancel"})
    void nothingSentAfterARevocationIsSequenced(String kind) {
        PlainClient client = logOnWithOrder(Site.WEST);
        revoke(SimulatedVenue.KEY);
        long position = venue.replica(Site.NORTH, 0).replica().position();

        switch (kind) {
            case "order" -> client.buy("late");
            case "guard" -> client.cancelOnDisconnect(500);
            case "replace" -> client.replace("late", "order");
            case "cancel" -> client.cancel("late", "order");
            default -> client.cancelAll("late");
        }
        run(2000);

        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(position);
        assertThat(client.isOpen()).isFalse();
    }

    @Test
    void longAfterACutNoKeyReadsReportsThoughAGuardedSessionMayWaitThere() {
        cutWestOffAfterAnOrder();
        run(5500);

        var asker = new TextCaller(venue, Site.WEST);
        var guarded = new TextCaller(venue, Site.WEST);
        run(1);
        asker.get("/v1/venue");
        guarded.becomeWebSocket();
        run(10);
        guarded.sendMessage("'type': 'logon', 'key': '" + SimulatedVenue.KEY
                + "', 'session': 1, 'cancel_on_disconnect_ms': 500, 'cursors': [{'shard': 0, 'position': 0}]");
        guarded.sendMessage("'type': 'new', 'client_id': 'order', 'side': 'buy', " + TERMS);
        run(2000);
        assertThat(asker.heard).startsWith("HTTP/1.1 503");
        assertThat(guarded.heard).contains("logon_accepted").doesNotContain("rested");

        network.heal();
        run(3000);
        assertThat(guarded.heard).contains("rested");
    }

    @Test
    void anIdThatIsReusedOnceTheKeysAreStaleNoLongerNamesItsEarlierOrder() {
        cutWestOffAfterAnOrder();
        var caller = new TextCaller(venue, Site.WEST);
        run(1000);
        caller.post("/replace", "'client_id': 'x', 'ref_id': 'order', " + TERMS);
        run(5000);
        caller.post("", "'client_id': 'x', 'side': 'buy', " + TERMS);
        run(1000);
        network.heal();
        run(3000);

        caller.post("/cancel", "'client_id': 'c', 'ref_id': 'x', 'account': 1, 'instrument': 'I1'");
        run(2000);

        assertThat(caller.heard).contains("\"outcome\":\"reserved\"");
    }

    private void cutWestOffAfterAnOrder() {
        venue.gateway(Site.WEST).serveText();
        logOnWithOrder(Site.NORTH).close();
        run(1000);
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
    }

    @Test
    void norDoesALogonWriteToItsSessionsRecord() {
        venue.gateway(Site.WEST).serveText();
        run(1000);
        var caller = new TextCaller(venue, Site.WEST);
        run(1);
        caller.becomeWebSocket();
        run(500);
        revoke(SimulatedVenue.KEY);
        long position = venue.replica(Site.NORTH, 0).replica().position();

        caller.sendMessage(
                "'type': 'logon', 'key': '" + SimulatedVenue.KEY + "', 'session': 1, 'wants_generation': true");
        run(2000);

        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(position);
    }

    @Test
    void anotherKeysRevocationLeavesCancelOnDisconnectWorking() {
        PlainClient client = logOnWithOrder(Site.SOUTH);
        revoke("another");
        run(500);

        client.cancelOnDisconnect(500);
        run(200);
        client.close();
        PlainClient watcher = logOn(Site.NORTH);
        run(2000);

        assertThat(watcher.heard).containsExactly("order DISCONNECT");
    }

    @Test
    void aGatewayThatSleptForAsLongAsAddingAKeyTakesCallsNoKeyBad() {
        var core = new AtomicReference<GatewayCore>();
        FakeLoop loop = world.newLoop("sleeper", WEST);
        loop.start(
                own -> core.updateAndGet(none -> new GatewayCore(venue.venue, Site.WEST, own, GatewaySettings.TINY)));
        run(1000);
        for (int i = 0; i < 100; i++) {
            run(20);
            assertThat(Objects.requireNonNull(core.get()).isSurelyBad("new")).isTrue();
        }

        loop.pause();
        world.runFor(Directory.KEY_LEASE_NS);
        loop.resume();
        assertThat(Objects.requireNonNull(core.get()).isSurelyBad("new")).isFalse();

        run(500);
        assertThat(Objects.requireNonNull(core.get()).isSurelyBad("new")).isTrue();
    }

    private void revoke(String key) {
        Operator.changeRules(
                venue,
                venue.replica(Site.NORTH, 0),
                List.of(Revocation.of(Firm.digestOf(key))),
                objection -> isRevoked = true);
        venue.await("the revocation", SimulatedVenue.SECOND, () -> isRevoked);
    }
}
