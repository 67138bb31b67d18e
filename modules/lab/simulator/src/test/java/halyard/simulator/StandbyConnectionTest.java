package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session keeps two connections open. What it sent on the one that it closes is not sequenced behind the other's actions. */
final class StandbyConnectionTest extends PlainScenario {
    /** Long enough for each connection's pings to prove that it is alive. */
    private static final long PINGS_MS = 1200;

    @ParameterizedTest
    @ValueSource(longs = {0, PINGS_MS})
    void returningToAConnectionThatHasActed(long idleMs) {
        PlainClient standby = logOnWithOrder(Site.SOUTH);
        PlainClient main = logOn(Site.NORTH);
        buy(main, "main");
        run(idleMs);

        assertMoveKeepsOrder(main, standby);
    }

    @Test
    void returningWhileAnAttemptIsOnItsWayToThePrimary() {
        PlainClient standby = logOnWithOrder(Site.SOUTH);
        run(200);
        PlainClient main = logOn(Site.WEST);
        buy(main, "main");
        run(PINGS_MS);
        network.block(WEST, NORTH);
        main.replace("first", "order");
        main.close();

        standby.replace("second", "order");
        standby.awaitAnswer("second");
        network.heal();

        assertOnlyTheSecondIsSequenced(standby);
    }

    @Test
    void returningToAStandbyThatIsTriedNowAndThen() {
        PlainClient main = logOnWithOrder(Site.NORTH);
        PlainClient standby = logOn(Site.SOUTH);
        for (int round = 0; round < 4; round++) {
            buy(standby, "probe" + round);
            for (int i = 0; i < 50; i++) {
                buy(main, round + "main" + i);
                run(10);
            }
        }

        assertMoveKeepsOrder(main, standby);
    }

    @Test
    void leavingAConnectionThatHadOnlyPinged() {
        PlainClient standby = logOn(Site.NORTH);
        PlainClient main = logOnWithOrder(Site.SOUTH);
        run(PINGS_MS);

        assertMoveKeepsOrder(standby, main);
    }

    @Test
    void leavingOneOfTwoBusyConnections() {
        PlainClient one = logOnWithOrder(Site.NORTH);
        PlainClient other = logOn(Site.SOUTH);
        keepBusy("busy", 1000, one, other);
        network.block(one.zone, NORTH);
        one.replace("first", "order");
        keepBusy("alone", 300, other);
        one.close();

        other.replace("second", "order");
        other.awaitAnswer("second");
        network.heal();

        assertOnlyTheSecondIsSequenced(other);
    }

    @Test
    @KnownBug("connections-used-at-once")
    void leavingOneOfTwoBusyConnectionsWithoutAPause() {
        PlainClient one = logOnWithOrder(Site.WEST);
        PlainClient other = logOn(Site.SOUTH);
        keepBusy("busy", 2000, one, other);

        one.replace("first", "order");
        one.close();
        other.replace("second", "order");
        run(1000);

        assertThat(other.heard)
                .filteredOn(line -> line.matches("(first|second) .*"))
                .endsWith("second RESTED");
    }

    @Test
    void connectionsThatAreAllBusyStopFencingEachOther() {
        PlainClient[] all = {logOn(Site.NORTH), logOn(Site.SOUTH), logOn(Site.WEST)};
        keepBusy("early", 2000, all);

        keepBusy("late", 12_000, all);
        run(200);

        assertThat(all)
                .flatExtracting(client -> client.heard)
                .filteredOn(line -> line.startsWith("late"))
                .hasSize(3 * 3 * 240)
                .allMatch(line -> line.endsWith("RESTED"));
    }

    private void keepBusy(String stem, int forMs, PlainClient... clients) {
        for (int ms = 0; ms < forMs; ms += 50) {
            for (PlainClient client : clients) {
                client.buy(stem + client.zone + "-" + ms);
            }
            run(50);
        }
    }

    private void assertMoveKeepsOrder(PlainClient fromNorth, PlainClient to) {
        network.block(fromNorth.zone, NORTH);
        fromNorth.replace("first", "order");
        fromNorth.cancelAll("first of all");
        fromNorth.close();

        to.replace("second", "order");
        to.awaitAnswer("second");
        network.heal();

        assertOnlyTheSecondIsSequenced(to);
    }

    private void assertOnlyTheSecondIsSequenced(PlainClient client) {
        run(3000);
        assertThat(client.heard)
                .filteredOn(line -> line.matches("(first|second) .*|order MASS_CANCEL"))
                .containsExactly("second RESTED");
    }

    private static void buy(PlainClient client, String id) {
        client.buy(id);
        assertThat(client.awaitAnswer(id)).endsWith("RESTED");
    }
}
