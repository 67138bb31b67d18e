package halyard.history;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slowly reads what the log's scrub doesn't: the lists of stubs, and every page of the index. A start reads no slice or
 * table, and a lookup reads one page, so damage there would otherwise stay.
 */
final class IndexScrub {
    private final Storage storage;
    private final Runs runs;
    private final Stubs stubs;
    private final Lane lane;
    private final ArrayDeque<Run> unread = new ArrayDeque<>();
    private @Nullable RunCursor cursor;

    /** Null while a pass begins, with the lists. */
    private @Nullable Run run;

    private long page;
    private long dueNs;

    IndexScrub(Storage storage, Runs runs, Stubs stubs) {
        this.storage = storage;
        this.runs = runs;
        this.stubs = stubs;
        lane = new Lane(storage, "scrub-ids", this::step, this::onStep);
        dueNs = storage.loop.nanoTime() + LogRepair.SCRUB_STEP_NS;
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (lane.isBusy()) {
            return Long.MAX_VALUE;
        }
        if (nowNs < dueNs) {
            return dueNs;
        }
        while (!unread.isEmpty() && !runs.isInUse(unread.element())) {
            nextRun();
        }
        run = unread.peek();
        if (run != null) {
            runs.hold(List.of(run));
        }
        lane.start();
        return Long.MAX_VALUE;
    }

    private void step() {
        if (run == null) {
            stubs.mendLists();
            return;
        }
        if (cursor == null) {
            cursor = new RunCursor(storage.allocate(storage.settings.chunkBytes() / 2));
        }
        if (page == 0 && Run.in(run.file, run.name) == null) {
            throw new DamageException(run);
        }
        page = cursor.checkPagesFrom(run, page);
    }

    private void onStep(@Nullable DamageException damage) {
        if (run == null) {
            unread.addAll(runs.inUse());
        } else {
            runs.release(List.of(run));
            if (damage != null) {
                runs.dropDamaged(run);
            }
            if (damage != null || page >= run.allPages()) {
                nextRun();
            }
        }
        dueNs = storage.loop.nanoTime() + (unread.isEmpty() ? storage.settings.scrubRestNs() : LogRepair.SCRUB_STEP_NS);
    }

    private void nextRun() {
        unread.remove();
        page = 0;
    }
}
