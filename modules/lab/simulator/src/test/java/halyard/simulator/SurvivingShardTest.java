package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Retries;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.orders.Site;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A site's processes are killed, while a client in each site sends an order every 4 ms to a shard that is led elsewhere. */
final class SurvivingShardTest {
    private static final int KILL_MS = 200;

    private final FakeWorld world = new FakeWorld(7);
    private final SimulatedVenue venue = new SimulatedVenue(world, 2, line -> {});

    @ParameterizedTest
    @EnumSource
    void theOtherSitesClientsGetNoReject(Site lost) {
        tradeThroughLossOf(lost, ms -> 1);

        assertThat(venue.clients).filteredOn(client -> client.site != lost).allMatch(client -> client.rejects() == 0);
    }

    @Test
    void anAccountWithNothingInDoubtIsRejectedOnlyWhileItsClientMoves() {
        tradeThroughLossOf(Site.NORTH, ms -> ms <= KILL_MS ? 1 : 2);

        assertThat(venue.clients.get(Site.NORTH.ordinal()).rejects()).isLessThanOrEqualTo(2);
    }

    @Test
    @KnownBug("known-30-site-loss-rejects-elsewhere")
    void theLostSitesOwnClientGetsNoReject() {
        tradeThroughLossOf(Site.NORTH, ms -> 1);

        assertThat(venue.clients.get(Site.NORTH.ordinal()).rejects()).isZero();
    }

    private void tradeThroughLossOf(Site lost, IntUnaryOperator accountAtMs) {
        venue.awaitAllServing();
        world.runFor(500 * MS);
        for (Site site : Site.values()) {
            venue.newClient(site, Retries.IN_DOUBT);
        }
        world.runFor(500 * MS);
        int instrument = venue.venue.homeOf(Sharding.shardOf(1, 2)) == lost ? 2 : 1;
        for (int ms = 0; ms < 1000; ms += 4) {
            if (ms == KILL_MS) {
                venue.replicasIn(lost).forEach(SimulatedReplica::kill);
                venue.gateway(lost).loop().kill();
            }
            for (SimulatedClient client : venue.clients) {
                client.submit(order(client.site + "-" + ms, accountAtMs.applyAsInt(ms), instrument), false);
            }
            world.runFor(4 * MS);
        }
        world.runFor(500 * MS);
        assertThat(venue.clients).allMatch(client -> client.outstanding() == 0);
    }

    private Action order(String id, int account, int instrument) {
        var order = new Action();
        order.account = account;
        order.instrument = instrument;
        order.clientId.setText(id);
        order.side = world.random().nextBoolean() ? Side.BUY : Side.SELL;
        order.price = 100;
        order.quantity = 1;
        return order;
    }
}
