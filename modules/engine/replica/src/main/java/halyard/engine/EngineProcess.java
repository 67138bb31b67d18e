package halyard.engine;

import halyard.book.memory.PageReserve;
import halyard.journal.JournalDevice;
import halyard.journal.NodeFolder;
import halyard.journal.ReplicaIdentity;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.EngineNode;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** An engine node: one {@link ShardReplica} for each of its shards, in {@link Crew}s. */
public final class EngineProcess {
    private static final long HANDOVER_WAIT_NS = 1_000_000_000;
    private static final long FLUSH_WAIT_NS = 100_000_000;
    private static final long HANDOVER_POLL_NS = 5_000_000;

    private record Running(NettyLoop loop, ShardReplica replica) {}

    private interface Opener {
        ShardReplica open(int shard, Loop loop);
    }

    private EngineProcess() {}

    /** Runs until the process is told to end. A replica that fails ends it at once, with nothing half done. */
    public static void run(Venue venue, VenueWatch watch, EngineNode node, Path dataDir, CompletionStage<?> warmUp) {
        var budget = MemoryBudget.ofThisProcess(node.shards().size(), venue.tuning());
        System.out.println(NettyLoop.logLine(node.name(), budget.toString()));
        var settings = ReplicaSettings.of(venue.tuning(), budget.idBytes(), budget.orders());
        IntFunction<Disk> shardFolders = shardFoldersIn(dataDir);
        try (AutoCloseable unused = FileDisk.lock(dataDir)) {
            Disk logFolder = prepareFolders(venue, node, dataDir, settings);
            var commons = Commons.open(logFolder, settings, node.shards().size(), budget.backlogBytes());
            Opener opener = (shard, loop) ->
                    new ShardReplica(venue, node.site(), shard, loop, shardFolders.apply(shard), commons, settings);
            List<Running> running = venue.crewsOf(node).parallelStream()
                    .flatMap(shards -> start(venue, node, shards, opener))
                    .toList();
            for (Running each : running) {
                each.loop.execute(() -> each.replica.setWarming(true));
                var unusedStep = warmUp.whenCompleteAsync(
                        (unusedResult, unusedFailure) -> each.replica.setWarming(false), each.loop::execute);
            }
            watch.listen(changed -> running.forEach(each -> {
                each.replica.files().follow(changed);
                each.loop.execute(() -> each.replica.follow(changed));
            }));
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                handOver(running);
                flushHistories(running);
            }));
            PageReserve.keepFilled();
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    /** Blocks. Readies a locked data folder and the node's other storage, and returns the commit log's folder. */
    static Disk prepareFolders(Venue venue, EngineNode node, Path dataDir, ReplicaSettings settings)
            throws IOException {
        Disk logFolder = JournalDevice.place(dataDir, node.journal(), replicasOf(venue, node));
        ArchiveFolders.place(venue, node, dataDir);
        prepareJournals(venue, node, logFolder, shardFoldersIn(dataDir), settings);
        return logFolder;
    }

    private static IntFunction<Disk> shardFoldersIn(Path dataDir) {
        var disk = new FileDisk(dataDir);
        return shard -> disk.folder("shard-" + shard);
    }

    /** See {@link NodeFolder#prepare}. */
    public static void prepareJournals(
            Venue venue, EngineNode node, Disk disk, IntFunction<Disk> shardFolders, ReplicaSettings settings) {
        Map<ReplicaIdentity, Disk> journals = new LinkedHashMap<>();
        for (ReplicaIdentity replica : replicasOf(venue, node)) {
            journals.put(replica, shardFolders.apply(replica.shard()).folder("journal"));
        }
        NodeFolder.prepare(
                disk,
                journals,
                settings.journal(),
                () -> hasFormerLog(venue, node) || ArchiveFolders.showUse(venue, node));
    }

    private static boolean hasFormerLog(Venue venue, EngineNode node) {
        Path device = node.journal();
        Path former = device == null ? null : JournalDevice.findWrittenLog(device, replicasOf(venue, node));
        if (former != null) {
            System.out.println(NettyLoop.logLine(
                    node.name(),
                    "its data folder is empty, but the commit log in " + former + " shows that it has run"));
        }
        return former != null;
    }

    private static List<ReplicaIdentity> replicasOf(Venue venue, EngineNode node) {
        return node.shards().stream()
                .map(shard -> new ReplicaIdentity(
                        venue.id(), venue.shardCount(), shard, node.site().ordinal()))
                .toList();
    }

    private static Stream<Running> start(Venue venue, EngineNode node, List<Integer> shards, Opener opener) {
        var started = new CompletableFuture<List<ShardReplica>>();
        var loop = new NettyLoop("sequencer-" + shards.get(0), venue.tuning().spinNs(node.site()), failure -> {
            if (started.isDone()) {
                System.err.println("one of the shards " + shards + " has failed, so the node stops");
                failure.printStackTrace();
                Runtime.getRuntime().halt(1);
            }
        });
        loop.secureWith(venue.credentials().ofNode(node.name()));
        loop.setBeat(venue.tuning().beatNs(node.site()));
        loop.wakePromptly();
        loop.logLongTurns();
        loop.start(self -> {
            var crew = new Crew(venue, node.site(), self);
            List<ShardReplica> replicas = shards.parallelStream()
                    .map(shard -> opener.open(shard, crew.loopOf(shard)))
                    .toList();
            Duty duty = crew.start(replicas);
            started.complete(replicas);
            return duty;
        });
        return started.join().stream().map(replica -> new Running(loop, replica));
    }

    /** A successor needs this replica's promise, so the node stays until it backs one, or for a second at most. */
    private static void handOver(List<Running> running) {
        long giveUpNs = System.nanoTime() + HANDOVER_WAIT_NS;
        var leading = new ArrayList<>(running);
        leading.removeIf(each -> phaseAfterHandOver(each) != Phase.PRIMARY);
        while (!leading.isEmpty() && System.nanoTime() < giveUpNs) {
            LockSupport.parkNanos(HANDOVER_POLL_NS);
            leading.removeIf(each -> phaseAfterHandOver(each) == Phase.BACKUP);
        }
    }

    /** A start would make the last events again, but 'halyard journal' can't always tell that they were final. */
    private static void flushHistories(List<Running> running) {
        long giveUpNs = System.nanoTime() + FLUSH_WAIT_NS;
        var awaited = new ArrayList<>(running);
        while (!awaited.isEmpty() && System.nanoTime() < giveUpNs) {
            awaited.removeIf(each -> CompletableFuture.completedFuture(each.replica)
                    .thenComposeAsync(ShardReplica::flushHistory, each.loop::execute)
                    .completeOnTimeout(false, giveUpNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join());
            LockSupport.parkNanos(HANDOVER_POLL_NS);
        }
    }

    private static Phase phaseAfterHandOver(Running running) {
        var phase = new CompletableFuture<Phase>();
        running.loop.execute(() -> {
            phase.complete(running.replica.phase());
            running.replica.handOver();
        });
        return phase.completeOnTimeout(Phase.SEEKING, HANDOVER_WAIT_NS, TimeUnit.NANOSECONDS)
                .join();
    }
}
