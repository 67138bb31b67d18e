package halyard.history;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Indexes again what a former release's runs cover, while those serve. It reads the archive, so it has a thread that
 * nothing waits for. The filter has these IDs already.
 */
final class Converter {
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_UNTHINNED = 2;

    private final Storage storage;
    private final EventLog log;

    private final Runs runs;
    private final JobLane lane;

    private @Nullable BatchIndexer batches;
    private long retryNs = Long.MIN_VALUE;

    Converter(Storage storage, EventLog log, Runs runs) {
        this.storage = storage;
        this.log = log;

        this.runs = runs;
        lane = new JobLane(storage, "archive-conversion", REST_NS, this::nextBatch, this::afterBatch);
    }

    long work(long nowNs) {
        return nowNs < retryNs ? retryNs : lane.work(nowNs, false);
    }

    private @Nullable Job nextBatch() {
        Runs.Hole hole = runs.firstToConvert();
        if (hole == null) {
            batches = null;
            return null;
        }
        if (isAheadOfMerges()) {
            return null;
        }
        if (batches == null) {
            batches = new BatchIndexer(storage, log.segments, runs, null);
        }
        return batches.fill(hole, null);
    }

    /** A new run is about three times its final size, so those that wait for a merge must stay few. */
    private boolean isAheadOfMerges() {
        int unthinned = 0;
        List<Run> young = runs.young();
        for (int i = 0; i < young.size(); i++) {
            Run run = young.get(i);
            unthinned += run.thin == null && log.segments.stubs.at(run.end - 1) != null ? 1 : 0;
        }
        return unthinned >= MAX_UNTHINNED || runs.generationEnds().size() > 2;
    }

    private void afterBatch(@Nullable DamageException damage) {
        if (damage != null) {
            log.repair.report(damage.offset);
            retryNs = storage.loop.nanoTime() + Archiver.RETRY_NS;
        }
    }
}
