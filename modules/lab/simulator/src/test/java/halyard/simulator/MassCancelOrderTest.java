package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mass cancel keeps its place among its session's actions, however often the gateway must send it. */
final class MassCancelOrderTest extends PlainScenario {
    @Test
    void requotesThatArePipelinedBetweenMassCancelsWaitForNothing() {
        PlainClient client = logOnWithOrder(Site.WEST);

        for (int i = 0; i < 3; i++) {
            client.cancelAll("all" + i);
            client.buy("quote" + i);
        }
        run(200);

        assertThat(client.heard)
                .contains("all0 swept 1", "all1 swept 1", "all2 swept 1", "quote2 RESTED")
                .doesNotContain("quote2 MASS_CANCEL");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 100})
    void oneThatIsSentAgainToTheNextPrimarySparesLaterOrders(int afterMs) {
        PlainClient client = logOnWithOrder(Site.SOUTH);
        venue.replica(Site.NORTH, 0).loop().pause();
        run(afterMs);

        client.cancelAll("all");
        buyForAWhile(client);

        assertSweptOnlyTheFirstOrder(client);
    }

    @Test
    void oneThatADeposedPrimarySequencedIsNoRepeat() {
        PlainClient client = logOnWithOrder(Site.NORTH);
        for (int i = 0; i < 40; i++) {
            client.cancelAll("all" + i);
            world.runFor(100_000);
        }

        venue.replica(Site.NORTH, 0).loop().pause();
        run(1500);

        assertThat(client.heard).filteredOn(line -> line.contains("swept")).isNotEmpty();
        assertThat(client.heard).noneMatch(line -> line.endsWith("before"));
    }

    @Test
    void oneThatWasAnsweredBeforeIsARepeatThroughATakeover() {
        PlainClient client = logOnWithOrder(Site.SOUTH);
        client.cancelAll("all");
        run(200);

        venue.replica(Site.NORTH, 0).loop().pause();
        client.cancelAll("all");
        run(1500);

        assertThat(client.heard)
                .filteredOn(line -> line.contains("swept"))
                .containsExactly("all swept 1", "all swept 1 before");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneThatWasJustAnsweredElsewhereIsARepeatAtAGatewayThatHadYetToHearOfIt(int session) {
        PlainClient far = logOn(Site.WEST, session);
        PlainClient near = logOnWithOrder(Site.NORTH);
        run(200);
        near.cancelAll("all");
        assertThat(near.awaitAnswer("all")).isEqualTo("all swept 1");
        near.close();

        far.cancelAll("all");
        run(10);
        venue.replica(Site.NORTH, 0).loop().pause();

        assertThat(far.awaitAnswer("all")).isEqualTo("all swept 1 before");
    }

    private void buyForAWhile(PlainClient client) {
        for (int i = 0; i < 600; i++) {
            client.buy("later" + i);
            run(1);
        }
        run(1500);
    }

    private static void assertSweptOnlyTheFirstOrder(PlainClient client) {
        assertThat(client.heard).contains("all swept 1", "later599 RESTED");
        assertThat(client.heard)
                .filteredOn(line -> line.endsWith("MASS_CANCEL"))
                .containsExactly("order MASS_CANCEL");
    }
}
