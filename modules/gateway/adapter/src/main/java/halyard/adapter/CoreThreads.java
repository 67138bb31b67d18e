package halyard.adapter;

import halyard.gateway.base.Meters;
import halyard.gateway.pool.Placement;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.pool.WorkerPool;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The threads that serve a node's clients, whatever their protocol: its order cores, and those for what no ack needs. */
public final class CoreThreads {
    /** Makes a protocol's server, on the thread that will run it. */
    public interface Servers<S extends Duty> {
        /** {@code feeds} takes the connections that send no orders. It is null on its own threads. */
        S newServer(CoreThread thread, PoolThread<S> place, @Nullable WorkerPool<S> feeds);
    }

    /** One core reads and answers so many sockets at less cost than two would. */
    private static final int SESSIONS_TOGETHER = 256;

    /** A gateway that takes few sessions spreads them sooner. */
    private static final int PARTS_OF_ALL_SESSIONS = 64;

    /** So few fill their packets anyway, and their core takes its turns as they come. */
    private static final int SESSIONS_WITHOUT_BEAT = 32;

    /** More would wake their core for each packet, which costs both ends more than the packet does. */
    private static final long BEAT_NS = 250_000;

    private static final long CROWD_BEAT_NS = 500_000;

    /** A connection's first input counts as being as old as two of the listener's sleeps. */
    private static final long LISTENER_SLEEP_NS = 15_000_000;

    private final int orderCount;
    private final int feedCount;
    private final Placement<Loop> placement;
    private final List<CoreThread> orderThreads = new ArrayList<>();
    private final List<CoreThread> feedThreads = new ArrayList<>();
    private boolean hasStarted;

    CoreThreads(int orderCount, int feedCount, int mostSessions) {
        this.orderCount = orderCount;
        this.feedCount = feedCount;
        placement = new Placement<>(Math.min(SESSIONS_TOGETHER, mostSessions / PARTS_OF_ALL_SESSIONS));
    }

    static String nameOfOrderThread(int number) {
        return "core-" + number;
    }

    /** Unless they run already. They share the parent's fate. */
    synchronized void start(ChannelLoop parent, Function<ChannelLoop, CoreThread> newThread) {
        if (hasStarted) {
            return;
        }
        hasStarted = true;
        for (int number = 1; number <= orderCount; number++) {
            parent.spawnAlike(nameOfOrderThread(number), loop -> runOrders(newThread.apply(loop)));
        }
        for (int number = 1; number <= feedCount; number++) {
            parent.spawnAlike("feed-" + number, loop -> {
                CoreThread thread = newThread.apply(loop);
                feedThreads.add(thread);
                return thread;
            });
        }
    }

    /** Gives each thread a protocol's server, and has the listener's listen. Call it after {@link #start}. Returns the listener's duty. */
    <S extends Duty> Duty serve(
            CoreThread listener, Meters meters, @Nullable Meters feedMeters, Servers<S> servers, Consumer<S> listen) {
        var feeds = new WorkerPool<S>(feedMeters == null ? meters : feedMeters);
        if (feedMeters != null) {
            feedThreads.forEach(
                    thread -> thread.add(feeds.add(thread.loop, place -> servers.newServer(thread, place, null))));
        }
        var pool = new WorkerPool<S>(meters, placement);
        PoolThread<S> first = pool.add(listener.loop, place -> servers.newServer(listener, place, feeds));
        listener.add(first);
        orderThreads.forEach(
                thread -> thread.add(pool.add(thread.loop, place -> servers.newServer(thread, place, feeds))));
        listen.accept(first.server());
        return nowNs -> {
            placement.sampleIfDue(nowNs);
            return Math.min(nowNs + LISTENER_SLEEP_NS, listener.work(nowNs));
        };
    }

    private Duty runOrders(CoreThread thread) {
        orderThreads.add(thread);
        placement.add(thread.loop, thread::answers);
        return nowNs -> {
            int sessions = thread.core.sessionCount();
            thread.loop.spaceTurns(beatNs(sessions));
            thread.loop.setMayStepAside(sessions == 0);
            return thread.work(nowNs);
        };
    }

    private static long beatNs(int sessions) {
        if (sessions <= SESSIONS_WITHOUT_BEAT) {
            return 0;
        }
        return sessions <= SESSIONS_TOGETHER ? BEAT_NS : CROWD_BEAT_NS;
    }
}
