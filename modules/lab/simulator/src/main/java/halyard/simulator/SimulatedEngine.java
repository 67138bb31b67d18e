package halyard.simulator;

import halyard.engine.Commons;
import halyard.engine.Crew;
import halyard.engine.EngineProcess;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.EngineNode;
import halyard.venue.Venue;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One engine's machine: a disk that lasts, and a process that comes and goes. Its shards are one {@link Crew}. */
final class SimulatedEngine {
    /** A turn takes no time here. Counted as this long, a few orders are heat enough to move matchers between threads. */
    private static final long MATCHER_TURN_NS = 1_000_000;

    final EngineNode node;
    final FakeDisk disk;
    final List<SimulatedReplica> replicas;

    private final SimulatedVenue venue;
    private Venue file;
    private @Nullable FakeLoop loop;
    private boolean mayFail;

    SimulatedEngine(SimulatedVenue venue, EngineNode node, List<Ledger> ledgersByShard) {
        this.venue = venue;
        this.node = node;
        file = venue.venue;
        disk = venue.world.newDisk();
        replicas = node.shards().stream()
                .map(shard -> new SimulatedReplica(venue, this, shard, ledgersByShard.get(shard)))
                .toList();
    }

    FakeLoop loop() {
        return Objects.requireNonNull(loop);
    }

    /** Each shard then has a folder beside the commit log. A lone one has the top folder. */
    boolean isShared() {
        return node.shards().size() > 1;
    }

    Venue file() {
        return file;
    }

    /** A running process follows it, unless it is an older one. */
    void giveFile(Venue other) {
        boolean isFollowed = loop != null && loop.isAlive() && !Seats.isOlder(other, file);
        file = other;
        if (isFollowed) {
            Seats.redirect(loop(), other);
            replicas.stream()
                    .filter(SimulatedReplica::isUp)
                    .forEach(each -> each.replica().follow(other));
            loop().wake();
        }
    }

    /** A later machine's differs from the first's. */
    String logName() {
        String host = node.address().host();
        return host.equals(node.site().toString()) ? node.name() : node.name() + "/" + host;
    }

    void expectDiskFailure() {
        mayFail = true;
    }

    /** Begins to end its process as SIGTERM does. {@code then} runs as soon as that has ended, however it did. */
    void stop(Runnable then) {
        FakeLoop stopping = loop();
        List<ShardReplica> running = replicas.stream()
                .filter(replica -> replica.isUp() && !stopping.isPaused())
                .map(SimulatedReplica::replica)
                .toList();
        List<ShardReplica> leading =
                running.stream().filter(each -> each.phase() == Phase.PRIMARY).toList();
        leading.forEach(ShardReplica::handOver);
        stopping.wake();
        awaitStep(stopping, () -> leading.stream().allMatch(each -> each.phase() == Phase.BACKUP), () -> {
            if (stopping.isAlive()) {
                replicas.get(0).kill();
            }
            then.run();
        });
    }

    private void awaitStep(FakeLoop stopping, BooleanSupplier isDone, Runnable then) {
        awaitStep(stopping, isDone, venue.world.nowNs() + SimulatedVenue.SECOND, then);
    }

    private void awaitStep(FakeLoop stopping, BooleanSupplier isDone, long giveUpNs, Runnable then) {
        venue.world.after(5 * SimulatedVenue.MS, () -> {
            if (!stopping.isAlive() || isDone.getAsBoolean() || venue.world.nowNs() >= giveUpNs) {
                then.run();
            } else {
                awaitStep(stopping, isDone, giveUpNs, then);
            }
        });
    }

    void startIfDown() {
        if (loop != null && loop.isAlive()) {
            return;
        }
        disk.disarmPowerCut();
        replicas.forEach(SimulatedReplica::onLaunch);
        FakeLoop fresh = venue.world.newLoop(logName(), node.site().ordinal());
        loop = fresh;
        Seats.redirect(fresh, file);
        fresh.onFailure(failure -> {
            if (!mayFail || !(failure instanceof UncheckedIOException)) {
                throw new IllegalStateException(replicas + " crashed", failure);
            }
            fresh.log("stops: " + failure.getMessage());
        });
        fresh.start(this::open);
    }

    private Duty open(Loop self) {
        var crew = new Crew(file, node.site(), self, MATCHER_TURN_NS);
        EngineProcess.prepareJournals(
                file,
                node,
                disk,
                shard -> replicas.get(node.shards().indexOf(shard)).ownFolder(),
                venue.settings);
        var commons = Commons.open(disk, venue.settings, replicas.size());
        replicas.forEach(replica -> replica.open(crew, commons));
        List<Runnable> looks = replicas.stream().map(SimulatedReplica::watch).toList();
        List<ShardReplica> opened =
                replicas.stream().map(SimulatedReplica::replica).toList();
        Duty duty = crew.start(opened);
        return nowNs -> {
            long deadlineNs = duty.work(nowNs);
            looks.forEach(Runnable::run);
            return deadlineNs;
        };
    }
}
