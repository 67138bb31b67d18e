package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.Gateway;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.runtime.Address;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Three replicas of one shard and a gateway on the fake runtime. An exception in any of them fails the test. */
final class FuzzedVenue {
    static final long MS = 1_000_000;
    static final long SECOND = 1000 * MS;
    static final String KEY = "key";
    static final GatewayNode GATEWAY = new GatewayNode("gateway", Site.NORTH, new Address("gateway", 1));
    static final Venue VENUE = new Venue(
            7,
            1,
            Arrays.stream(Site.values())
                    .map(site -> new EngineNode("engine-" + site, site, new Address(site.toString(), 1), List.of(0)))
                    .toList(),
            List.of(GATEWAY),
            List.of(new Instrument(1, "A"), new Instrument(2, "B")),
            List.of(new Firm(1, "firm", 1, 100, List.of(Firm.digestOf(KEY)))),
            Map.of(),
            Tuning.DEFAULT);

    /** A start costs many times what an input does, so a venue takes this many. */
    private static final int INPUTS_A_VENUE = 50;

    final FakeWorld world = new FakeWorld(1);
    final List<FakeDisk> disks = new ArrayList<>();
    final Trader trader;

    private final List<ShardReplica> replicas = new ArrayList<>();
    private final List<FakeLoop> loops = new ArrayList<>();
    private int inputs;

    FuzzedVenue(BiConsumer<Site, FakeDisk> prepare) {
        for (Site site : Site.values()) {
            FakeDisk disk = world.newDisk();
            prepare.accept(site, disk);
            disks.add(disk);
            loops.add(world.newLoop(site.toString(), site.ordinal()));
            replicas.add(startReplica(site, loops.get(site.ordinal())));
        }
        awaitAgreement();
        world.newLoop("gateway", 0).start(loop -> new Gateway(VENUE, GATEWAY, loop, GatewaySettings.TINY));
        trader = new Trader(world, GATEWAY);
        assertStillTrades();
    }

    /** The venue for the next input: the last one, or a new one with some history on disk. */
    static FuzzedVenue next(@Nullable FuzzedVenue last) {
        if (last != null && ++last.inputs < INPUTS_A_VENUE) {
            return last;
        }
        var venue = new FuzzedVenue((site, disk) -> {});
        venue.rest(60);
        return venue;
    }

    /** The order that {@link #rest} sends as its {@code number}th. */
    static Action resting(int number) {
        return Actions.order(3, "resting-" + number, Side.BUY, TimeInForce.GTC, 5, 1 + number % 7);
    }

    void rest(int count) {
        for (int number = 1; number <= count; number++) {
            trader.trade(resting(number));
        }
    }

    void command(Control control) {
        byte[] bytes = EncodedLists.encode(List.of(control), Control::write);
        Wire operator = connect(primary());
        operator.send(ReplicaPortFuzzTest.hello());
        operator.send(Frames.encode(frame -> new ChangeRulesEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .putSettings(bytes, 0, bytes.length)
                .limit()));
        world.runFor(30 * MS);
        operator.end();
    }

    Wire connect(Site replica) {
        return new Wire(world, replica, VENUE.replicaAddress(0, replica));
    }

    /** Starts a replica again on an empty disk and on a wrapper of its loop, which it returns. */
    <T extends Loop> T restartEmpty(Site site, Function<Loop, T> wrap) {
        loops.get(site.ordinal()).kill();
        disks.get(site.ordinal()).wipe();
        loops.set(site.ordinal(), world.newLoop(site.toString(), site.ordinal()));
        T wrapper = wrap.apply(loops.get(site.ordinal()));
        replicas.set(site.ordinal(), startReplica(site, wrapper));
        return wrapper;
    }

    boolean isBackup(Site site) {
        return replicas.get(site.ordinal()).phase() == Phase.BACKUP;
    }

    long position() {
        return replicas.get(0).position();
    }

    Site primary() {
        return Site.at(replicas.stream().map(ShardReplica::phase).toList().indexOf(Phase.PRIMARY));
    }

    int epoch() {
        return replicas.get(primary().ordinal()).epoch();
    }

    /** A new order is acked, and then all three replicas serve with the same state. */
    void assertStillTrades() {
        long before = position();
        Action probe = Actions.order(4, "probe-" + before, Side.BUY, TimeInForce.IOC, 1, 1);
        assertThat(trader.trade(probe)).isGreaterThan(before);
        awaitAgreement();
        assertThat(replicas)
                .extracting(ShardReplica::stateDigest)
                .containsOnly(replicas.get(0).stateDigest());
    }

    private ShardReplica startReplica(Site site, Loop loop) {
        var crew = new Crew(VENUE, site, loop);
        ShardReplica replica = crew.open(0, disks.get(site.ordinal()), ReplicaSettings.tiny());
        loops.get(site.ordinal()).start(unused -> crew.start(List.of(replica)));
        return replica;
    }

    private void awaitAgreement() {
        for (int waitedMs = 0; !agree(); waitedMs++) {
            if (waitedMs == 20_000) {
                throw new AssertionError("the replicas don't all serve at one position: " + world.logs());
            }
            world.runFor(MS);
        }
    }

    private boolean agree() {
        return replicas.stream().filter(each -> each.phase() == Phase.PRIMARY).count() == 1
                && replicas.stream()
                                .filter(each -> each.phase() == Phase.BACKUP)
                                .count()
                        == 2
                && replicas.stream()
                        .allMatch(each -> each.position() == replicas.get(0).position());
    }
}
