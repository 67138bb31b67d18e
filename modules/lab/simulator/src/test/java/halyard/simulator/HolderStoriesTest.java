package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.events.EventKind;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private final List<FixReader> readers = new ArrayList<>();
    /** What each reader had had by the time that its successor's Logon was answered. */
    private final Set<String> delivered = new HashSet<>();

    private @Nullable FixReader holder;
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

    /** Each reader confirms all that it gets, for as long as it is let. Some never speak, as if they had broken off. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noFixConnectionConfirmsWhatIsOwedToALaterOne(int seed) {
        var random = new SplittableRandom(seed);
        Stream.of(Site.values()).forEach(site -> venue.gateway(site).serveText());
        run(500);
        Stream.of(Site.values()).forEach(site -> connections.add(share(site)));
        read(Site.NORTH, true);
        for (int step = 0; step < STEPS; step++) {
            Site site = Site.at(random.nextInt(Site.COUNT));
            switch (random.nextInt(10)) {
                case 0, 1 -> read(site, random.nextBoolean());
                case 2, 3, 4 -> disturb(random, site, 5 + random.nextInt(5));
                default -> buy(site.ordinal(), random.nextInt(shardCount()));
            }
            confirmFor(random.nextInt(700));
        }
        venue.healEverything();
        confirmFor(5000);
        FixReader last = read(Site.SOUTH, true);
        confirmFor(5000);

        assertThat(last.heard()).contains("|35=A|").doesNotContain("|35=5|");
        delivered.addAll(last.clientIds());
        for (int shard = 0; shard < shardCount(); shard++) {
            assertThat(delivered).containsAll(idsOn(shard));
        }
    }

    @Test
    void aProgramOutranksAHolderWhoseRankShard0HasLost() {
        SimulatedReplica west = venue.replica(Site.WEST, 0);
        FakeDisk backup = west.disk.copy();
        for (int lost = 0; lost < 3; lost++) {
            assertThat(connect(Site.NORTH).awaitAnswer(buy(lost, 1))).endsWith("RESTED");
        }
        venue.acceptLoss();
        venue.gateways.forEach(gateway -> gateway.loop().kill());
        venue.replicas.forEach(SimulatedReplica::kill);
        west.tamper(disk -> disk.restore(backup));
        Stream.of(Site.NORTH, Site.SOUTH).forEach(site -> venue.replica(site, 0).tamper(FakeDisk::wipe));
        List<SimulatedReplica> resumed = List.of(venue.replica(Site.NORTH, 0), west);
        resumed.forEach(SimulatedReplica::startIfDown);
        run(2000);
        resumed.forEach(
                each -> assertThat(Operator.resume(venue, each, Site.SOUTH)).isEmpty());
        venue.gateways.forEach(SimulatedGateway::startIfDown);
        run(4000);
        assertThat(connect(Site.NORTH).awaitAnswer(buy(3, 0))).endsWith("RESTED");

        venue.healEverything();
        run(4000);

        assertThat(latest().awaitAnswer(buy(3, 1))).endsWith("RESTED");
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
        int draw = random.nextInt(16);
        switch (draw) {
            case 0, 1, 2 -> {
                if (connections.size() < MAX_CONNECTIONS) {
                    connect(site);
                }
            }
            case 3, 4 -> network.isolate(client.zone);
            case 5, 6, 7, 8, 9 -> disturb(random, site, draw);
            case 10 -> client.cancelOnDisconnect(60_000);
            default -> buy(number, random.nextInt(shardCount()));
        }
    }

    private void disturb(SplittableRandom random, Site site, int draw) {
        switch (draw) {
            case 5 -> network.cut(site.ordinal(), site.nearest().ordinal());
            case 6, 7 -> network.heal();
            case 8 -> {
                SimulatedReplica replica = venue.replica(site, random.nextInt(shardCount()));
                replica.kill();
                run(random.nextInt(500));
                replica.startIfDown();
            }
            default -> venue.replica(site, 0).loop().jumpWallClock(random.nextLong(-10_000_000, 10_000_000));
        }
    }

    /** Returns once its Logon has been answered, or never will be. */
    private FixReader read(Site site, boolean speaks) {
        var reader = new FixReader(venue, site, site.ordinal(), "");
        for (int waitedMs = 0; waitedMs < 5000 && !reader.isAnswered() && !reader.isLoggedOut(); waitedMs += 10) {
            confirmFor(10);
        }
        if (reader.isAnswered()) {
            delivered.addAll(holder == null ? List.of() : holder.clientIds());
            holder = speaks ? reader : null;
        }
        if (speaks) {
            readers.add(reader);
        }
        return reader;
    }

    private void confirmFor(int ms) {
        for (int left = ms; left > 0; left -= 10) {
            readers.forEach(FixReader::answerTestRequests);
            run(10);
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
        return idsOn(shard).stream()
                .map(id -> Integer.valueOf(id.substring(0, id.indexOf('-'))))
                .toList();
    }

    private List<String> idsOn(int shard) {
        var ids = new ArrayList<String>();
        HistoryReader.read(venue, shard, event -> {
            if (event.kind == EventKind.ACTION && event.action.kind == ActionKind.NEW) {
                ids.add(event.action.clientId.toString());
            }
        });
        return ids;
    }

    private PlainClient latest() {
        return connections.get(connections.size() - 1);
    }
}
