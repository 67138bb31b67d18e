package halyard.gateway.pool;

import halyard.gateway.core.Meters;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One protocol's threads. A listener accepts connections and checks their keys, so a full worker keeps nobody out. It then
 * passes each to a worker. Every thread runs the same kind of server, and a listener that has no workers serves all itself.
 *
 * @param <S> the protocol's server
 */
public final class WorkerPool<S extends Duty> {
    /** A connection's first input counts as being as old as two of the listener's sleeps. */
    private static final long LISTENER_SLEEP_NS = 15_000_000;

    /** Many sessions send a packet each, and waking a worker for every packet costs both ends. See journal/worker-pools.md. */
    private static final long TURN_GAP_NS_A_SESSION = 1600;

    /** So few fill their packets anyway, and a shorter rest would cost more than it saves. */
    private static final int SESSIONS_WITHOUT_GAP = 32;

    private static final long MAX_TURN_GAP_NS = 1_000_000;

    final Placement<PoolThread<S>> placement;
    private final List<PoolThread<S>> workers = new ArrayList<>();
    private final Meters meters;
    private final boolean spacesTurns;
    private int lastWorker;
    private volatile @Nullable PoolThread<S> listener;

    /** Each thread counts in a part of the meters. */
    public WorkerPool(Meters meters) {
        this(meters, 0);
    }

    /** For the pool whose first worker runs the uplink. So many sessions go to one worker before the next gets any. */
    public WorkerPool(Meters meters, int sessionsTogether) {
        this(meters, sessionsTogether, true);
    }

    private WorkerPool(Meters meters, int sessionsTogether, boolean spacesTurns) {
        placement = new Placement<>(sessionsTogether);
        this.spacesTurns = spacesTurns;
        this.meters = meters;
    }

    /** For subscribers, whose rounds set their own pace. */
    public static <S extends Duty> WorkerPool<S> ofFeeds(Meters meters) {
        return new WorkerPool<>(meters, 0, false);
    }

    /** Call it on the parent's thread, whose fate they share, before the listener is made. */
    public void startWorkers(
            ChannelLoop parent, String name, int count, BiFunction<ChannelLoop, PoolThread<S>, S> servers) {
        for (int number = 1; number <= count; number++) {
            parent.spawnAlike(name + "-" + number, loop -> {
                var worker = new PoolThread<>(this, loop, meters.newPart());
                Duty server = worker.run(servers.apply(loop, worker));
                workers.add(worker);
                placement.add(worker, worker.meters()::answers);
                return nowNs -> {
                    long gapNs = Math.min(
                            MAX_TURN_GAP_NS,
                            (worker.meters().sessions() - SESSIONS_WITHOUT_GAP) * TURN_GAP_NS_A_SESSION);
                    loop.spaceTurns(spacesTurns ? gapNs : 0);
                    return server.work(nowNs);
                };
            });
        }
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public Duty listenOn(Loop loop, Function<PoolThread<S>, S> servers, Consumer<S> listen) {
        listener = new PoolThread<>(this, loop, meters.newPart());
        Duty server = listener().run(servers.apply(listener()));
        listen.accept(listener().server());
        return new Duty() {
            private long sampleNs;

            @Override
            public long work(long nowNs) {
                if (nowNs >= sampleNs) {
                    sampleNs = nowNs + Placement.SAMPLE_NS;
                    placement.sample(nowNs);
                }
                return Math.min(nowNs + LISTENER_SLEEP_NS, server.work(nowNs));
            }
        };
    }

    /** In rotation, for connections that any worker can serve. Null if it has none. Call it on the parent's thread. */
    public @Nullable PoolThread<S> nextWorker() {
        return workers.isEmpty() ? null : workers.get(Math.floorMod(++lastWorker, workers.size()));
    }

    /** Null if it has none. */
    public @Nullable PoolThread<S> firstWorker() {
        return workers.isEmpty() ? null : workers.get(0);
    }

    PoolThread<S> listener() {
        return Objects.requireNonNull(listener);
    }
}
