package halyard.adapter;

import halyard.gateway.base.Meters;
import halyard.gateway.directory.DirectoryCopies;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A thread's core, as a text protocol's server has it. Use it only on that thread, and run it after the core in each turn. */
public final class TextCore implements Duty {
    /** How long first clients wait while it has heard no shard, and so can serve nobody. Handshakes take long on busy cores. */
    private static final long KEYS_LIMIT_NS = TimeUnit.SECONDS.toNanos(1);

    public final GatewayCore core;

    /** Where this protocol's sessions are counted. */
    public final Meters meters;

    private final ChannelLoop loop;
    private final AtomicInteger startingCores;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private final Queue<Runnable> hurried = new ArrayDeque<>();
    private boolean hasStarted;
    private boolean hasHeardAShard;
    private long limitNs = KEYS_LIMIT_NS;

    public TextCore(Host host, CoreThread thread, Meters meters) {
        this.meters = meters;
        loop = thread.loop;
        core = thread.core;
        startingCores = host.startingCores();
        startingCores.incrementAndGet();
    }

    /**
     * Whether any of the gateway's text cores has yet to hear from the shards, and may still expect to.
     *
     * @param isHurried for a logon whose grace period may be running out, which waits for no shard that is late
     */
    public boolean isGatewayStarting(boolean isHurried) {
        return (startingCores.get() > 0 || !waiting.isEmpty()) && !(isHurried && core.directory.hasHeardPromptShards());
    }

    /** Runs a task once that is over. The caller bounds how many wait. */
    public void awaitStart(boolean isHurried, Runnable task) {
        if (isGatewayStarting(isHurried)) {
            (isHurried ? hurried : waiting).add(task);
        } else {
            task.run();
        }
    }

    /** Runs a task in a later turn, outside any core. Its failure doesn't stop the loop. */
    public void later(Runnable task) {
        loop.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException failure) {
                core.recoverFrom(failure);
            }
        });
    }

    @Override
    public long work(long nowNs) {
        long dueNs = Long.MAX_VALUE;
        // By the core's clock, since a pause of this thread says nothing about the replicas.
        if (!hasHeardAShard && core.instruments().version() > 0) {
            hasHeardAShard = true;
            limitNs = core.awakeNs() + DirectoryCopies.PATIENCE_NS;
        }
        if (!hasStarted
                && ((core.awakeNs() > limitNs && !core.context.clock().hasJustPaused(loop.nanoTime()))
                        || core.directory.isInTouchWithAll())) {
            hasStarted = true;
            startingCores.decrementAndGet();
        }
        while (!waiting.isEmpty() && startingCores.get() == 0) {
            waiting.remove().run();
            dueNs = nowNs;
        }
        while (!hurried.isEmpty() && !isGatewayStarting(true)) {
            hurried.remove().run();
            dueNs = nowNs;
        }
        return dueNs;
    }
}
