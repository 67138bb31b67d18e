package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Retries;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

final class ManyGatewaysTest {
    private final FakeWorld world = new FakeWorld(7);
    private final SimulatedVenue venue = new SimulatedVenue(world, 1, 50, line -> {});

    @Test
    void aClientLeavesALostSiteWithoutTryingEachOfItsGateways() {
        SimulatedClient client = venue.newClient(Site.NORTH, Retries.ALL);
        venue.awaitAllServing();
        world.runFor(300 * MS);

        venue.losePower(Site.NORTH);
        long tag = client.submit(new RandomTrading(venue, new QueryAudit(venue), false).newOrder(1), false);

        assertThat(world.runUntil(() -> client.answerTo(tag) != null, SECOND)).isTrue();
    }
}
