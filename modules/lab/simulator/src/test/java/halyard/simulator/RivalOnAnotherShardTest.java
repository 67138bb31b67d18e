package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Action;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** A program that has traded meets a higher generation on a shard that it has never used. */
final class RivalOnAnotherShardTest extends PlainScenario {
    @Override
    int shardCount() {
        return 2;
    }

    @Test
    void itStopsForALaterProgram() {
        venue.acceptLoss(); // So that a client which is stopped says so, and doesn't end the run.
        SimulatedClient older = start(Site.NORTH);
        assertThat(buys(older, 1, "a")).isTrue();
        SimulatedClient newer = start(Site.SOUTH);
        assertThat(buys(newer, 2, "b")).isTrue();

        assertThat(older.core().isClosed()).isTrue();

        assertThat(older.refusals).containsExactly("another client has taken the session over");
        assertThat(buys(newer, 2, "d")).isTrue();
    }

    @Test
    void itPassesAnEndedOneWhoseClockWasAhead() {
        PlainClient ended = logOn(Site.SOUTH).inGeneration(1L << 62);
        ended.buy("a");
        ended.awaitAnswer("a");
        ended.close();
        SimulatedClient next = start(Site.NORTH);

        assertThat(buys(next, 2, "b")).isTrue();
        assertThat(buys(next, 1, "c")).isTrue();
    }

    private SimulatedClient start(Site site) {
        SimulatedClient client = venue.newClient(site, 1, Cursors.NONE);
        run(500);
        return client;
    }

    private boolean buys(SimulatedClient client, int instrument, String id) {
        var order = new Action();
        order.account = 1;
        order.instrument = instrument;
        order.clientId.setText(id);
        order.price = 100;
        order.quantity = 1;
        long tag = client.submit(order, false);
        run(500);
        return client.answerTo(tag) != null;
    }
}
