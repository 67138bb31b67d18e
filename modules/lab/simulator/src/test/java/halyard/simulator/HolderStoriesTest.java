package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.events.EventKind;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One session's connections log on one after another, and all go on sending, through held bytes, cuts, takeovers and steps of the
 * clocks. None may act on a shard behind a later one, and none may be stopped for an earlier one.
 */
final class HolderStoriesTest extends PlainScenario {
    private static final int STEPS = 40;
    private static final int MAX_CONNECTIONS = 8;

    private final List<PlainClient> connections = new ArrayList<>();
    private int orders;

    @Override
    int shardCount() {
        return 2;
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("stories", 25));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyTheLatestGoesOn(int seed) {
        var random = new SplittableRandom(seed);
        connect(Site.NORTH);
        for (int step = 0; step < STEPS; step++) {
            take(random);
            run(random.nextInt(120));
            assertThat(latest().closeCause).isNotEqualTo(CloseCode.SUPERSEDED);
        }
        venue.healEverything();
        run(5000);
        connect(Site.SOUTH);

        for (int shard = 0; shard < shardCount(); shard++) {
            assertThat(latest().awaitAnswer(buy(connections.size() - 1, shard))).endsWith("RESTED");
        }
        run(1000);
        for (int shard = 0; shard < shardCount(); shard++) {
            assertThat(sendersOn(shard)).isSorted();
        }
    }

    @Test
    void aBackupRelaysARankAcrossACutLink() {
        network.cut(NORTH, WEST);
        run(1000);
        PlainClient client = connect(Site.WEST);

        assertThat(client.awaitAnswer(buy(0, 1))).endsWith("RESTED");
        assertThat(client.awaitAnswer(buy(0, 0))).endsWith("UNREACHABLE");
    }

    private void take(SplittableRandom random) {
        Site site = Site.at(random.nextInt(Site.COUNT));
        int number = Math.max(0, connections.size() - 1 - random.nextInt(3));
        PlainClient client = connections.get(number);
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> {
                if (connections.size() < MAX_CONNECTIONS) {
                    connect(site);
                }
            }
            case 3, 4 -> network.isolate(client.zone);
            case 5 -> network.cut(site.ordinal(), site.nearest().ordinal());
            case 6, 7 -> network.heal();
            case 8 -> {
                SimulatedReplica replica = venue.replica(site, random.nextInt(shardCount()));
                replica.kill();
                run(random.nextInt(500));
                replica.startIfDown();
            }
            case 9 -> venue.replica(site, 0).loop().jumpWallClock(random.nextLong(-10_000_000, 10_000_000));
            case 10 -> client.cancelOnDisconnect(60_000);
            default -> buy(number, random.nextInt(shardCount()));
        }
    }

    /** Returns once its logon has had time for an answer. */
    private PlainClient connect(Site site) {
        int zone = Site.COUNT + connections.size();
        connections.add(new PlainClient(venue, site, zone, 1, OptionalLong.empty(), client -> client.reachable = true));
        run(1200);
        return latest();
    }

    private String buy(int number, int shard) {
        String id = number + "-" + ++orders;
        connections.get(number).instrument = shard + 1;
        connections.get(number).buy(id);
        return id;
    }

    private List<Integer> sendersOn(int shard) {
        var senders = new ArrayList<Integer>();
        HistoryReader.read(venue, shard, event -> {
            if (event.kind == EventKind.ACTION && event.action.kind == ActionKind.NEW) {
                String id = event.action.clientId.toString();
                senders.add(Integer.parseInt(id.substring(0, id.indexOf('-'))));
            }
        });
        return senders;
    }

    private PlainClient latest() {
        return connections.get(connections.size() - 1);
    }
}
