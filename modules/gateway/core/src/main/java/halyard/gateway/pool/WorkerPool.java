package halyard.gateway.pool;

import halyard.gateway.base.Meters;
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

    final Placement<PoolThread<S>> placement;
    private final List<PoolThread<S>> workers = new ArrayList<>();
    private final Meters meters;
    private final boolean spacesTurns;
    private final boolean firstRunsUplink;
    private int lastWorker;
    private volatile long turnGapNs;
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
        firstRunsUplink = sessionsTogether > 0;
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
            boolean runsUplink = firstRunsUplink && number == 1;
            parent.spawnAlike(name + "-" + number, loop -> {
                var worker = new PoolThread<>(this, loop, meters.newPart());
                Duty server = worker.run(servers.apply(loop, worker));
                workers.add(worker);
                placement.add(worker, worker.meters()::answers);
                return nowNs -> {
                    loop.spaceTurns(runsUplink ? TurnGaps.ofUplinkNs(turnGapNs) : turnGapNs);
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
                if (spacesTurns) {
                    turnGapNs = TurnGaps.ofWorkerNs(meters.sessions(), workers.size());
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
