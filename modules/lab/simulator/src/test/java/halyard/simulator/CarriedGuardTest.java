package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway dies when only shard 0 has a holder's request for cancel-on-disconnect. */
final class CarriedGuardTest extends PlainScenario {
    private static final int ON_SHARD_1 = firstInstrumentOn(1, 2);

    @Override
    int shardCount() {
        return 2;
    }

    @Test
    void theOtherShardCancelsToo() {
        PlainClient watcher = share(Site.SOUTH);
        orderOnShard1(logOn(Site.NORTH), "old").close();

        askWhileShard1IsDownAndDie();
        run(9000);

        assertThat(watcher.heard).containsExactly("old RESTED", "old DISCONNECT");
        List<Long> positions = positions();
        run(9000);
        assertThat(positions()).as("once it is paid").isEqualTo(positions);
    }

    @Test
    void anOldOrderOfASharerSparesNothing() {
        PlainClient sharer = orderOnShard1(share(Site.SOUTH), "gone");
        sharer.cancel("cancel", "gone");
        sharer.awaitAnswer("cancel");
        orderOnShard1(logOn(Site.NORTH), "old").close();

        askWhileShard1IsDownAndDie();
        run(9000);

        assertThat(sharer.heard).contains("old DISCONNECT");
    }

    @Test
    void aGuardThatRanOutEarlierSparesNothing() {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient earlier = logOn(Site.NORTH);
        earlier.cancelOnDisconnect(500);
        run(200);
        earlier.close();
        run(2000);
        buyOverHttp("http", ON_SHARD_1);
        run(500);

        askWhileShard1IsDownAndDie();
        run(9000);

        assertThat(watcher.heard).containsExactly("http RESTED", "http DISCONNECT");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNothingThatALaterConnectionHasSent(boolean shares) {
        PlainClient later = shares ? share(Site.NORTH) : null;
        PlainClient watcher = share(Site.SOUTH);
        askWhileShard1IsDownAndDie();
        venue.await(
                "shard 1", 5 * SimulatedVenue.SECOND, () -> venue.primaryOf(1).isPresent());
        run(200);

        orderOnShard1(later != null ? later : logOn(Site.NORTH), "new");
        run(9000);

        assertThat(watcher.heard).containsExactly("new RESTED");
    }

    /** Its gateway never hears that the first has been carried. */
    @ParameterizedTest
    @CsvSource({"600000, 500, 100", "600000, 500, 3000", "500, 600000, 100"})
    void ofAHoldersTwoRequestsTheLaterCounts(int firstMs, int secondMs, int apartMs) {
        PlainClient watcher = share(Site.SOUTH);
        orderOnShard1(logOn(Site.NORTH), "old").close();
        PlainClient asker = logOn(Site.WEST);
        cutWestFromShard(1);
        asker.cancelOnDisconnect(firstMs);
        run(apartMs);

        asker.cancelOnDisconnect(secondMs);
        run(200);
        venue.gateway(Site.WEST).loop().kill();
        run(9000);

        assertThat(watcher.heard.contains("old DISCONNECT")).isEqualTo(secondMs == 500);
    }

    @Test
    void nothingIsCarriedWhileItsGatewayReachesBoth() {
        logOn(Site.WEST).cancelOnDisconnect(500);
        run(500);
        List<Long> positions = positions();

        run(9000);

        assertThat(positions()).isEqualTo(positions);
    }

    private void askWhileShard1IsDownAndDie() {
        PlainClient asker = logOn(Site.WEST);
        List<SimulatedReplica> shard1 =
                venue.replicas.stream().filter(replica -> replica.shard == 1).toList();
        shard1.forEach(SimulatedReplica::kill);
        run(100);
        asker.cancelOnDisconnect(500);
        run(200);
        venue.gateway(Site.WEST).loop().kill();
        shard1.forEach(SimulatedReplica::startIfDown);
    }

    private static PlainClient orderOnShard1(PlainClient client, String id) {
        client.instrument = ON_SHARD_1;
        client.buy(id);
        client.awaitAnswer(id);
        return client;
    }

    private List<Long> positions() {
        return IntStream.range(0, 2)
                .mapToObj(shard -> venue.replica(Site.NORTH, shard).replica().position())
                .toList();
    }
}
