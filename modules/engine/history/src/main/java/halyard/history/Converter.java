package halyard.history;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Indexes again what a former release's runs cover, while those serve. It reads the archive, so it has a thread that
 * nothing waits for. The filter has these IDs already.
 */
final class Converter {
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(20);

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
        if (batches == null) {
            batches = new BatchIndexer(storage, log.segments, runs, null, null);
        }
        return batches.fill(hole);
    }

    private void afterBatch(@Nullable DamageException damage) {
        if (damage != null) {
            log.repair.report(damage.offset);
            retryNs = storage.loop.nanoTime() + Archiver.RETRY_NS;
        }
    }
}
