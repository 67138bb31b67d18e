package halyard.history;

import halyard.events.EventBlock;
import halyard.orders.ClientId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the runs, the filter and the ranges up with the log, one job at a time on one helper thread. */
final class Indexer {
    /** The rest after each chunk written, while there is no hurry. It leaves the disk to the journals. */
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Runs runs;
    private final RecentIds recent;
    private final LogWriter writer;
    private final LogRepair repair;
    private final Segments segments;
    private final IdFilter filter;
    private final IdRanges ranges;
    private final IdRanges.Reader ownReader;
    private final IdRanges.Reader screensReader;
    final RangesFile rangesFile;
    private final RangesCatchUp rangesCatchUp;
    private final SpikeWatch spike;
    private final LatestStems latestStems;
    private final BatchIndexer batches;
    private final JobLane lane;

    /** Where ranges that have outlived the runs end, or 0. Once the log after that is indexed, they can clear new IDs. */
    private final long latestFrom;

    private RunScreen own;
    private long stalledAtRepairs = -1;
    private long jobsEnded;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Indexer(Storage storage, EventLog log, IdHasher hasher, long stemSeed, Runs runs, RecentIds recent) {
        this.runs = runs;
        this.recent = recent;
        writer = log.writer;
        repair = log.repair;
        segments = log.segments;
        runs.reach(segments.missing().end());
        rangesFile = new RangesFile(storage, stemSeed, log.tail.end());
        ranges = rangesFile.ranges;
        latestFrom = ranges.end() > runs.end() && startsGroup(storage, ranges.end()) ? ranges.end() : 0;
        runs.reach(latestFrom);
        ownReader = ranges.new Reader();
        screensReader = ranges.new Reader();
        rangesCatchUp = new RangesCatchUp(storage, log, hasher, ranges);
        HistorySettings settings = storage.settings;
        filter = new IdFilter(storage, runs, settings.filterBytes() + settings.rangesBytes() - ranges.layout.bytes());
        batches = new BatchIndexer(storage, log.segments, runs, filter);
        spike = new SpikeWatch(settings, storage.loop.nanoTime(), log.tail.end());
        latestStems = new LatestStems(ranges);
        lane = new JobLane(storage, "index", REST_NS, this::nextJob, this::afterJob);
        own = screenFor(ownReader);
    }

    /** Only there can a run begin without the one before it. */
    private boolean startsGroup(Storage storage, long offset) {
        var reader = new LogReader(storage, segments, EventBlock.MAX_LENGTH);
        try {
            return reader.startsGroup(offset);
        } catch (DamageException e) {
            return false;
        } finally {
            reader.close();
        }
    }

    boolean letsWorkWait() {
        return spike.letsWorkWait();
    }

    long jobsEnded() {
        return jobsEnded;
    }

    long unorderedIds() {
        return ranges.unordered();
    }

    void clearFilter() {
        filter.clear();
        own = screenFor(ownReader);
    }

    void onRunsChanged() {
        own = screenFor(ownReader);
        jobsEnded++;
        recent.release(runs.end());
    }

    /** Whether the runs reach to where the tail's tables begin. Until then, no miss counts. */
    boolean hasCaughtUp() {
        return runs.end() >= recent.start();
    }

    /** Whether no lookup has to wait for a rebuild, and memory spares most of them the disk. */
    boolean isWhole() {
        return hasCaughtUp()
                && runs.isWhole()
                && (runs.end() == 0 || filter.isLoaded())
                && ranges.trustedEnd() >= filter.view().start;
    }

    /** False if memory rules the ID out of the log up to {@link Runs#end}, holes included. */
    boolean mayHold(long hash, int account, int instrument, ClientId id) {
        return own.mayHold(hash, account, instrument, id);
    }

    long searchEnd(IdKey key) {
        return own.searchEnd(key);
    }

    void warm(long[] hashes, int[] accounts, int count) {
        loaded = own.warm(hashes, accounts, count);
    }

    IdScreen screen(IdHasher hasher) {
        return new IdScreen(hasher, screenFor(screensReader), recent.unindexed(), hasCaughtUp());
    }

    long work(long nowNs, long logEnd, long futileLookups) {
        long deadlineNs = spike.work(nowNs, logEnd, futileLookups);
        // Batches go first, so their rests would leave the ranges no time.
        return Math.min(
                deadlineNs, lane.work(nowNs, isInHurry() || (spike.needsRanges() && ranges.end() < runs.end())));
    }

    private RunScreen screenFor(IdRanges.Reader reader) {
        return new RunScreen(runs.end(), filter.view(), ranges, reader, latestStems);
    }

    private boolean isInHurry() {
        return recent.isPressing() || !hasCaughtUp() || !runs.isWhole();
    }

    private @Nullable Job nextJob() {
        boolean canReadLog = stalledAtRepairs != repair.repairs();
        Job next = isInHurry() && canReadLog && !rangesFile.hasDraft() ? nextBatch() : null;
        if (next == null && hasCaughtUp()) {
            next = filter.nextJob();
        }
        if (next == null) {
            next = rangesFile.nextJob(ranges.end() < runs.end());
        }
        if (next == null && canReadLog) {
            next = nextBatch();
        }
        long rangesDue = ranges.isInDoubt() ? Math.min(ranges.proofOffset(), writer.durableEnd()) : runs.end();
        if (next == null && runs.isWhole() && ranges.end() < rangesDue && !rangesMayLag()) {
            next = rangesCatchUp.nextJob(rangesDue, !spike.needsRanges() && canDoWithoutRanges());
        }
        return next;
    }

    private boolean rangesMayLag() {
        spike.onRangesBehindBy(runs.end() - ranges.end());
        return spike.letsWorkWait() && canDoWithoutRanges();
    }

    private boolean canDoWithoutRanges() {
        return !ranges.isInDoubt() && ranges.end() >= filter.view().start && latestStems.covering(runs.end()) != null;
    }

    private @Nullable Job nextBatch() {
        // The latest events go first, since matching waits for them.
        Missing missing = segments.missing();
        Runs.Hole hole = runs.afterLast(recent.indexTarget());
        long limit = Math.max(runs.end(), recent.indexTarget());
        if (hole == null && latestFrom > missing.end()) {
            hole = runs.firstHole(latestFrom, limit);
        }
        if (hole == null) {
            hole = runs.firstHole(missing.end(), limit);
        }
        if (hole == null) {
            hole = runs.firstHole(0, missing.start());
        }
        if (hole == null) {
            return null;
        }
        writer.hurry(hole.end());
        if (hole.end() > writer.durableEnd()) {
            return null;
        }
        return rangesMayLag() || ranges.end() < hole.start()
                ? batches.fillAheadOfRanges(hole, latestStems)
                : batches.fill(hole, ranges);
    }

    private void afterJob(@Nullable DamageException damage) {
        ranges.publish();
        onRunsChanged();
        if (damage != null && damage.run != null) {
            runs.dropDamaged(damage.run);
        } else if (damage != null) {
            stalledAtRepairs = repair.repairs();
            repair.report(damage.offset);
        }
    }
}
