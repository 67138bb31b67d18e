package halyard.adapter;

import com.sun.management.UnixOperatingSystemMXBean;
import halyard.adapter.feed.FeedService;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.binary.BinaryServer;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.pool.PoolSize;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.pool.WorkerPool;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Cores;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.runtime.NodeMemory;
import halyard.venue.FeedNode;
import halyard.venue.GatewayNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The life of a node of kind {@code gateway} or {@code feed}. */
public final class GatewayProcess {
    /** Those of the three listeners, and the feed keeper's. */
    private static final int OTHER_CORES = 4;

    /** For its tables of instruments and room to collect. */
    private static final long HEAP_BYTES_A_WORKER = 256 << 20;

    /** A feed node's busy threads would otherwise wake for every batch, even with no subscriber. A quiet one is not held back. */
    private static final long FEED_NODE_BEAT_NS = 1_000_000;

    private GatewayProcess() {}

    /** Gives a gateway the workers and limits that suit this process. */
    public static Host sized(Host host, GatewayNode node) {
        Venue venue = host.venue().current();
        int workers = workersOf(venue, node);
        int streams = venue.shardCount() * (2 * workers + OTHER_CORES);
        return host.withSettings(GatewaySettings.sizedFor(Runtime.getRuntime().maxMemory(), descriptors(), streams))
                .withWorkers(workers);
    }

    /** The same for a feed node, which keeps its candles in the folder. */
    public static Host sized(Host host, FeedNode node, Path folder) {
        Venue venue = host.venue().current();
        long heapBytes = Runtime.getRuntime().maxMemory();
        int workers = PoolSize.of(venue, node, Cores.given());
        int shards = venue.shardCount();
        // The log takes the place of most of the cores' recent history.
        return host.withSettings(
                        GatewaySettings.sizedFor(heapBytes, descriptors(), shards * 4 * (workers + OTHER_CORES)))
                .asFeedNode(FeedService.ofFeedNode(
                        FeedSettings.ofFeedNode(heapBytes, shards), venue, node, workers, folder));
    }

    /**
     * Serves binary clients. The other services start once its own workers have. It ends only by throwing.
     *
     * @param folder where the node's data would be, which names its memory on this machine
     */
    public static void run(Host host, Address address, Path folder, Runnable startOthers) {
        Tuning tuning = host.venue().current().tuning();
        boolean isFeedNode = host.feed().isOfFeedNode();
        var failure = new CompletableFuture<Throwable>();
        try (var memories = new KeeperMemories(host, folder);
                var loop = new NettyLoop(host.name(), isFeedNode ? 0 : tuning.spinNs(host.site()), failure::complete)) {
            loop.secureWith(host.venue().securityOf(host.name()));
            loop.setBeat(isFeedNode ? FEED_NODE_BEAT_NS : tuning.beatNs(host.site()));
            loop.wakePromptly();
            loop.setMayStepAside(true);
            loop.logLongTurns();
            loop.start(started -> serve(host, loop, address, memories, server -> {
                startOthers.run();
                server.listen(address);
            }));
            throw new IllegalStateException("the gateway failed", failure.join());
        }
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public static Duty listen(Host host, ChannelLoop listener, Address address) {
        return listen(host, listener, address, (shard, loop) -> ByteBuffer.allocate(NodeMemory.SIZE));
    }

    /** The same, with memory for its keeper that outlives the process. */
    public static Duty listen(Host host, ChannelLoop listener, Address address, KeeperMemory memory) {
        return serve(host, listener, address, memory, server -> server.listen(address));
    }

    /** The names of the threads that carry its orders. */
    public static Stream<String> orderThreads(Venue venue, GatewayNode node) {
        return IntStream.rangeClosed(1, workersOf(venue, node)).mapToObj(CoreThreads::nameOfOrderThread);
    }

    private static int workersOf(Venue venue, GatewayNode node) {
        return (int) Math.min(
                PoolSize.of(venue, node, Cores.given()),
                1 + Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_WORKER);
    }

    private static Duty serve(
            Host host, ChannelLoop listener, Address address, KeeperMemory memory, Consumer<BinaryServer> listen) {
        if (!host.feed().isOfFeedNode()) {
            listener.spawn(
                    "pledge-keeper",
                    loop -> new PledgeKeeper(host.venue(), host.site(), host.name(), address, memory, loop));
        }
        // Only session 0 goes to a feed's thread, and until then it stays with the listener.
        return host.serve(
                "binary", true, listener, (thread, place, feeds) -> newServer(host, thread, place, feeds), listen);
    }

    private static BinaryServer newServer(
            Host host, CoreThread thread, PoolThread<BinaryServer> place, @Nullable WorkerPool<BinaryServer> feeds) {
        var server = new BinaryServer(place, thread.core, feeds);
        host.venue().listen(changed -> thread.loop.execute(() -> server.update(changed)));
        return server;
    }

    private static long descriptors() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }
}
