package halyard.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs some loops on as few threads as their work needs, so that one wake-up serves several. The busiest has the first thread, and
 * once they are busy it has that to itself. See journal/many-shards.md.
 *
 * <p>Each loop brings one thread, but most of those sleep. They are there so that no loop ever waits for another's long turn.
 */
public final class SharedThreads {
    /** About what a real turn costs outside its duty. */
    public static final long LEAST_TURN_NS = 2_000;

    private static final long PLAN_EVERY_NS = 20_000_000;
    private static final long LONG_TURN_NS = 2_000_000;
    private static final long BETWEEN_TURNS = Long.MAX_VALUE;

    private final Loop owner;
    private final long leastTurnNs;
    private final List<Host> hosts = new CopyOnWriteArrayList<>();
    private volatile RoamingLoop[] loops = {};

    // The owner's.
    private final List<Host> free = new ArrayList<>();
    private Packing packing = new Packing(0);
    private long[] busyAtPlanNs = {};
    private long plannedNs;
    private long nextLookNs;

    /** @param leastTurnNs what a turn counts as if it was shorter. Where the clock stands still in a turn, it makes the load. */
    public SharedThreads(Loop owner, long leastTurnNs) {
        this.owner = owner;
        this.leastTurnNs = leastTurnNs;
    }

    /** Like {@link Loop#spawn}. The name is that of the thread that it brings. Call it before {@link #start}. */
    public Loop spawn(String name, Function<Loop, Duty> dutyFactory) {
        var made = new ArrayList<Host>();
        owner.spawn(name, thread -> {
            made.add(new Host(name, thread, new RoamingLoop(thread, dutyFactory)));
            return made.get(0);
        });
        hosts.add(made.get(0));
        return made.get(0).brought;
    }

    /** Until now each loop has stayed on its own thread. */
    public void start() {
        hosts.sort(Comparator.comparing((Host host) -> host.name.length()).thenComparing(host -> host.name));
        loops = hosts.stream().map(host -> host.brought).toArray(RoamingLoop[]::new);
        packing = new Packing(loops.length);
        busyAtPlanNs = new long[loops.length];
        plannedNs = owner.nanoTime();
    }

    /** Call it in each of the owner's turns. It asks for none, so a long turn is noticed only as often as those come. */
    public void work(long nowNs) {
        if (nowNs < nextLookNs || loops.length < 2) {
            return;
        }
        nextLookNs = nowNs + LONG_TURN_NS / 2;
        if (nowNs - plannedNs >= PLAN_EVERY_NS) {
            for (int i = 0; i < loops.length; i++) {
                long busyNs = loops[i].busyNs();
                packing.note(i, (double) (busyNs - busyAtPlanNs[i]) / (nowNs - plannedNs));
                busyAtPlanNs[i] = busyNs;
            }
            plannedNs = nowNs;
            packing.pack();
            place(nowNs);
        } else if (isAnyHeldUp(nowNs)) {
            place(nowNs);
        }
    }

    private boolean isAnyHeldUp(long nowNs) {
        for (int i = 0; i < hosts.size(); i++) {
            Host host = hosts.get(i);
            if (host.isInLongTurn(nowNs)) {
                for (RoamingLoop loop : loops) {
                    if (loop.host().equals(host.thread) && !loop.equals(host.running)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** A thread that is in a long turn keeps that loop. The last of the free threads stand in for such, in order. */
    private void place(long nowNs) {
        free.clear();
        for (int i = 0; i < hosts.size(); i++) {
            Host host = hosts.get(i);
            host.heldBy = host.isInLongTurn(nowNs) ? host.running : null;
            if (host.heldBy == null) {
                free.add(host);
            }
        }
        for (int place = 0, spare = free.size(); place < packing.places(); place++) {
            Host host = hosts.get(place);
            if (host.heldBy != null && spare > 0 && hasFreeLoopAt(place)) {
                host = free.get(--spare);
            }
            for (int i = 0; i < loops.length; i++) {
                if (packing.placeOf(i) == place && !isInLongTurn(loops[i])) {
                    loops[i].sendTo(host.thread);
                }
            }
        }
    }

    private boolean hasFreeLoopAt(int place) {
        for (int i = 0; i < loops.length; i++) {
            if (packing.placeOf(i) == place && !isInLongTurn(loops[i])) {
                return true;
            }
        }
        return false;
    }

    private boolean isInLongTurn(RoamingLoop loop) {
        for (int i = 0; i < hosts.size(); i++) {
            if (loop.equals(hosts.get(i).heldBy)) {
                return true;
            }
        }
        return false;
    }

    /** One thread's duty: the turns of the loops that have been sent to it. */
    private final class Host implements Duty {
        final String name;
        final Loop thread;
        final RoamingLoop brought;
        volatile @Nullable RoamingLoop running;
        private volatile long runningSinceNs = BETWEEN_TURNS;

        /** The owner's note of the loop whose long turn it was in. */
        @Nullable
        RoamingLoop heldBy;

        Host(String name, Loop thread, RoamingLoop brought) {
            this.name = name;
            this.thread = thread;
            this.brought = brought;
        }

        boolean isInLongTurn(long nowNs) {
            return nowNs - runningSinceNs > LONG_TURN_NS;
        }

        @Override
        public long work(long beganNs) {
            RoamingLoop[] all = loops;
            long nowNs = beganNs;
            long deadlineNs = Long.MAX_VALUE;
            for (int i = 0; i < Math.max(1, all.length); i++) {
                RoamingLoop loop = all.length == 0 ? brought : all[i];
                if (!loop.host().equals(thread)) {
                    continue;
                }
                if (loop.isDue(nowNs)) {
                    if (!loop.beginTurn(thread)) {
                        continue;
                    }
                    running = loop;
                    runningSinceNs = nowNs;
                    nowNs = loop.finishTurn(nowNs, leastTurnNs);
                }
                deadlineNs = Math.min(deadlineNs, loop.deadlineNs());
            }
            runningSinceNs = BETWEEN_TURNS;
            return deadlineNs;
        }
    }
}
