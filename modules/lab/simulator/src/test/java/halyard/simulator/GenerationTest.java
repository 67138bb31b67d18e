package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With generations a session's order holds across a move, whenever the old connection's bytes and its close arrive. */
final class GenerationTest extends PlainScenario {
    @Test
    void leavingABusyFarConnectionWithoutAPause() {
        PlainClient old = trader(Site.WEST, 1);
        PlainClient next = logOn(Site.SOUTH).inGeneration(2);
        for (int i = 0; i < 40; i++) {
            old.buy("busy" + i);
            run(50);
        }

        old.replace("first", "order");
        old.close();
        next.replace("second", "order");

        assertOnlyTheSecondIsSequenced(next);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bytesThatTheNetworkHeldOnAConnectionThatNeverCloses(boolean withTakeover) {
        PlainClient old = trader(Site.WEST, 1);
        network.block(old.zone, WEST);
        old.cancelAll("first of all");
        old.replace("first", "order");
        run(300);

        PlainClient next = logOn(Site.SOUTH).inGeneration(2);
        next.replace("second", "order");
        next.awaitAnswer("second");
        if (withTakeover) {
            venue.replica(Site.NORTH, 0).kill();
            run(600);
        }
        network.heal();

        assertOnlyTheSecondIsSequenced(next);
        assertThat(old.heard).contains("generation 2");
        assertThat(old.isOpen()).isFalse();
    }

    @Test
    void aMassCancelIsAnActToo() {
        PlainClient old = trader(Site.WEST, 1);
        PlainClient next = logOn(Site.SOUTH).inGeneration(2);

        old.buy("first");
        next.cancelAll("all");
        run(2000);

        assertThat(next.heard).containsExactlyInAnyOrder("order MASS_CANCEL", "all swept 1");
    }

    @Test
    void theNextConnectionsFirstOrderWaitsForNothing() {
        trader(Site.SOUTH, 1).close();
        PlainClient next = logOnAtOnce(Site.WEST).inGeneration(2);

        next.replace("second", "order");
        run(80);

        assertThat(next.heard).endsWith("second RESTED");
    }

    @Test
    void aLeftConnectionsCancelStillCounts() {
        PlainClient old = trader(Site.WEST, 1);
        PlainClient next = logOn(Site.SOUTH).inGeneration(2);

        old.cancel("first", "order");
        next.replace("second", "order");

        assertThat(next.awaitAnswer("first")).isEqualTo("first CANCELLED");
    }

    @Test
    void itOutlastsARestartOfEveryReplica() {
        trader(Site.SOUTH, 500).close();
        for (Site site : Site.values()) {
            venue.replica(site, 0).kill();
        }
        run(100);
        for (Site site : Site.values()) {
            venue.replica(site, 0).startIfDown();
        }
        venue.awaitAllServing();
        run(500);

        PlainClient behind = logOn(Site.NORTH).inGeneration(7);
        behind.replace("first", "order");
        assertThat(behind.awaitAnswer("generation")).isEqualTo("generation 500");

        PlainClient above = logOn(Site.NORTH).inGeneration(501);
        above.replace("second", "order");
        assertOnlyTheSecondIsSequenced(above);
    }

    @Test
    void aLeftConnectionThatStillPingsDoesNotKeepTheOrdersOfADeadOne() {
        trader(Site.NORTH, 1).cancelOnDisconnect(500);
        PlainClient watcher = logOn(Site.WEST);
        PlainClient next = logOn(Site.SOUTH).inGeneration(2);
        next.cancelOnDisconnect(500);
        next.buy("new");
        next.awaitAnswer("new");

        next.close();
        run(800);

        assertThat(watcher.heard).contains("new DISCONNECT");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, Long.MAX_VALUE})
    void oneOutOfRangeEndsTheConnection(long generation) {
        PlainClient client = logOn(Site.NORTH).inGeneration(generation);
        client.buy("order");
        run(100);

        assertThat(client.heard).isEmpty();
        assertThat(client.isOpen()).isFalse();
    }

    private PlainClient trader(Site site, long generation) {
        PlainClient client = logOn(site).inGeneration(generation);
        client.buy("order");
        client.awaitAnswer("order");
        return client;
    }

    private void assertOnlyTheSecondIsSequenced(PlainClient client) {
        run(3000);
        assertThat(client.heard)
                .filteredOn(line -> line.matches("(first|second) .*|order MASS_CANCEL"))
                .containsExactly("second RESTED");
    }
}
