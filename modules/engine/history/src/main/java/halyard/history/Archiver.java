package halyard.history;

import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the log's oldest files to the archive, on a thread that nothing waits for. From half of the cap it works while
 * the log is quiet, so a spike finds room. From three quarters it works anyway, faster than the log grows.
 */
final class Archiver {
    static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long PRESSED_REST_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** A step is a chunk. The log counts as quiet if it grew by less than this part of one during a rest. */
    private static final int QUIET_PART = 8;
    /** When pressed it takes several chunks for each sync, as the log's writer does, or a slow sync would leave it behind. */
    private static final int PRESSED_CHUNKS = 4;

    private final Storage storage;
    private final Segments segments;
    private final LogRepair repair;
    private final LogReader reader;
    private final Lane lane;
    private @Nullable ArchiveCopy copy;
    private @Nullable Stub made;
    private @Nullable UncheckedIOException failure;
    private volatile boolean failing;
    /** Where the files that are not archived begin: in all of the log, and after its missing stretch. */
    private long oldest;

    private long oldestAfterMissing;
    private int stepBytes;
    private long lastStepNs;
    private long logEndAtLastStep;
    private long retryNs;

    Archiver(Storage storage, Segments segments, LogRepair repair) {
        this.storage = storage;
        this.segments = segments;
        this.repair = repair;
        reader = LogReader.withArchive(storage, segments, storage.settings.chunkBytes());
        lane = new Lane(storage, "archive", this::step, this::onStep).onArchive();
    }

    boolean isFailing() {
        return failing;
    }

    /** Whether fetching more older events now would pass the cap. */
    boolean isBehindBackfill(long logEnd) {
        oldest = firstRecentFrom(oldest);
        return recentBytes(logEnd) > storage.settings.recentBytes() / 2
                && segments.missing().start() - oldest > storage.settings.segmentBytes()
                && !failing;
    }

    /** Files stay until the runs cover them. Returns the next deadline. */
    long work(long nowNs, long logEnd, Runs runs) {
        long recentBytes = recentBytes(logEnd);
        long cap = storage.settings.recentBytes();
        if (lane.isBusy() || nowNs < retryNs || (copy == null && (recentBytes <= cap / 2 || !begin(runs)))) {
            return Long.MAX_VALUE;
        }
        boolean pressed = recentBytes > cap / 4 * 3 || segments.missing().length() > 0;
        boolean quiet = logEnd - logEndAtLastStep < storage.settings.chunkBytes() / QUIET_PART;
        long dueNs = lastStepNs + (pressed ? PRESSED_REST_NS : REST_NS);
        if (nowNs < dueNs && (quiet || !pressed)) {
            return dueNs;
        }
        lastStepNs = nowNs;
        logEndAtLastStep = logEnd;
        if (quiet || pressed) {
            stepBytes = (pressed ? PRESSED_CHUNKS : 1) * storage.settings.chunkBytes();
            lane.start();
        }
        return nowNs + REST_NS;
    }

    private long recentBytes(long logEnd) {
        return logEnd - segments.stubs.archivedBytes() - segments.missing().length();
    }

    private boolean begin(Runs runs) {
        oldest = firstRecentFrom(oldest);
        oldestAfterMissing =
                firstRecentFrom(Math.max(oldestAfterMissing, segments.missing().end()));
        return !repair.hasGaps() && (begin(oldest, runs) || begin(oldestAfterMissing, runs));
    }

    private boolean begin(long start, Runs runs) {
        long end = segments.endOfFileWith(start);
        if (end <= start || end > runs.coveredFrom(start)) {
            return false;
        }
        copy = new ArchiveCopy(storage, reader, start, end);
        return true;
    }

    private long firstRecentFrom(long from) {
        long offset = from;
        for (Stub stub = segments.stubs.at(offset); stub != null; stub = segments.stubs.at(offset)) {
            offset = stub.end();
        }
        return offset;
    }

    private void step() {
        made = null;
        failure = null;
        try {
            made = Objects.requireNonNull(copy).step(stepBytes);
        } catch (UncheckedIOException e) {
            failure = e;
        }
        if (made != null) {
            segments.stubs.replaceFile(made);
        }
    }

    private void onStep(@Nullable DamageException damage) {
        if (damage != null) {
            repair.report(damage.offset);
            retryNs = storage.loop.nanoTime() + RETRY_NS;
        } else if (failure != null) {
            if (!failing) {
                storage.loop.log("history: can't archive, so its files stay on the fast disk: " + failure.getMessage());
            }
            failing = true;
            copy = null;
            retryNs = storage.loop.nanoTime() + RETRY_NS;
        } else if (made != null) {
            storage.loop.log("history: archived " + Segments.name(made.start()));
            failing = false;
            copy = null;
        }
    }
}
