package halyard.fakeruntime;

import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Role;
import halyard.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Loop} in a {@link FakeWorld}. Its clock stands still during a turn, and the next turn comes 2 to 20
 * microseconds later at the soonest. An exception from a callback or task kills it and fails the run, unless
 * {@link #onFailure} is set.
 */
public final class FakeLoop implements Loop {
    private static final int MIN_TURN_NS = 2_000;
    private static final int MAX_TURN_NS = 20_000;
    private static final int MAX_SPAWNED_LAG = 20;

    final FakeWorld world;
    final SplittableRandom dice;
    /** The links that have not ended. */
    final List<FakeLink> links = new ArrayList<>();

    int sendWindowBytes = Integer.MAX_VALUE;
    boolean socketsFilled;
    /** False in a turn that a pause had interrupted, after its links were read. */
    boolean hasReadLinks;

    /** The loop that was started first in its process, which holds what they all share. */
    private final FakeLoop first;

    private final List<FakeLoop> spawned = new ArrayList<>();
    private final String name;
    /** Null if it has them all. */
    @Nullable
    Role role;

    private final int zone;
    private final RandomGenerator random;
    private FakeClock clock;
    private final Timeline.Alarm turnAlarm;
    private final Runnable turn = this::turn;
    private final List<FakeWorker> workers = new ArrayList<>();
    private final Map<String, Latency> latencyByWorker = new TreeMap<>();
    private final ArrayDeque<FakeLink> unflushed = new ArrayDeque<>();
    private List<Inlet> posted = new ArrayList<>();
    private List<Inlet> delivering = new ArrayList<>();
    private Latency workerLatency = new Latency(50_000, 500_000);
    private @Nullable Duty duty;
    private @Nullable Consumer<Throwable> failureHandler;
    private Activity activity = Activity.IDLE;
    private @Nullable Consumer<RuntimeException> survivalHandler;
    private @Nullable Runnable wakeHook;

    private UnaryOperator<Address> redirect = UnaryOperator.identity();
    private double slowness = 1;
    private long busyUntilNs;
    private boolean alive = true;
    private boolean paused;
    private boolean dutyFirst;

    private enum Activity {
        IDLE,
        TURN,
        TASK
    }

    private record Latency(long minNs, long maxNs) {}

    FakeLoop(FakeWorld world, String name, int zone) {
        this(world, name, zone, null);
    }

    private FakeLoop(FakeWorld world, String name, int zone, @Nullable FakeLoop parent) {
        first = parent == null ? this : parent.first;
        this.world = world;
        this.name = name;
        this.zone = zone;
        dice = world.dice.split();
        random = dice.split();
        clock = parent == null ? new FakeClock(world.timeline, dice) : parent.clock;
        turnAlarm = world.timeline.newAlarm(() -> {
            if (alive && !paused) {
                guard(Activity.TURN, turn);
            }
        });
    }

    /** Runs the factory now, and its duty every turn. Without {@link #onFailure}, it rethrows the factory's failure. */
    public void start(Function<Loop, Duty> factory) {
        if (duty != null || !alive) {
            throw new IllegalStateException(name + " has already run");
        }
        try {
            duty = factory.apply(this);
            wake();
        } catch (RuntimeException | Error failure) {
            if (!dieOf(failure)) {
                throw failure;
            }
        }
    }

    public String name() {
        return name;
    }

    /** Its links show credentials with only this role. */
    public void setRole(Role only) {
        role = only;
    }

    public int zone() {
        return zone;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Kills the process. Peers see its links close. A running task may get part of the way; queued ones are lost. */
    public void kill() {
        die(false);
    }

    /**
     * Kills the machine. Peers hear nothing more, and connects hang until someone listens there again. For a whole
     * power cut, call {@link FakeDisk#losePower} next.
     */
    public void killSilently() {
        die(true);
    }

    /** Freezes the loop and its workers. Its clock runs on, and connects to it still succeed. */
    public void pause() {
        paused = true;
        spawned.forEach(FakeLoop::pause);
    }

    /** The duty may run before or after the frames that were waiting. */
    public void resume() {
        if (paused) {
            paused = false;
            dutyFirst = dice.nextBoolean();
            workers.forEach(FakeWorker::resume);
            spawned.forEach(FakeLoop::resume);
            wake();
        }
    }

    /** Holds up this loop alone, as a withheld core would. Its workers and the loops that it has spawned go on. */
    public void stall(long ns) {
        busyUntilNs = Math.max(busyUntilNs, world.nowNs() + ns);
    }

    /** Holds up the loops that this one has spawned, as a long task or a busy core would. This one goes on. */
    public void stallSpawned(long ns) {
        spawned.forEach(loop -> loop.stall(ns));
    }

    /** Call it before the start, for a process that runs on the same machine as an earlier one, with no reboot between. */
    public void takeClocksOf(FakeLoop earlier) {
        clock = earlier.clock;
    }

    public void jumpWallClock(long micros) {
        clock.jumpWall(micros);
    }

    /** Makes every turn take this many times as long; 1 is normal. */
    public void setSlowness(double factor) {
        slowness = factor;
    }

    /** While set, no link counts as having been read to its end, as when input comes faster than turns read it. */
    public void setSocketsFilled(boolean filled) {
        socketsFilled = filled;
    }

    /** The most that any of its links has been told to read in a turn, or 0. Here each turn reads all the same. */
    public int mostReadPerTurn() {
        return links.stream().mapToInt(link -> link.readPerTurn).max().orElse(0);
    }

    /** Narrows the network's window for what this loop and those that it has spawned send, so that frames queue up and arrive one by one. */
    public void setSendWindow(int bytes) {
        sendWindowBytes = bytes;
        spawned.forEach(loop -> loop.setSendWindow(bytes));
    }

    /** How long each task takes from now on, drawn evenly. The default is 50 to 500 microseconds. */
    public void setWorkerLatency(long minNs, long maxNs) {
        workerLatency = new Latency(minNs, maxNs);
        latencyByWorker.clear();
    }

    /** The same for the workers whose names contain {@code namePart}, until the next call without a name. */
    public void setWorkerLatency(String namePart, long minNs, long maxNs) {
        latencyByWorker.put(namePart, new Latency(minNs, maxNs));
    }

    /** With a handler, an exception only kills this loop, and then goes to the handler. */
    public void onFailure(Consumer<Throwable> handler) {
        failureHandler = handler;
    }

    /** With a handler, the process goes on after what it means to {@link #survive}, as a real one does. */
    public void onSurvival(Consumer<RuntimeException> handler) {
        survivalHandler = handler;
    }

    @Override
    public void survive(String remedy, RuntimeException failure) {
        if (first.survivalHandler == null) {
            throw failure;
        }
        first.survivalHandler.accept(failure);
    }

    /** It runs whenever a thread of the process is woken, and can stand for a bug by throwing. */
    public void setWakeHook(@Nullable Runnable hook) {
        wakeHook = hook;
    }

    @Override
    public long nanoTime() {
        return clock.nanoTime();
    }

    @Override
    public long wallMicros() {
        return clock.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        requireOwnThread();
        world.network().listen(address, new Listener(this, maxFrameLength, acceptor));
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        requireOwnThread();
        return FakeLink.dial(this, first.redirect.apply(address), maxFrameLength, handler);
    }

    /** How many of the process's open links lead to an address. */
    public long linksTo(Address address) {
        return allLinks()
                .filter(link -> link.isOpen() && link.address.equals(address))
                .count();
    }

    /** Leads the process's dials elsewhere, as a roster does. Its links to an address that has moved are broken. */
    public void setRedirect(UnaryOperator<Address> latest) {
        redirect = latest;
        allLinks()
                .filter(link -> !latest.apply(link.address).equals(link.address))
                .forEach(FakeLink::onAddressMoved);
    }

    @Override
    public Worker worker(String workerName) {
        requireOwnThread();
        var worker = new FakeWorker(this, workerName);
        workers.add(worker);
        return worker;
    }

    @Override
    public Loop spawn(String unusedName, Function<Loop, Duty> factory) {
        requireOwnThread();
        var second = new FakeLoop(world, name, zone, this);
        spawned.add(second);
        second.duty = factory.apply(second);
        second.wake();
        return second;
    }

    @Override
    public void log(String line) {
        world.log(name, line);
    }

    @Override
    public void logAs(String source, String line) {
        world.log(name + " " + source, line);
    }

    @Override
    public void wake() {
        if (first.wakeHook != null) {
            first.wakeHook.run();
        }
        turnAlarm.ringBy(busyUntilNs);
    }

    /** Its own, and those of the loops that it has spawned. */
    Stream<FakeLink> allLinks() {
        return Stream.concat(links.stream(), spawned.stream().flatMap(FakeLoop::allLinks));
    }

    void post(Inlet inlet) {
        if (!inlet.isPosted) {
            inlet.isPosted = true;
            posted.add(inlet);
            wake();
        }
    }

    void flushAtEndOfTurn(FakeLink link) {
        unflushed.add(link);
        if (activity != Activity.TURN) {
            wake();
        }
    }

    void runTask(Runnable task) {
        guard(Activity.TASK, task);
    }

    long drawTaskNs(String workerName) {
        Latency latency = first.workerLatency;
        for (Map.Entry<String, Latency> named : first.latencyByWorker.entrySet()) {
            if (workerName.contains(named.getKey())) {
                latency = named.getValue();
            }
        }
        return dice.nextLong(latency.minNs, latency.maxNs + 1);
    }

    void requireOwnThread() {
        if (activity == Activity.TASK) {
            throw new IllegalStateException("a worker task may only wake its loop");
        }
    }

    private void turn() {
        if (world.nowNs() < busyUntilNs) {
            wake();
            return;
        }
        // A spawned loop now and then falls behind, so that seeds interleave the two in many ways.
        int lag = !equals(first) && dice.nextInt(16) == 0 ? dice.nextInt(1, MAX_SPAWNED_LAG) : 1;
        busyUntilNs =
                world.nowNs() + Math.max(1, (long) (dice.nextInt(MIN_TURN_NS, MAX_TURN_NS) * first.slowness * lag));
        hasReadLinks = !dutyFirst;
        if (dutyFirst) {
            dutyFirst = false;
            wake();
        } else {
            deliver();
        }
        if (duty != null && alive) {
            turnAlarm.ringBy(Math.max(busyUntilNs, clock.worldTimeOf(duty.work(nanoTime()))));
        }
        while (!unflushed.isEmpty()) {
            unflushed.removeFirst().endTurn();
        }
    }

    /** In any order between links and workers, as a selector would. */
    private void deliver() {
        List<Inlet> inlets = posted;
        posted = delivering;
        delivering = inlets;
        for (int left = inlets.size(); left > 0 && alive; left--) {
            Collections.swap(inlets, dice.nextInt(left), left - 1);
            Inlet inlet = inlets.remove(left - 1);
            inlet.isPosted = false;
            inlet.deliver();
        }
    }

    private void guard(Activity kind, Runnable work) {
        activity = kind;
        try {
            work.run();
        } catch (RuntimeException | Error failure) {
            if (!first.dieOf(failure)) {
                throw new AssertionError(
                        "seed " + world.seed() + ": " + new LogLine(world.nowNs(), name, failure.toString()), failure);
            }
        } finally {
            activity = Activity.IDLE;
        }
    }

    /** Returns whether the run may go on. */
    private boolean dieOf(Throwable failure) {
        boolean crashed = failure instanceof Crash;
        stop(crashed);
        if (!crashed && failureHandler != null) {
            failureHandler.accept(failure);
        }
        return crashed || failureHandler != null;
    }

    private void die(boolean silently) {
        if (stop(silently)
                && activity == Activity.IDLE
                && spawned.stream().allMatch(each -> each.activity == Activity.IDLE)) {
            workers.forEach(worker -> worker.interrupt(silently));
            spawned.forEach(each -> each.workers.forEach(worker -> worker.interrupt(silently)));
        }
    }

    private boolean stop(boolean silently) {
        if (!alive) {
            return false;
        }
        alive = false;
        spawned.forEach(each -> each.stop(silently));
        world.network().unlisten(this, silently);
        List.copyOf(links).forEach(link -> link.abandon(silently));
        return true;
    }
}
