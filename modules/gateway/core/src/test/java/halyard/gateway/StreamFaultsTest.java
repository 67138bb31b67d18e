package halyard.gateway;

import static halyard.gateway.ReportsTest.numbers;
import static halyard.gateway.TestVenue.buy;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Readers start from random cursors while sweeps, pauses, stalls and broken links come at random. */
class StreamFaultsTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("halyard.seeds", 9));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyStreamIsWholeAndInOrder(long seed) {
        var venue = new TestVenue(Site.at((int) (seed % Site.COUNT)), GatewaySettings.TINY, seed);
        RandomGenerator random = venue.world.random();
        venue.world.network().setWindow(32 << 10);
        Map<Integer, RawClient> clients = new TreeMap<>();
        Map<Integer, Long> cursors = new TreeMap<>();
        for (int step = 0; step < 120; step++) {
            int session = random.nextInt(1, 7);
            ScriptedReplica replica = venue.shard.in(Site.at(random.nextInt(Site.COUNT)));
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> venue.restElsewhere(session, step + "-", random.nextInt(600));
                case 3 -> {
                    Action sweep = buy("sweep" + step, random.nextInt(1, 1500), 100);
                    sweep.timeInForce = TimeInForce.IOC;
                    sweep.session = SessionKey.of(1, session);
                    venue.shard.sequence(sweep);
                }
                case 4 -> replica.stalled = !replica.stalled;
                case 5 -> venue.world.network().resetLinksOf(replica.loop);
                default -> {
                    RawClient client = clients.get(session);
                    if (client == null) {
                        client = venue.logOn(session, new Cursor(0, 0, 0));
                        cursors.put(session, random.nextLong(venue.shard.position) + 1);
                        client.subscribe(
                                false,
                                session % 2 == 0 ? List.of() : List.of(1),
                                new Cursor(0, cursors.get(session), 0));
                        clients.put(session, client);
                    } else if (!client.loop.isPaused()) {
                        client.loop.pause();
                        venue.world.after(random.nextInt(500) * TestVenue.MS, client.loop::resume);
                    }
                }
            }
            venue.run(random.nextInt(30));
        }
        venue.shard.replicas.forEach(replica -> replica.stalled = false);
        venue.run(3000);

        assertThat(clients).isNotEmpty();
        clients.forEach((session, client) -> {
            assertThat(client.reportNumbers).isEqualTo(numbers(1, venue.shard.reportCount(SessionKey.of(1, session))));
            // After the epoch's start, position n holds sequence number n - 1.
            long first = Objects.requireNonNull(cursors.get(session));
            assertThat(client.sequences).isEqualTo(numbers(first, venue.shard.position - 1));
            assertThat(client.feed).doesNotHaveDuplicates();
        });
    }
}
