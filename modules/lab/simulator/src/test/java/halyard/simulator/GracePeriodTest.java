package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.orders.CancelCause;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session with cancel-on-disconnect loses its orders once it has been away for its grace period, and no sooner. */
final class GracePeriodTest extends PlainScenario {
    private static final int GRACE_MS = 1000;
    /** The network has too few for a crowd. */
    private static final int SHARED_ZONE = 15;

    /** The moments cover the time between two of a gateway's messages to the primary. */
    @ParameterizedTest
    @ValueSource(longs = {0, 15, 30, 45, 60, 75})
    void oneThatIsBackAtTheLastMomentKeepsItsOrders(long diesAfterMs) {
        PlainClient other = logOn(Site.WEST, 2);
        guarded(Site.SOUTH, 1);
        run(diesAfterMs);
        venue.gateway(Site.SOUTH).loop().pause();
        run(GRACE_MS - 10);
        other.cancelOnDisconnect(GRACE_MS);
        run(5);

        PlainClient back = logOnAtOnce(Site.WEST);
        back.cancelOnDisconnect(GRACE_MS);
        run(3000);

        assertThat(back.heard).isEmpty();
    }

    @Test
    void aGatewayThatPausesForLessKeepsThemAll() {
        PlainClient client = guarded(Site.SOUTH, 1);

        pauseSouth(GRACE_MS - 10);
        run(3000);

        assertThat(client.heard).containsExactly("order1 RESTED");
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 2500})
    void aGatewayThatWakesGivesAClosedConnectionNoNewPeriod(int pauseMs) {
        PlainClient client = logOnWithOrder(Site.SOUTH);
        client.cancelOnDisconnect(3000);
        PlainClient watcher = logOn(Site.NORTH);
        run(100);

        client.stopPinging();
        pauseSouth(pauseMs);
        run(1); // A real socket gives a close that has waited only in the turn after its last bytes.
        client.close();

        assertCancelledAfter(watcher, 3000 - pauseMs);
    }

    @Test
    void norASilentOne() {
        PlainClient client = logOnWithOrder(Site.SOUTH);
        PlainClient watcher = logOn(Site.NORTH);
        client.cancelOnDisconnect(3000);
        run(20);

        network.block(client.zone, Site.SOUTH.ordinal());
        pauseSouth(2000);

        assertCancelledAfter(watcher, 1500 + 3000 - 2020);
    }

    @Test
    void norDoesNewsThatTheNetworkHeldUp() {
        PlainClient client = logOnWithOrder(Site.WEST);
        client.cancelOnDisconnect(3000);
        PlainClient watcher = logOn(Site.NORTH);
        run(100);

        network.block(WEST, NORTH);
        run(100);
        client.close();
        run(600);
        network.heal();

        assertCancelledAfter(watcher, 3000 - 650);
    }

    @Test
    void aConnectionThatOutlivesAPauseHasItsWholePeriod() {
        PlainClient client = guarded(Site.SOUTH, 1);
        PlainClient watcher = logOn(Site.NORTH);
        pauseSouth(800);
        run(400);

        client.close();

        assertCancelledAfter(watcher, GRACE_MS);
    }

    @Test
    void afterALongerPauseTheOptionIsOnAgain() {
        PlainClient client = logOn(Site.SOUTH);
        client.cancelOnDisconnect(500);
        run(200);
        long armedAt = venue.replica(Site.NORTH, 0).replica().position();

        pauseSouth(900);
        run(500);

        // The disconnect, its sweep's end and the new guard.
        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(armedAt + 3);
    }

    @Test
    void aSilentClientThatSpeaksInTimeKeepsItsOrdersUntilItsNextSilence() {
        PlainClient client = guarded(Site.NORTH, 1);

        network.block(client.zone, NORTH);
        run(2000);
        network.heal();
        run(3000);
        assertThat(client.heard).containsExactly("order1 RESTED");

        network.block(client.zone, NORTH);
        run(1500 + GRACE_MS + 250);
        assertThat(client.heard).endsWith("order1 DISCONNECT");
    }

    @Test
    void aNewPrimaryIsToldWhoIsConnected() {
        PlainClient stays = guarded(Site.SOUTH, 1);
        guarded(Site.SOUTH, 2).close();
        PlainClient watcher = logOn(Site.WEST, 2);

        venue.replica(Site.NORTH, 0).kill();
        run(3000);

        assertThat(stays.heard).containsExactly("order1 RESTED");
        assertThat(watcher.heard).endsWith("order2 DISCONNECT");
    }

    @Test
    void aDeadGatewaysSessionsShareSweeps() {
        // The starts and ends of two sweeps.
        assertThat(entriesBesidesCancelsAfter(venue.gateway(Site.SOUTH).loop()::kill))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5, 10, 15, 20, 25})
    void soDoASilentOnes(long laterMs) {
        // Each worker's lease lapses by itself. This fills the first, so two have the rest, and that takes two sweeps
        // either way.
        logOn(Site.SOUTH, 99);
        run(laterMs);

        assertThat(entriesBesidesCancelsAfter(venue.gateway(Site.SOUTH).loop()::pause))
                .isEqualTo(4);
    }

    private long entriesBesidesCancelsAfter(Runnable fault) {
        int count = 40;
        IntStream.rangeClosed(1, count).forEach(session -> guarded(Site.SOUTH, session));
        List<PlainClient> watchers = List.of(logOn(Site.NORTH, 1), logOn(Site.NORTH, count));
        run(100);
        long before = venue.replica(Site.NORTH, 0).replica().position();

        fault.run();
        run(GRACE_MS + 250);

        assertThat(watchers).allMatch(watcher -> watcher.heard.stream().anyMatch(line -> line.endsWith("DISCONNECT")));
        long after = venue.replica(Site.NORTH, 0).replica().position();
        var cancels = new ArrayList<Long>();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.ACTION && event.cancelCause == CancelCause.DISCONNECT) {
                cancels.add(event.position);
            }
        });
        assertThat(cancels).hasSize(count).allMatch(position -> position <= after);
        return after - before - count;
    }

    private void assertCancelledAfter(PlainClient watcher, long ms) {
        run(ms);
        assertThat(watcher.heard).noneMatch(line -> line.endsWith("DISCONNECT"));
        run(300);
        assertThat(watcher.heard).anyMatch(line -> line.endsWith("DISCONNECT"));
    }

    private void pauseSouth(long ms) {
        venue.gateway(Site.SOUTH).loop().pause();
        run(ms);
        venue.gateway(Site.SOUTH).loop().resume();
    }

    private PlainClient guarded(Site site, int session) {
        PlainClient client =
                session == 1 ? logOn(site) : new PlainClient(venue, site, SHARED_ZONE, session, OptionalLong.empty());
        client.cancelOnDisconnect(GRACE_MS);
        client.buy("order" + session);
        client.awaitAnswer("order" + session);
        return client;
    }
}
