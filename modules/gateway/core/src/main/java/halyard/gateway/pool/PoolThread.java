package halyard.gateway.pool;

import halyard.gateway.base.Meters;
import halyard.gateway.directory.Login;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Detached;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Loop;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The listener or a worker of a {@link WorkerPool}. Other threads may only ask for its loop. */
public final class PoolThread<S extends Duty> {
    public static final String TOO_OFTEN = "the session or its firm logs on too often; wait a moment";

    private final WorkerPool<S> pool;
    private final Loop loop;
    private final Meters meters;
    private final Int2ObjectHashMap<PoolThread<S>> workersByFirm = new Int2ObjectHashMap<>();
    private final LogonPace pace = new LogonPace();
    private @Nullable S server;

    PoolThread(WorkerPool<S> pool, Loop loop, Meters meters) {
        this.pool = pool;
        this.loop = loop;
        this.meters = meters;
    }

    /** A listener that has no workers. */
    public static <S extends Duty> PoolThread<S> alone(Loop loop, Meters meters) {
        return new PoolThread<>(new WorkerPool<>(meters), loop, meters);
    }

    public Loop loop() {
        return loop;
    }

    public Meters meters() {
        return meters;
    }

    public S server() {
        return Objects.requireNonNull(server);
    }

    /** The thread for all connections with this key. If it is this one, it stays so until {@link #release}, and a while after. */
    public PoolThread<S> claim(long key) {
        return pool.placement.claim(key, this, loop.nanoTime());
    }

    public void release(long key) {
        pool.placement.release(key, loop.nanoTime());
    }

    /**
     * For a pool that keeps each firm on one thread for good. A text client may name a failed request of any of its firm's
     * connections, and the notes of those belong to one core.
     */
    public PoolThread<S> workerOfFirm(Login login) {
        int firm = login.firm().id();
        PoolThread<S> worker = workersByFirm.get(firm);
        if (worker == null) {
            worker = claim(firm);
            workersByFirm.put(firm, worker);
        }
        return worker;
    }

    /**
     * Passes a connection, whose logon is being read, to its worker. It returns false, and leaves the connection as it is, if
     * the logon comes {@link #TOO_OFTEN}.
     *
     * @param session its number or name
     */
    public <A> boolean passLogon(
            int firm, Object session, Supplier<Detached<A>> detach, PoolThread<S> worker, A acceptor) {
        long nowNs = loop.nanoTime();
        if (!pace.admits(firm, session, nowNs)) {
            return false;
        }
        Detached<A> connection = detach.get();
        pace.add(firm, session, nowNs, () -> connection.attach(worker.loop, acceptor));
        return true;
    }

    /** Runs a step on the listener's thread, in a later turn. */
    public void atListener(Consumer<S> step) {
        PoolThread<S> listener = pool.listener();
        ForwardingLoop.unwrap(listener.loop, ChannelLoop.class).execute(() -> step.accept(listener.server()));
    }

    Duty run(S own) {
        server = own;
        return nowNs -> Math.min(own.work(nowNs), pace.work(nowNs));
    }
}
