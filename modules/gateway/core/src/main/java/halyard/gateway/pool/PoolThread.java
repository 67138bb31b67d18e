package halyard.gateway.pool;

import halyard.gateway.base.Meters;
import halyard.gateway.directory.Login;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Detached;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Loop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One protocol's server on one thread: its listener, or a worker. Other threads may only ask for its loop. */
public final class PoolThread<S extends Duty> implements Duty {
    public static final String TOO_OFTEN = "the session or its firm logs on too often; wait a moment";

    private final Loop loop;
    private final Meters meters;
    private final Placement<Loop> placement;
    /** All of the protocol's threads. The listener is the first. */
    private final List<PoolThread<S>> threads;

    private final Function<PoolThread<S>, S> servers;
    private final Int2ObjectHashMap<PoolThread<S>> workersByFirm = new Int2ObjectHashMap<>();
    private final LogonPace pace = new LogonPace();
    private @Nullable S server;

    PoolThread(
            Loop loop,
            Meters meters,
            Placement<Loop> placement,
            List<PoolThread<S>> threads,
            Function<PoolThread<S>, S> servers) {
        this.loop = loop;
        this.meters = meters;
        this.placement = placement;
        this.threads = threads;
        this.servers = servers;
    }

    public Loop loop() {
        return loop;
    }

    public Meters meters() {
        return meters;
    }

    /** It is made on its own thread, by the first turn or connection. */
    public S server() {
        if (server == null) {
            server = servers.apply(this);
        }
        return server;
    }

    /** The thread for all connections with this key. If it is this one, it stays so until {@link #release}, and a while after. */
    public PoolThread<S> claim(long key) {
        return threadOf(placement.claim(key, loop, loop.nanoTime()));
    }

    public void release(long key) {
        placement.release(key, loop.nanoTime());
    }

    /** A text client may name a request of any of its firm's connections, so each firm stays on one thread for good. */
    public PoolThread<S> workerOfFirm(Login login) {
        int firm = login.firm().id();
        PoolThread<S> worker = workersByFirm.get(firm);
        if (worker == null) {
            worker = threadOf(placement.claimForGood(firm, loop));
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
        PoolThread<S> listener = threads.get(0);
        ForwardingLoop.unwrap(listener.loop, ChannelLoop.class).execute(() -> step.accept(listener.server()));
    }

    @Override
    public long work(long nowNs) {
        return Math.min(server().work(nowNs), pace.work(nowNs));
    }

    private PoolThread<S> threadOf(Loop placed) {
        for (PoolThread<S> thread : threads) {
            if (thread.loop.equals(placed)) {
                return thread;
            }
        }
        throw new IllegalStateException("a worker lacks this protocol");
    }
}
