package halyard.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Role;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.venue.EngineNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class FirstShardWatchTest {
    private static final long MS = 1_000_000;
    /** Longer than a replica keeps a link that sends no ping. */
    private static final long LONG_NS = 12_000 * MS;

    private static final Venue VENUE = new Venue(
            7,
            1,
            Arrays.stream(Site.values())
                    .map(site -> new EngineNode(site + "-engine", site, new Address(site.toString(), 1), List.of(0)))
                    .toList(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Tuning.DEFAULT);

    private final FakeWorld world = new FakeWorld(1);
    private final Map<Site, FakeLoop> engines = new EnumMap<>(Site.class);
    private final Map<Site, ShardReplica> replicas = new EnumMap<>(Site.class);
    private boolean mayWarmUp;
    private boolean isCalled;

    @Test
    void whenAllNodesStartAGatewayIsCalledBeforeAnyElectionEvenIfAnotherWasQuicker() {
        startGateway();
        world.runFor(1000 * MS);
        assertThat(isCalled).isFalse();

        List.of(Site.NORTH, Site.SOUTH).forEach(site -> startEngine(site, true));
        serve(Role.GATEWAY);

        assertThat(world.runUntil(() -> isCalled, 200 * MS)).isTrue();
        assertThat(mayWarmUp).isFalse();

        startEngine(Site.WEST, true);
        assertThat(world.runUntil(() -> mayWarmUp, 1000 * MS)).isTrue();
    }

    @Test
    void aGatewayWaitsWhileAWarmOneServesAndIsCalledOnceThatIsLost() {
        startWarmVenue();
        FakeLoop other = serve(Role.GATEWAY);
        startGateway();
        world.runFor(LONG_NS);
        assertThat(isCalled).isFalse();

        other.kill();

        assertThat(world.runUntil(() -> isCalled, 500 * MS)).isTrue();
    }

    @Test
    void aNodeThatIsAloneWarmsUpAfterThreeSeconds() {
        startGateway();
        world.runFor(2900 * MS);
        assertThat(mayWarmUp).isFalse();

        assertThat(world.runUntil(() -> mayWarmUp, 200 * MS)).isTrue();
        assertThat(isCalled).isFalse();
    }

    @Test
    void aFeedNodeServesNoOrders() {
        startWarmVenue();
        serve(Role.FEED);
        startGateway();

        assertThat(world.runUntil(() -> isCalled, 200 * MS)).isTrue();
    }

    @Test
    void aReturningSitesColdEngineCallsOnlyOnceItLeads() {
        startWarmVenue();
        serve(Role.GATEWAY);
        requireNonNull(replicas.get(Site.SOUTH)).setWarming(true);
        startGateway();
        world.runFor(LONG_NS);
        assertThat(isCalled).isFalse();

        requireNonNull(engines.get(Site.NORTH)).kill();

        assertThat(world.runUntil(() -> isCalled, 2000 * MS)).isTrue();
    }

    private void startWarmVenue() {
        Arrays.stream(Site.values()).forEach(site -> startEngine(site, false));
        world.runFor(LONG_NS);
    }

    private void startEngine(Site site, boolean isWarming) {
        FakeLoop engine = world.newLoop(site.toString(), site.ordinal());
        engines.put(site, engine);
        engine.start(loop -> {
            var replica = new ShardReplica(VENUE, site, 0, loop, world.newDisk(), ReplicaSettings.tiny());
            replica.setWarming(isWarming);
            replicas.put(site, replica);
            return replica;
        });
    }

    private void startGateway() {
        world.newLoop("starting", Site.SOUTH.ordinal())
                .start(loop ->
                        new FirstShardWatch(loop, VENUE, Site.SOUTH, () -> mayWarmUp = true, () -> isCalled = true));
    }

    /** A node that keeps a link to each running replica. */
    private FakeLoop serve(Role role) {
        FakeLoop node = world.newLoop("serving", Site.NORTH.ordinal());
        node.setRole(role);
        node.start(loop -> {
            List<Link> links = engines.keySet().stream()
                    .map(site -> loop.connect(VENUE.replicaAddress(0, site), 1 << 16, new Greeter()))
                    .toList();
            return nowNs -> {
                links.stream().filter(Link::isOpen).forEach(FirstShardWatchTest::ping);
                return nowNs + 40 * MS;
            };
        });
        world.runFor(50 * MS);
        return node;
    }

    private static void ping(Link link) {
        link.commit(new PingEncoder()
                .wrapAndApplyHeader(link.claim(64), 0, new MessageHeaderEncoder())
                .sentNs(0)
                .aheadNs(PingEncoder.aheadNsNullValue())
                .limit());
    }

    private static final class Greeter implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            link.commit(new HelloEncoder()
                    .wrapAndApplyHeader(link.claim(64), 0, new MessageHeaderEncoder())
                    .venueId(VENUE.id())
                    .shardCount(1)
                    .shard(0)
                    .limit());
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {}

        @Override
        public void onClosed(Link link) {}
    }
}
