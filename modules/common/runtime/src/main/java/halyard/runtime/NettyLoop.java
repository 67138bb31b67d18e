package halyard.runtime;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.invoke.VarHandle;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real {@link Loop}: one thread that drives a Netty event loop by hand. */
public final class NettyLoop extends ChannelLoop implements AutoCloseable {
    private static final long ORIGIN_NS = Math.min(0, System.nanoTime());

    private static final long WALL_CLOCK_REFRESH_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LIVELINESS_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int LIVELY_TURNS = 50;
    private static final long CROWD_BEAT_NS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long LONG_TURN_NS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long SURVIVAL_LOG_GAP_NS = TimeUnit.SECONDS.toNanos(1);
    private static final DateTimeFormatter LOG_TIME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private final String name;
    private final long spinNs;
    private final Consumer<Throwable> onFailure;
    private final Transport transport;
    private final Thread thread;
    private final ManualIoEventLoop events;
    private final Sockets sockets;
    private final LoopMeter meter;
    private final Links links = new Links(this);
    private final LoopPlace place =
            new LoopPlace(ThreadCpu::ofThisThreadNs, zone -> Cores.move(Cores.THIS_THREAD, zone));
    private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();
    /** Those that aren't loose. */
    private final List<ThreadWorker> ownWorkers = new CopyOnWriteArrayList<>();

    private final AtomicBoolean woken = new AtomicBoolean();
    private final AtomicReference<Function<Loop, Duty>> factory = new AtomicReference<>();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private final CompletableFuture<Boolean> started = new CompletableFuture<>();
    private final List<NettyLoop> spawned = new CopyOnWriteArrayList<>();

    private volatile boolean running = true;
    private String logName;
    private boolean closing;
    private boolean muted;
    private boolean logsLongTurns;
    private long leastBeatNs;
    private long beatNs;
    private long recentNs;
    private long periodEndNs;
    private int busyTurns;
    private boolean wasLively;
    private @Nullable RandomGenerator random;
    private long wallOffsetMicros;
    private long wallRefreshNs;
    private long nextSurvivalLogNs;

    /**
     * @param spinNs how long a busy loop polls after its last work before it sleeps
     * @param onFailure hears, once and on the loop's thread, the exception that stopped the loop
     */
    public NettyLoop(String name, long spinNs, Consumer<Throwable> onFailure) {
        this(name, spinNs, onFailure, Transport.best());
    }

    NettyLoop(String name, long spinNs, Consumer<Throwable> onFailure, Transport transport) {
        this.name = name;
        logName = name;
        meter = new LoopMeter(name);
        this.spinNs = spinNs;
        this.onFailure = onFailure;
        this.transport = transport;
        // Netty's pools keep a cache only for this kind of thread.
        thread = new FastThreadLocalThread(this::live, name);
        events = new ManualIoEventLoop(thread, transport.ioHandlers()) {
            @Override
            protected boolean canBlock() {
                return !woken.get();
            }
        };
        sockets = new Sockets(this, events, transport);
    }

    /** Runs the factory on the loop's thread, waits for it and rethrows its failure. Its duty then runs every turn. */
    public void start(Function<Loop, Duty> dutyFactory) {
        if (!factory.compareAndSet(null, dutyFactory)) {
            throw new IllegalStateException("loop " + name + " was already started or closed");
        }
        thread.start();
        if (!started.join()) {
            Throwable cause = failure.get();
            if (cause instanceof Error error) {
                throw error;
            }
            throw cause instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(cause);
        }
    }

    /**
     * Runs the commands queued so far, finishes that turn, and closes every socket; handlers hear nothing of it.
     * Called from outside the loop and its workers, it waits until their threads have ended.
     */
    @Override
    public void close() {
        execute(() -> closing = true);
        if (factory.compareAndSet(null, loop -> nowNs -> nowNs)) {
            // Only its own thread may free what Netty holds.
            thread.start();
        }
        if (Thread.currentThread() != thread && workers.stream().noneMatch(ThreadWorker::isCurrentThread)) {
            Threads.join(thread);
        }
    }

    /** Byte streams on this loop, for code that never runs in the simulator. */
    public Sockets sockets() {
        return sockets;
    }

    /** This loop, and then those that it has spawned. */
    public List<NettyLoop> withSpawned() {
        return Stream.concat(Stream.of(this), spawned.stream()).toList();
    }

    NettyLink newLink(int maxFrameLength) {
        return new NettyLink(this, links, maxFrameLength);
    }

    @Override
    public void fail(Throwable cause) {
        failure.compareAndSet(null, cause);
        running = false;
        wake();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime() - ORIGIN_NS;
    }

    @Override
    public long recentNanoTime() {
        return recentNs;
    }

    @Override
    void noteTime() {
        recentNs = nanoTime();
    }

    @Override
    public long wallMicros() {
        // Reading the wall clock itself allocates.
        long nowNs = nanoTime();
        if (nowNs >= wallRefreshNs) {
            Instant now = Instant.now();
            nowNs = nanoTime();
            wallOffsetMicros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000 - nowNs / 1000;
            wallRefreshNs = nowNs + WALL_CLOCK_REFRESH_NS;
        }
        return wallOffsetMicros + nowNs / 1000;
    }

    @Override
    public RandomGenerator random() {
        if (random == null) {
            random = new SecureRandom();
        }
        return random;
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        sockets.doorkeeper()
                .listenForMembers(address, channel -> newLink(maxFrameLength).accept(channel, acceptor));
    }

    @Override
    public void listenForClients(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        sockets.listenForClients(address, channel -> newLink(maxFrameLength).acceptClient(channel, acceptor));
    }

    @Override
    public void listenForText(Address address, Consumer<SocketChannel> setUp) {
        sockets.listenForText(address, setUp);
    }

    @Override
    public void stopListening(Address address) {
        sockets.stopListening(address);
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        NettyLink link = newLink(maxFrameLength);
        link.dial(address, handler);
        return link;
    }

    @Override
    public Worker worker(String workerName) {
        return startWorker(workerName, Cores::stepAside);
    }

    @Override
    public Worker promptWorker(String workerName) {
        return startWorker(workerName, Scheduler::wakePromptly);
    }

    @Override
    public Worker syncWorker(String workerName) {
        Worker worker = promptWorker(workerName);
        worker.run(Cores::joinDiskInterrupts, () -> {});
        return worker;
    }

    @Override
    public LooseWorker looseWorker(String workerName, boolean isPrompt, Runnable onEnded) {
        return startWorker(workerName, isPrompt ? Scheduler::wakePromptly : Cores::stepAside, onEnded);
    }

    private Worker startWorker(String workerName, Runnable first) {
        ThreadWorker worker = startWorker(workerName, first, this::wake);
        ownWorkers.add(worker);
        return worker;
    }

    private ThreadWorker startWorker(String workerName, Runnable first, Runnable onEnded) {
        ThreadWorker worker = new ThreadWorker(this, name + "-" + workerName, onEnded);
        workers.add(worker);
        worker.start();
        worker.run(first, () -> {});
        return worker;
    }

    @Override
    public Loop spawn(String spawnedName, Function<Loop, Duty> dutyFactory) {
        var second = new NettyLoop(spawnedName, 0, this::fail);
        startSpawned(second, dutyFactory);
        return second;
    }

    @Override
    public void spawnAlike(String spawnedName, Function<ChannelLoop, Duty> dutyFactory) {
        var second = new NettyLoop(spawnedName, spinNs, this::fail, transport);
        startSpawned(second, started -> dutyFactory.apply(second));
    }

    private void startSpawned(NettyLoop second, Function<Loop, Duty> dutyFactory) {
        second.logName = logName;
        second.muted = muted;
        second.logsLongTurns = logsLongTurns;
        second.setBeat(leastBeatNs);
        second.setMayStepAside(place.mayStepAside());
        second.secureWith(sockets.doorkeeper().security());
        second.wakePromptly();
        spawned.add(second);
        second.start(dutyFactory);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A channel that can't be registered is closed.
    protected void register(SocketChannel channel, Runnable then) {
        events.register(channel).addListener(registered -> guard(then));
    }

    @Override
    public void time(AckStage stage, boolean atPrimary, long tookNs, long bytes) {
        meter.of(stage, atPrimary).add(tookNs, bytes);
    }

    @Override
    public void log(String line) {
        logAs(logName, line);
    }

    @Override
    public void logAs(String source, String line) {
        if (!muted) {
            System.out.println(logLine(source, line));
        }
    }

    @Override
    public void survive(String remedy, RuntimeException cause) {
        // A client may be able to repeat it at will.
        if (nanoTime() >= nextSurvivalLogNs) {
            nextSurvivalLogNs = nanoTime() + SURVIVAL_LOG_GAP_NS;
            log(remedy + " after an internal error: " + Failures.withOrigin(cause));
        }
    }

    public static String logLine(String source, String line) {
        return LOG_TIME.format(Instant.now()) + " " + source + " " + line;
    }

    /**
     * Makes the loop rest after a short turn, so that turns come about this far apart and each carries more. A system
     * call costs as much as ten actions. Call it before {@link #start}.
     */
    public void setBeat(long beatNs) {
        leastBeatNs = beatNs;
        this.beatNs = beatNs;
    }

    @Override
    public void spaceTurns(long gapNs) {
        beatNs = Math.max(leastBeatNs, gapNs);
        place.setServesCrowd(gapNs >= CROWD_BEAT_NS && leastBeatNs < CROWD_BEAT_NS);
    }

    @Override
    public void setMayStepAside(boolean may) {
        place.setMayStepAside(may);
    }

    /** Spares a loop on the path of an ack the wait for a core when it wakes. */
    public void wakePromptly() {
        execute(Scheduler::wakePromptly);
    }

    /** Gives the loop its credentials. Failed handshakes go to its log. Call it before {@link #start}. */
    public void secureWith(Security security) {
        secureWith(security, this::log);
    }

    /** The listener hears why a handshake failed, on the loop's thread and at most once in five seconds. */
    public void secureWith(Security security, Consumer<String> onNotice) {
        sockets.doorkeeper().use(security, onNotice);
    }

    /** Call it before {@link #start}. */
    public void logLongTurns() {
        logsLongTurns = true;
    }

    /** Drops this loop's log lines and metrics. Call it before {@link #start}. */
    public void mute() {
        muted = true;
    }

    @Override
    public void wake() {
        // What the caller has just published must be visible before we decide that a turn is already due.
        VarHandle.fullFence();
        if (!woken.get() && !woken.getAndSet(true)) {
            events.wakeup();
        }
    }

    @Override
    protected boolean isRunning() {
        return running;
    }

    /** Runs a callback from inside Netty, which would log its exception and carry on. */
    void guard(Runnable callback) {
        try {
            if (running) {
                callback.run();
            }
        } catch (Throwable cause) {
            fail(cause);
        }
    }

    private void live() {
        guard(() -> {
            Threads.removeTimerSlack();
            CorePlan.joinShared();
            Duty duty = Objects.requireNonNull(factory.get()).apply(this);
            if (!muted) {
                meter.open();
                if (CorePlan.takeOwnCore(name)) {
                    log("has given " + name + " a core of its own");
                }
            }
            started.complete(true);
            takeTurns(duty);
        });
        running = false;
        meter.close();
        try {
            closeSockets();
        } finally {
            // A worker may be stuck in a sick disk, so the failure is told before they are waited for.
            Throwable cause = failure.get();
            if (!started.complete(false) && cause != null) {
                onFailure.accept(cause);
            }
            spawned.forEach(NettyLoop::close);
            workers.forEach(ThreadWorker::awaitEnd);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Yielding only helps, and nothing relies on it.
    private void takeTurns(Duty duty) {
        long deadlineNs = 0;
        long spinUntilNs = 0;
        while (running && !closing) {
            long nowNs = nanoTime();
            beginPoll(nowNs);
            boolean hurries = nowNs >= deadlineNs || nowNs < spinUntilNs;
            int handled = hurries ? events.runNow() : events.run(Math.min(deadlineNs - nowNs, MAX_SLEEP_NS));
            boolean hasWork = (woken.get() && woken.getAndSet(false)) || handled > 0;
            boolean takesTurn = hasWork || nanoTime() >= deadlineNs;
            if (takesTurn) {
                meter.onTurn();
                noteTime();
                long beganNs = recentNs;
                deadlineNs = finishTurn(duty);
                place.review(beganNs);
                long tookNs = nanoTime() - (hurries ? nowNs : beganNs);
                if (tookNs > LONG_TURN_NS && logsLongTurns) {
                    log("took " + TimeUnit.NANOSECONDS.toMillis(tookNs) + " ms over one turn of " + name);
                }
                if (beatNs > 0 && deadlineNs > nanoTime()) {
                    LockSupport.parkNanos(Math.min(deadlineNs, Math.max(nowNs, beganNs - beatNs / 2) + beatNs)
                            - nanoTime());
                }
            }
            if (hasWork && spinNs > beatNs && isLively(nowNs)) {
                spinUntilNs = nanoTime() + spinNs;
            } else if (!hasWork && spinNs > 0 && hurries) {
                Thread.yield(); // The scheduler may have put a worker behind this thread.
            }
            if (hurries && !takesTurn) {
                meter.onEmptyPoll(nanoTime() - nowNs);
            }
        }
    }

    /** Heartbeats alone are too few to be worth a core. */
    private boolean isLively(long nowNs) {
        if (nowNs >= periodEndNs) {
            wasLively = busyTurns >= LIVELY_TURNS && nowNs < periodEndNs + LIVELINESS_PERIOD_NS;
            periodEndNs = nowNs + LIVELINESS_PERIOD_NS;
            busyTurns = 0;
        }
        return ++busyTurns >= LIVELY_TURNS || wasLively;
    }

    private long finishTurn(Duty duty) {
        for (int i = 0; i < ownWorkers.size(); i++) {
            ownWorkers.get(i).finishJobs();
        }
        runWaitingWork();
        sockets.doorkeeper().review();
        links.announceClosed();
        long deadlineNs = running ? duty.work(nanoTime()) : 0;
        links.flush();
        return endTurn() ? 0 : deadlineNs;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // We drive it to its end ourselves.
    private void closeSockets() {
        events.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!events.isTerminated()) {
            events.runNow();
        }
    }
}
