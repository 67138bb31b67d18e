package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeNetwork;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.Service;
import halyard.venue.Tuning;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** One shard, led by North, for stories about one session whose connections are {@link PlainClient}s. */
abstract class PlainScenario {
    static final int NORTH = Site.NORTH.ordinal();
    static final int WEST = Site.WEST.ordinal();

    final FakeWorld world = new FakeWorld(7);
    final FakeNetwork network = world.network();
    final SimulatedVenue venue = new SimulatedVenue(world, shardCount(), 1, 1, settings(), line -> {});

    private final Set<Site> served = EnumSet.noneOf(Site.class);
    private int nextZone = Site.COUNT;

    int shardCount() {
        return 1;
    }

    ReplicaSettings settings() {
        return ReplicaSettings.tiny();
    }

    static ReplicaSettings withARealCredit() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                tiny.journal(),
                tiny.history(),
                tiny.maxInFlightBytes(),
                ReplicaSettings.of(Tuning.DEFAULT).maxWaiting(),
                tiny.latestIds(),
                tiny.checkpointBytes(),
                tiny.maxKeptBytes(),
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    static int firstInstrumentOn(int shard, int shards) {
        return IntStream.rangeClosed(1, SimulatedVenue.INSTRUMENTS)
                .filter(instrument -> Sharding.shardOf(instrument, shards) == shard)
                .findFirst()
                .orElseThrow();
    }

    /** If not, each test calls {@link #openAt}. */
    boolean opensByItself() {
        return true;
    }

    @BeforeEach
    final void openUnlessLeftToTheTest() {
        if (opensByItself()) {
            open();
        }
    }

    final void openAt(int featureLevel) {
        venue.replicas.forEach(each -> each.replica().writeAtLevel(featureLevel));
        open();
    }

    final void open() {
        venue.awaitAllServing();
        run(500);
    }

    final PlainClient logOn(Site gateway) {
        return logOn(gateway, 1);
    }

    final PlainClient logOn(Site gateway, int session) {
        return new PlainClient(venue, gateway, nextZone++, session, OptionalLong.empty());
    }

    final PlainClient share(Site gateway) {
        return new PlainClient(venue, gateway, nextZone++, 1, OptionalLong.empty(), true, client -> {});
    }

    /** With a cursor where its site stands, so that it is answered before any news from another site can come. */
    final PlainClient logOnAtOnce(Site gateway) {
        return new PlainClient(
                venue,
                gateway,
                nextZone++,
                1,
                OptionalLong.of(venue.replica(gateway, 0).replica().position()));
    }

    /** A connection whose order "order" rests. */
    final PlainClient logOnWithOrder(Site gateway) {
        PlainClient client = logOn(gateway);
        client.buy("order");
        client.awaitAnswer("order");
        return client;
    }

    /** At South, in session 1. */
    final void buyOverHttp(String id) {
        buyOverHttp(id, 1);
    }

    final void buyOverHttp(String id, int instrument) {
        serveFix(Site.SOUTH);
        var caller = new TextCaller(venue, Site.SOUTH, Service.HTTP);
        run(5);
        caller.post(
                "",
                "'account': 1, 'instrument': 'I%d', 'session': 1, 'side': 'buy', 'price': 5, 'quantity': 1, 'client_id': '%s'"
                        .formatted(instrument, id));
    }

    final void serveFix(Site site) {
        if (served.add(site)) {
            venue.gateway(site).serveText();
            run(500);
        }
    }

    /** Its gateway, until that {@linkplain SimulatedGateway#joinEngines joins} them again. */
    final void cutWestFromShard(int shard) {
        SimulatedGateway west = venue.gateway(Site.WEST);
        List<Address> lost = west.file().engines().stream()
                .map(engine -> engine.addressOf(shard))
                .toList();
        west.loop().setRedirect(address -> lost.contains(address) ? new Address("nowhere", 1) : address);
    }

    final void run(long ms) {
        world.runFor(ms * MS);
    }
}
