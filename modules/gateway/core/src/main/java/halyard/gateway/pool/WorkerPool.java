package halyard.gateway.pool;

import halyard.gateway.base.Meters;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One protocol's servers on some threads. A listener accepts connections and checks their keys, so a full worker keeps nobody
 * out. It then passes each to a worker. A listener that has no workers serves all itself.
 *
 * @param <S> the protocol's server
 */
public final class WorkerPool<S extends Duty> {
    private final Placement<Loop> placement;
    private final Meters meters;
    private final List<PoolThread<S>> threads = new CopyOnWriteArrayList<>();
    private int lastThread;

    /** Each thread counts in a part of the meters. Every loop of the placement must be added. */
    public WorkerPool(Meters meters, Placement<Loop> placement) {
        this.meters = meters;
        this.placement = placement;
    }

    /** One that places nothing by key. */
    public WorkerPool(Meters meters) {
        this(meters, new Placement<>(0));
    }

    /** The first is the listener, if the pool has one. The loop must run what this returns in each turn. */
    public PoolThread<S> add(Loop loop, Function<PoolThread<S>, S> servers) {
        var thread = new PoolThread<>(loop, meters.newPart(), placement, threads, servers);
        threads.add(thread);
        return thread;
    }

    /** In rotation, for a pool without a listener. Null if it has no threads. */
    public synchronized @Nullable PoolThread<S> nextWorker() {
        return threads.isEmpty() ? null : threads.get(Math.floorMod(++lastThread, threads.size()));
    }

    /** Likewise. */
    public @Nullable PoolThread<S> firstWorker() {
        return threads.isEmpty() ? null : threads.get(0);
    }
}
