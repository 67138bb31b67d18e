package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that its session has left has no say in cancel-on-disconnect. */
final class StalePresenceTest extends PlainScenario {
    @Test
    void aSilentConnectionDoesNotSwitchItBackOn() {
        PlainClient old = guarded(Site.NORTH);

        network.cut(old.zone, NORTH);

        assertTheNextConnectionKeepsItsOrders(() -> {});
    }

    @Test
    void norDoesAGatewayThatWasPaused() {
        PlainClient old = guarded(Site.NORTH);

        network.cut(old.zone, NORTH);
        venue.gateway(Site.NORTH).loop().pause();

        assertTheNextConnectionKeepsItsOrders(venue.gateway(Site.NORTH).loop()::resume);
    }

    @Test
    void theNextConnectionCanSwitchItOn() {
        logOnWithOrder(Site.NORTH).close();
        PlainClient watcher = logOn(Site.WEST);
        PlainClient next = logOn(Site.SOUTH);
        next.cancelOnDisconnect(500);
        run(200);

        next.close();
        run(1000);

        assertThat(watcher.heard).contains("order DISCONNECT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "reduce"})
    void itIsOnOnceAnAmendmentIsAcked(String kind) {
        logOnWithOrder(Site.NORTH).close();
        PlainClient watcher = logOn(Site.WEST);
        // Its presence has just gone, so the next is 80 ms away.
        logOn(Site.SOUTH, 2).cancelOnDisconnect(500);
        run(5);
        PlainClient next = logOn(Site.SOUTH);
        next.cancelOnDisconnect(500);
        if (kind.equals("replace")) {
            next.replace(kind, "order");
        } else {
            next.reduce(kind, "order", 0);
        }
        assertThat(next.awaitAnswer(kind)).endsWith("RESTED");

        venue.gateway(Site.SOUTH).loop().kill();
        run(2000);

        assertThat(watcher.heard).anyMatch(line -> line.endsWith(" DISCONNECT"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRequestThatAPauseHeldUpCountsOnlyIfItsGenerationIsTheHigher(boolean isHigher) {
        PlainClient watcher = logOn(Site.WEST);
        PlainClient held = logOn(Site.NORTH).inGeneration(isHigher ? 3 : 1);
        run(50);
        held.stopPinging();
        venue.gateway(Site.NORTH).loop().pause();
        held.cancelOnDisconnect(500);
        run(200);
        PlainClient other = logOn(Site.SOUTH).inGeneration(2);
        other.cancelOnDisconnect(60_000);
        other.buy("order");
        other.awaitAnswer("order");
        other.close();

        run(200);
        venue.gateway(Site.NORTH).loop().resume();
        run(20);
        held.close();
        run(3000);

        assertThat(watcher.heard.contains("order DISCONNECT")).isEqualTo(isHigher);
    }

    private PlainClient guarded(Site site) {
        PlainClient client = logOn(site);
        client.cancelOnDisconnect(1000);
        client.buy("order");
        client.awaitAnswer("order");
        return client;
    }

    private void assertTheNextConnectionKeepsItsOrders(Runnable afterItsOrder) {
        run(300);
        PlainClient next = logOn(Site.SOUTH);
        next.buy("new");
        next.awaitAnswer("new");
        afterItsOrder.run();
        run(5000);
        assertThat(next.heard).containsExactly("new RESTED");
    }
}
