package halyard.history;

import halyard.orders.ClientId;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the runs, the filter and the counter marks up with the log, one job at a time on one helper thread. */
final class Indexer {
    /** The rest after each chunk written, while there is no hurry. It leaves the disk to the journals. */
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Storage storage;
    private final Runs runs;
    private final RecentIds recent;
    private final LogWriter writer;
    private final LogRepair repair;
    private final Segments segments;
    private final IdFilter filter;
    private final CounterMarks marks;
    private final MarksFile marksFile;
    private final MarksCatchUp marksCatchUp;
    private final BatchIndexer batches;
    private final Lane lane;
    private @Nullable Job job;
    private boolean complete;
    private long resumeNs;
    private long stalledAtRepairs = -1;
    private long jobsEnded;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Indexer(Storage storage, EventLog log, IdHasher hasher, long marksSeed, Runs runs, RecentIds recent) {
        this.storage = storage;
        this.runs = runs;
        this.recent = recent;
        writer = log.writer;
        repair = log.repair;
        segments = log.segments;
        runs.reach(segments.missing().end());
        filter = new IdFilter(storage, runs);
        marks = new CounterMarks(storage, marksSeed);
        marksFile = new MarksFile(storage, marks);
        marksFile.load(log.tail.end());
        marksCatchUp = new MarksCatchUp(storage, log, hasher, marks);
        batches = new BatchIndexer(storage, log.segments, hasher, runs, filter, marks);
        lane = new Lane(
                storage, "index", () -> complete = Objects.requireNonNull(job).step(), this::onStep);
    }

    long jobsEnded() {
        return jobsEnded;
    }

    boolean isIdle() {
        return job == null;
    }

    /** For an empty log that now begins later. It must be idle. */
    void beginAt(long offset) {
        runs.reach(offset);
        filter.clear();
    }

    /** Whether the runs reach to where the tail's tables begin. Until then, no miss counts. */
    boolean hasCaughtUp() {
        return runs.end() >= recent.start();
    }

    /** Whether no lookup has to wait for a rebuild, and the filter spares most of them the disk. */
    boolean isWhole() {
        return hasCaughtUp() && runs.isWhole() && (runs.end() == 0 || filter.isLoaded());
    }

    /** False if the filter rules the ID out of the log up to {@link Runs#end}, holes included. */
    boolean mayHold(long hash, int account, int instrument, ClientId id) {
        return runs.end() > 0 && filter.view().mayHold(hash, account, instrument, id);
    }

    void warm(long[] hashes, int count) {
        loaded = filter.view().warm(hashes, count);
    }

    /** True if the marks rule the ID out likewise. */
    boolean isAboveMarks(int account, ClientId id) {
        return marks.end() >= runs.end() && marks.isAbove(account, id);
    }

    IdScreen screen(IdHasher hasher) {
        return new IdScreen(
                hasher,
                filter.view(),
                marks.end() >= runs.end() ? marks : null,
                recent.unindexed(),
                runs.end(),
                hasCaughtUp());
    }

    long work(long nowNs) {
        if (lane.isBusy()) {
            return Long.MAX_VALUE;
        }
        if (job == null) {
            job = nextJob();
        } else if (nowNs < resumeNs && !isInHurry()) {
            return resumeNs;
        }
        if (job != null) {
            lane.start();
        }
        return Long.MAX_VALUE;
    }

    private boolean isInHurry() {
        return recent.isPressing() || !hasCaughtUp() || !runs.isWhole();
    }

    private @Nullable Job nextJob() {
        boolean canReadLog = stalledAtRepairs != repair.repairs();
        Job next = isInHurry() && canReadLog ? nextBatch() : null;
        if (next == null && hasCaughtUp()) {
            next = filter.nextJob();
        }
        if (next == null) {
            next = marksFile.nextJob();
        }
        if (next == null && canReadLog) {
            next = nextBatch();
        }
        if (next == null && runs.isWhole() && marks.end() < runs.end()) {
            next = marksCatchUp.nextJob();
        }
        return next;
    }

    private @Nullable Job nextBatch() {
        // The latest events go first, since matching waits for them.
        Missing missing = segments.missing();
        Runs.Hole hole = runs.firstHole(missing.end(), Math.max(runs.end(), recent.indexTarget()));
        if (hole == null) {
            hole = runs.firstHole(0, missing.start());
        }
        if (hole == null) {
            return null;
        }
        writer.hurry(hole.end());
        return hole.end() <= writer.durableEnd() ? batches.fill(hole) : null;
    }

    private void onStep(@Nullable DamageException damage) {
        if (damage == null && !complete) {
            resumeNs = storage.loop.nanoTime() + REST_NS;
            return;
        }
        Objects.requireNonNull(job).end(damage == null);
        job = null;
        jobsEnded++;
        recent.release(runs.end());
        if (damage != null && damage.run != null) {
            runs.dropDamaged(damage.run);
        } else if (damage != null) {
            stalledAtRepairs = repair.repairs();
            repair.report(damage.offset);
        }
    }
}
