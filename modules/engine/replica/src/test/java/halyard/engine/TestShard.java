package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.EngineNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The three replicas of a shard on the fake runtime, and one link to the primary in a gateway's place. */
public final class TestShard {
    public static final long MS = 1_000_000;
    static final Venue VENUE = new Venue(
            7,
            1,
            Arrays.stream(Site.values())
                    .map(site -> new EngineNode("engine-" + site, site, new Address(site.toString(), 1), List.of(0)))
                    .toList(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Tuning.DEFAULT);

    final FakeWorld world;
    public final List<ShardReplica> replicas = new ArrayList<>();

    public final List<FakeLoop> loops = new ArrayList<>();
    /** Whether a restart is only of the process. */
    boolean keepsClocks;

    /** Hears the internal errors that a replica outlives. */
    Consumer<RuntimeException> onFailure = failure -> {
        throw failure;
    };

    /** Added to the replicas' clocks, for a stall in the middle of a turn. */
    long stalledNs;

    /** Runs whenever a replica reads the clock, or asks for random numbers. */
    Runnable onLoopCall = () -> {};

    private final Venue venue;

    public TestShard(FakeWorld world, List<? extends Disk> disks, ReplicaSettings settings) {
        this(world, disks, List.of(settings, settings, settings));
    }

    TestShard(FakeWorld world, List<? extends Disk> disks, List<ReplicaSettings> settings) {
        this(world, disks, settings, VENUE);
    }

    /** The venue must have the ID and engines of {@link #VENUE}. */
    TestShard(FakeWorld world, List<? extends Disk> disks, List<ReplicaSettings> settings, Venue venue) {
        this(world, disks, settings, venue, 0);
    }

    /** Unless the level is 0, its first epoch matches as an earlier release's did. */
    TestShard(FakeWorld world, List<? extends Disk> disks, List<ReplicaSettings> settings, Venue venue, int level) {
        this.venue = venue;
        this.world = world;
        for (Site site : Site.values()) {
            start(site, disks.get(site.ordinal()), settings.get(site.ordinal()), newLoop(site));
        }
        replicas.forEach(replica -> replica.writeAtLevel(level));
        awaitAllServing();
    }

    void restart(Site site, Disk disk, ReplicaSettings settings) {
        FakeLoop former = loops.remove(site.ordinal());
        former.kill();
        FakeLoop loop = newLoop(site);
        if (keepsClocks) {
            loop.takeClocksOf(former);
        }
        replicas.remove(site.ordinal());
        start(site, disk, settings, loop);
    }

    void awaitAllServing() {
        await(() -> count(Phase.PRIMARY) == 1 && count(Phase.BACKUP) == 2);
    }

    private FakeLoop newLoop(Site site) {
        return world.newLoop(site.toString(), site.ordinal());
    }

    private void start(Site site, Disk disk, ReplicaSettings settings, FakeLoop loop) {
        loops.add(site.ordinal(), loop);
        loop.start(self -> {
            replicas.add(site.ordinal(), new ShardReplica(venue, site, 0, new Watched(self), disk, settings));
            return replicas.get(site.ordinal());
        });
    }

    public static List<FakeDisk> emptyDisks(FakeWorld world) {
        return List.of(world.newDisk(), world.newDisk(), world.newDisk());
    }

    public static Action order(int account, String id, Side side, long quantity, long price) {
        var action = new Action();
        action.session = account;
        action.account = account;
        action.instrument = 1;
        action.clientId.setText(id);
        action.side = side;
        action.quantity = quantity;
        action.price = price;
        return action;
    }

    /** Whether the caller was called from a method of a class whose name has that part. */
    static boolean isInside(String classPart, String method) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().contains(classPart)
                        && frame.getMethodName().equals(method)));
    }

    public Site primary() {
        return Site.at(replicas.stream().map(ShardReplica::phase).toList().indexOf(Phase.PRIMARY));
    }

    public ShardLink connect(Site site) {
        return new ShardLink(this, site);
    }

    /** Sequences new actions, a few at a time, and waits until every replica has matched them. */
    public void trade(List<Action> actions) {
        ShardLink link = connect(primary());
        ShardReplica primary = replicas.get(primary().ordinal());
        long first = primary.position();
        for (int from = 0; from < actions.size(); from += 20) {
            List<Action> some = actions.subList(from, Math.min(actions.size(), from + 20));
            some.forEach(link::submit);
            long reached = first + from + some.size();
            await(() -> primary.position() == reached);
        }
        await(() -> replicas.stream().allMatch(each -> each.position() == primary.position()));
    }

    void assertSameState() {
        assertThat(replicas)
                .extracting(ShardReplica::stateDigest)
                .containsOnly(replicas.get(0).stateDigest());
    }

    void kill() {
        loops.forEach(FakeLoop::kill);
    }

    public void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 30_000 * MS))
                .as(() -> world.logs().toString())
                .isTrue();
    }

    private final class Watched implements ForwardingLoop {
        private final Loop loop;

        Watched(Loop loop) {
            this.loop = loop;
        }

        @Override
        public Loop loop() {
            return loop;
        }

        @Override
        public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
            return loop.connect(address, maxFrameLength, handler);
        }

        @Override
        public Loop spawn(String name, Function<Loop, Duty> factory) {
            return loop.spawn(name, second -> factory.apply(new Watched(second)));
        }

        @Override
        public long nanoTime() {
            long nowNs = loop.nanoTime() + stalledNs;
            onLoopCall.run();
            return nowNs;
        }

        @Override
        public RandomGenerator random() {
            onLoopCall.run();
            return loop.random();
        }

        @Override
        public long wallMicros() {
            return loop.wallMicros() + stalledNs / 1000;
        }

        @Override
        public void survive(String remedy, RuntimeException failure) {
            onFailure.accept(failure);
        }
    }

    private long count(Phase phase) {
        return replicas.stream().filter(each -> each.phase() == phase).count();
    }
}
