package halyard.load;

import halyard.flow.FlowSource;
import halyard.runtime.Cores;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.concurrent.ringbuffer.RingBuffer;

/**
 * Sends a flow to a venue in an open loop: each row leaves at its time, whatever became of the rows before it, and its
 * latency counts from that time.
 */
public final class LoadRun {
    private static final int SAMPLE_QUEUE_BYTES = 1 << 23;
    /** A shorter flow isn't worth the wait for a full rehearsal. */
    private static final int LONG_FLOW_ROWS = 5000;

    private static final long POLL_NS = 5_000_000;
    private static final long PROGRESS_NS = 100_000_000;
    /** Leaves time for every sender's samples of a moment to arrive before they are merged. */
    private static final long TALLY_LAG_NS = 10_000_000;

    private static final long HEAD_START_NS = 20_000_000;
    private static final long PRIME_NS = 2_000_000_000L;
    private static final long CONNECT_NS = 10_000_000_000L;
    private static final long SETTLE_NS = 2_500_000_000L;

    private final LoadSettings settings;
    private final Troubles troubles;
    private final Fleet fleet;
    private final Seats seats;
    private final RingBuffer[] samples;
    private final Feeders feeders;
    private final Tally tally;
    private volatile Pace pace;
    private volatile long startNs;
    private volatile boolean started;
    private volatile long stopRequestedNs;
    private volatile boolean stopRequested;
    private volatile boolean over;

    /** The run takes over the source, and closes it. */
    public LoadRun(LoadSettings settings, FlowSource source) {
        this(settings, List.of(source));
    }

    /** Sends the parts side by side, each read by a thread of its own. */
    public LoadRun(LoadSettings settings, List<FlowSource> parts) {
        this.settings = settings;
        pace = Pace.of(settings.speed);
        troubles = new Troubles(settings.warnings);
        fleet = new Fleet(settings, troubles);
        seats = new Seats(settings);
        if (settings.graceMs != 0 && settings.dialect != null) {
            throw new LoadException("only a load over the binary protocol can ask for cancel-on-disconnect", null);
        }
        if (seats.count() == 0) {
            throw new LoadException("the venue has no firms", null);
        }
        int threads = settings.oneAtATime ? 1 : Math.min(settings.threads, seats.count());
        samples = Rings.create(threads, SAMPLE_QUEUE_BYTES);
        feeders = new Feeders(settings, parts, seats, threads);
        tally = new Tally(samples, settings.venue.shardCount());
    }

    /**
     * Runs to the end, once. {@code onProgress} is called on the caller's thread every 100 ms after the clock has started;
     * the load goes on while it blocks.
     *
     * @throws LoadException if no gateway answers at the start, or the venue refuses a key
     */
    public LoadReport run(Consumer<Progress> onProgress) {
        try (fleet) {
            feeders.each().forEach(feeder -> startThread("load-feeder", feeder));
            long primedNs = System.nanoTime() + PRIME_NS;
            await(() -> feeders.arePrimed() || feeders.queued() >= LONG_FLOW_ROWS, PRIME_NS);
            boolean warmsUp = settings.warmUp && !settings.oneAtATime;
            if (warmsUp) {
                Rehearsal.play(settings, feeders.areFinished() && feeders.queued() < LONG_FLOW_ROWS);
            }
            await(feeders::arePrimed, primedNs - System.nanoTime());
            fleet.connect(seats, feeders, samples, () -> pace);
            awaitSessions();
            if (warmsUp) {
                // What was set up moves to the old generation now, and not in a pause under load.
                System.gc();
            }
            long aheadNs = awaitStart();
            startNs = fleet.nanoTime() + aheadNs;
            started = true;
            startThread("load-tally", this::tallyUntilOver);
            fleet.startSending(startNs);
            return finish(follow(onProgress));
        } finally {
            over = true;
            feeders.each().forEach(Feeder::stop);
        }
    }

    /**
     * Sends no more rows. The run ends when those already sent have their answers, and after its patience at the latest.
     * Safe from any thread.
     */
    public synchronized void stop() {
        if (!stopRequested) {
            stopRequestedNs = System.nanoTime();
            stopRequested = true;
        }
    }

    /** The time in the run, on the scale of {@link LoadReport#window}, or 0 before it starts. Safe from any thread. */
    public long elapsedNs() {
        return started ? Math.max(0, fleet.nanoTime() - startNs) : 0;
    }

    /** Scales the flow's pace from a moment from now, in place of the speed so far. Safe from any thread. */
    public synchronized void setSpeed(double speed) {
        pace = pace.changedAt(elapsedNs() + HEAD_START_NS, speed);
    }

    public LiveSessions sessions() {
        return new LiveSessions(fleet, tally, troubles);
    }

    /** What is known so far of a stretch of the run. Safe from any thread. */
    public Window window(long fromNs, long toNs) {
        return tally.window(fromNs, toNs);
    }

    /**
     * This run's report as JSON. With a start time it also has what {@link ReportMerge} needs.
     *
     * @param flow names the flow, the same on every machine
     */
    public String toJson(LoadReport report, String flow) {
        return settings.startAt == null
                ? report.toJson()
                : ReportJson.ofPart(report, tally, settings.part, flow + " from " + settings.startAt.get());
    }

    private void awaitSessions() {
        if (!await(
                () -> fleet.all(client -> client.core().gateway() != null),
                Math.min(CONNECT_NS, settings.patienceNs))) {
            throw new LoadException("no gateway answers (" + fleet.lastProblem() + ")", null);
        }
        // A site may well be down, or a shard halted. The run then shows it.
        await(() -> fleet.all(ClientThread.Client::isAtHome), SETTLE_NS);
        long[] start = new long[settings.venue.shardCount()];
        if (settings.record != null && !await(() -> fleet.hasReached(start), settings.patienceNs)) {
            settings.warnings.accept("starting without every shard's snapshot");
        }
    }

    /** Returns how far ahead the start is. A late start would count as the venue's latency, so it is refused. */
    private long awaitStart() {
        if (settings.startAt == null) {
            return HEAD_START_NS;
        }
        Instant startAt = settings.startAt.get();
        Duration left = Duration.between(Instant.now(), startAt);
        if (left.isNegative()) {
            throw new LoadException(
                    "this machine was ready " + left.negated().toMillis()
                            + " ms after the start time; give a later one",
                    null);
        }
        await(() -> stopRequested, left.toNanos() - HEAD_START_NS);
        if (stopRequested) {
            throw new LoadException("stopped before the start time", null);
        }
        return Duration.between(Instant.now(), startAt).toNanos();
    }

    private LoadReport.Ending follow(Consumer<Progress> onProgress) {
        boolean sending = true;
        for (long nextProgressNs = 0; ; LockSupport.parkNanos(POLL_NS)) {
            troubles.throwIfFatal();
            if (sending && stopRequested) {
                sending = false;
                fleet.stopSending();
                tally.catchUp(elapsedNs());
            }
            boolean allSent = feeders.areFinished() && tally.taken() == feeders.queued();
            if ((allSent || !sending) && tally.outstanding() == 0) {
                return !allSent ? LoadReport.Ending.STOPPED : flowEnding();
            }
            if (tally.stalledNs(elapsedNs()) > settings.patienceNs) {
                fleet.stopSending();
                return LoadReport.Ending.STALLED;
            }
            if (!sending && isStopOverdue()) {
                return LoadReport.Ending.STOPPED;
            }
            if (elapsedNs() >= nextProgressNs) {
                nextProgressNs = (elapsedNs() / PROGRESS_NS + 1) * PROGRESS_NS;
                onProgress.accept(tally.progress(elapsedNs()));
            }
        }
    }

    /** A trickle of answers to retries keeps a run from counting as stalled, so a stop has a deadline of its own. */
    private boolean isStopOverdue() {
        return stopRequested && System.nanoTime() - stopRequestedNs > settings.patienceNs;
    }

    private LoadReport.Ending flowEnding() {
        Throwable failure = feeders.failure();
        if (failure == null) {
            return LoadReport.Ending.FINISHED;
        }
        settings.warnings.accept(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        return LoadReport.Ending.UNREADABLE;
    }

    private LoadReport finish(LoadReport.Ending ending) {
        long endNs = elapsedNs();
        long[] last = tally.ackedPositions();
        long drainNs = ending == LoadReport.Ending.STALLED ? 0 : settings.patienceNs;
        boolean caughtUp = settings.record == null || await(() -> fleet.hasReached(last), drainNs);
        var health = new LoadReport.Health(
                ending, feeders.malformed(), troubles.disconnects.get(), troubles.faultyStreams.get(), caughtUp);
        fleet.close();
        if (troubles.disconnectCancels.get() > 0) {
            settings.warnings.accept("cancel-on-disconnect took " + troubles.disconnectCancels + " orders");
        }
        tally.catchUp(elapsedNs());
        return tally.report(endNs, health);
    }

    private void tallyUntilOver() {
        while (!over) {
            tally.catchUp(elapsedNs() - TALLY_LAG_NS);
            LockSupport.parkNanos(POLL_NS);
        }
    }

    private boolean await(BooleanSupplier condition, long maxNs) {
        long deadlineNs = System.nanoTime() + maxNs;
        while (!condition.getAsBoolean()) {
            troubles.throwIfFatal();
            if (System.nanoTime() - deadlineNs >= 0 || isStopOverdue()) {
                return false;
            }
            LockSupport.parkNanos(POLL_NS);
        }
        return true;
    }

    /** A daemon, because the feeder may be stuck reading standard input when the run ends. */
    private void startThread(String name, Runnable work) {
        Runnable aside = () -> {
            Cores.stepAside();
            work.run();
        };
        var thread = new Thread(aside, name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failed, cause) -> troubles.onCrash(cause));
        thread.start();
    }
}
