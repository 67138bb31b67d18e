package halyard.runtime;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A loop without a thread of its own. Its turns are taken by whichever of the {@link SharedThreads} it was last sent to, and each
 * sees all that the one before it did. A socket can't move, so while it has a link it stays where that was dialled.
 */
final class RoamingLoop implements ForwardingLoop {
    /** Its workers' threads are named after this one. */
    private final Loop home;

    /** Held for each turn. Taking it is what hands the memory over. */
    private final AtomicBoolean isInTurn = new AtomicBoolean();

    private volatile Loop wanted;
    private volatile @Nullable Loop mooring;
    private volatile boolean isWoken = true;
    private volatile boolean hasEndedTasks;
    private volatile long deadlineNs;
    private volatile long busyNs;

    // Only for the thread that has the turn, or the links.
    private final List<LooseWorker> workers = new ArrayList<>();
    private final Duty duty;
    private Loop thread;
    private int links;

    /** Runs the factory, as this loop. */
    RoamingLoop(Loop home, Function<Loop, Duty> dutyFactory) {
        this.home = home;
        wanted = home;
        thread = home;
        duty = dutyFactory.apply(this);
    }

    /** The thread that is to take its next turn. */
    Loop host() {
        Loop moored = mooring;
        return moored != null ? moored : wanted;
    }

    /** Safe from any thread. A turn that is under way ends where it is. */
    void sendTo(Loop other) {
        if (!other.equals(wanted)) {
            wanted = other;
            other.wake();
        }
    }

    /** The sum of its turns' times. */
    long busyNs() {
        return busyNs;
    }

    long deadlineNs() {
        return deadlineNs;
    }

    /** A link that has drained wakes only the thread, so a loop that has one takes part in all of that thread's turns. */
    boolean isDue(long nowNs) {
        return isWoken || nowNs >= deadlineNs || mooring != null;
    }

    /** Returns false if the turn is another thread's. If that one is only finishing, it wakes the right one afterwards. */
    boolean beginTurn(Loop on) {
        if (!isInTurn.compareAndSet(false, true)) {
            return false;
        }
        if (!host().equals(on)) {
            release(on);
            return false;
        }
        thread = on;
        return true;
    }

    /** Returns the time at its end. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // The turn is held.
    long finishTurn(long nowNs, long leastCostNs) {
        Loop on = thread;
        isWoken = false;
        if (hasEndedTasks) {
            hasEndedTasks = false;
            for (int i = 0; i < workers.size(); i++) {
                workers.get(i).finishJobs();
            }
        }
        deadlineNs = duty.work(nowNs);
        long endedNs = on.nanoTime();
        busyNs += Math.max(leastCostNs, endedNs - nowNs);
        release(on);
        return endedNs;
    }

    private void release(Loop on) {
        isInTurn.set(false);
        Loop next = host();
        if (!next.equals(on)) {
            next.wake();
        }
    }

    @Override
    public Loop loop() {
        return thread;
    }

    @Override
    public void wake() {
        // What the caller has just published must be visible before we decide that a turn is already due.
        VarHandle.fullFence();
        if (!isWoken) {
            isWoken = true;
            host().wake();
        }
    }

    @Override
    public Worker worker(String name) {
        return keep(home.looseWorker(name, false, this::onTaskEnded));
    }

    @Override
    public Worker promptWorker(String name) {
        return keep(home.looseWorker(name, true, this::onTaskEnded));
    }

    @Override
    public Worker syncWorker(String name) {
        return promptWorker(name);
    }

    private Worker keep(LooseWorker worker) {
        workers.add(worker);
        return worker;
    }

    private void onTaskEnded() {
        hasEndedTasks = true;
        wake();
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        throw new UnsupportedOperationException("a loop that moves between threads can't listen");
    }

    @Override
    public void listenForClients(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        listen(address, maxFrameLength, acceptor);
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        links++;
        mooring = thread;
        thread.wake(); // A wake-up during this turn may have gone to another thread.
        return thread.connect(address, maxFrameLength, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                handler.onOpen(link);
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                handler.onFrame(link, frame, length);
            }

            @Override
            public void onOversizedFrame(Link link, long length) {
                handler.onOversizedFrame(link, length);
            }

            @Override
            public void onClosed(Link link) {
                handler.onClosed(link);
                if (--links == 0) {
                    mooring = null;
                }
                isWoken = true;
                host().wake();
            }
        });
    }
}
