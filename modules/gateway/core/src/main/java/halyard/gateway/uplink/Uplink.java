package halyard.gateway.uplink;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Site;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.Trunks;
import halyard.venue.Geography;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A gateway's links to the replicas, which all of its workers share. Each worker has a channel in each link, on which a
 * replica treats it as a gateway of its own. Sockets, statuses, credit and the live events are common. Safe from any
 * thread.
 */
public final class Uplink {
    /** With more near gateways than this, each has half the credit, since all of it may wait at one matcher. */
    private static final int MANY_GATEWAYS = 16;
    /** Far credit spends nearly all its time on the way. */
    private static final int FAR_CREDIT_TIMES = 8;

    private static final int WORKERS_FOR_ANOTHER_THREAD = 8;

    final Venue venue;
    public final Site site;
    public final GatewaySettings settings;

    private final int threadCount;
    final boolean isOfOneCore;
    private final SharedDefinitions definitions = new SharedDefinitions();
    private final List<UplinkThread> threads = new ArrayList<>();
    private volatile long turnGapNs;

    /**
     * It starts with its first worker, whose loop spawns up to so many threads. They divide the crews. With 0, that worker does
     * their work in its own turns.
     */
    public Uplink(Venue venue, Site site, GatewaySettings settings, int threadCount) {
        this(venue, site, settings, threadCount, false);
    }

    private Uplink(Venue venue, Site site, GatewaySettings settings, int threadCount, boolean isOfOneCore) {
        this.venue = venue;
        this.site = site;
        this.settings = settings;
        this.threadCount = threadCount;
        this.isOfOneCore = isOfOneCore;
    }

    /** For a core by itself. Each replica gets a plain connection. */
    public static Uplink ofOneCore(Venue venue, Site site, GatewaySettings settings) {
        return new Uplink(venue, site, settings, 0, true);
    }

    /** For a gateway with so many workers in each pool. Threads of its own cost each ack two hops, so only a large one has any. */
    public static int threadsFor(int workers) {
        return workers < WORKERS_FOR_ANOTHER_THREAD ? 0 : 1 + workers / WORKERS_FOR_ANOTHER_THREAD;
    }

    public boolean isRunByFirstWorker() {
        return threadCount == 0;
    }

    /** Has its own threads, if it has any, take their turns so far apart. */
    public void spaceTurns(long gapNs) {
        turnGapNs = gapNs;
    }

    /** Adds a worker for good. Call it on that worker's loop. All their loops must have the same clock. */
    public synchronized WorkerPort attach(Loop worker) {
        boolean isFirst = threads.isEmpty();
        Duty hosted = null;
        if (isFirst && threadCount == 0) {
            hosted = addThread(
                    worker, IntStream.range(0, venue.shardCount()).boxed().toList());
        } else if (isFirst) {
            spawnThreads(worker);
        }
        return new WorkerPort(worker, threads, hosted, isFirst, definitions);
    }

    /** How many attempts of each kind the replica in a site may have taken from this gateway and not released. */
    int creditWith(Site replica) {
        Geography geography = venue.geography();
        long near = venue.gateways().stream()
                .filter(node -> !geography.isFar(node.site()))
                .count();
        int parts = near <= MANY_GATEWAYS ? 1 : 2;
        return settings.credit() / parts * (geography.isFar(replica) == geography.isFar(site) ? 1 : FAR_CREDIT_TIMES);
    }

    private void spawnThreads(Loop parent) {
        List<List<Integer>> crews = venue.engines().stream()
                .filter(engine -> engine.site() == site)
                .flatMap(engine -> venue.crewsOf(engine).stream())
                .toList();
        int count = Math.min(threadCount, crews.size());
        for (int thread = 0; thread < count; thread++) {
            List<Integer> shards = IntStream.iterate(thread, crew -> crew < crews.size(), crew -> crew + count)
                    .mapToObj(crews::get)
                    .flatMap(List::stream)
                    .toList();
            parent.spawn("uplink-" + (thread + 1), own -> spaced(own, addThread(own, shards)));
        }
    }

    private Duty spaced(Loop loop, Duty duty) {
        return loop instanceof ChannelLoop own
                ? nowNs -> {
                    own.spaceTurns(turnGapNs);
                    return duty.work(nowNs);
                }
                : duty;
    }

    private Duty addThread(Loop loop, List<Integer> shards) {
        Trunks trunks = venue.waysOfGateway(site).on(loop);
        var thread = new UplinkThread(this, isOfOneCore ? loop : trunks, shards);
        threads.add(thread);
        return trunks.around(thread);
    }
}
