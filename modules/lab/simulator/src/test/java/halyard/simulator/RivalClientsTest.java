package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Action;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** Two programs use one session by mistake. */
final class RivalClientsTest extends PlainScenario {
    @Test
    void theOlderDoesNotStopTheNewerByComingHome() {
        venue.acceptLoss(); // So that a client which is stopped says so, and doesn't end the run.
        venue.gateway(Site.NORTH).loop().kill();
        venue.newClient(Site.NORTH, 1, Cursors.NONE);
        world.runFor(SECOND);
        venue.gateway(Site.NORTH).startIfDown();
        run(100);

        SimulatedClient newer = venue.newClient(Site.NORTH, 1, Cursors.NONE);
        world.runFor(20 * SECOND);

        assertThat(newer.refusals).isEmpty();
    }

    @Test
    void theOlderStopsOnceTheNewerHasActedAtAnotherGateway() {
        venue.acceptLoss();
        SimulatedClient older = trading(Site.NORTH, "a");
        SimulatedClient newer = trading(Site.SOUTH, "b");

        assertThat(older.core().isClosed()).isTrue();
        buy(newer, "d");

        assertThat(older.refusals).containsExactly("another client has taken the session over");
        assertThat(newer.refusals).isEmpty();
    }

    @Test
    void anEndedProgramWhoseClockWasAheadCostsOnlyALogon() {
        PlainClient ended = logOn(Site.SOUTH).inGeneration(1L << 62);
        ended.buy("a");
        ended.awaitAnswer("a");
        ended.close();
        PlainClient watcher = logOn(Site.WEST);

        trading(Site.NORTH, "b");

        assertThat(watcher.heard).endsWith("b RESTED");
    }

    @Test
    void twoThatShareTheSessionBothGoOnWhenTheyMeetAtAGateway() {
        venue.acceptLoss();
        int sharedSession = 2;
        SimulatedClient south = venue.newClient(Site.SOUTH, sharedSession, Cursors.NONE);
        run(500);
        SimulatedClient north = venue.newClient(Site.NORTH, sharedSession, Cursors.NONE);
        run(500);

        venue.gateway(Site.NORTH).loop().kill();
        run(3000);

        for (int ms = 0; ms < 20_000; ms += 10) {
            run(10);
            assertThat(south.core().isReady()).isTrue();
            assertThat(north.core().isReady()).isTrue();
        }
    }

    private SimulatedClient trading(Site site, String id) {
        SimulatedClient client = venue.newClient(site, 1, Cursors.NONE);
        run(500);
        buy(client, id);
        return client;
    }

    private void buy(SimulatedClient client, String id) {
        var order = new Action();
        order.account = 1;
        order.instrument = 1;
        order.clientId.setText(id);
        order.price = 100;
        order.quantity = 1;
        client.submit(order, false);
        run(500);
    }
}
