package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings archived blocks back to the fast disk for lookups, whose own threads must stay free for new orders. When the
 * archive fails or hangs, the block counts as damaged, and so comes from a peer.
 */
final class Recalls {
    private static final int MAX_BATCH = 16;
    private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Storage storage;
    private final LogRepair repair;
    private final LogReader reader;
    private final Lane lane;
    /** No more than there are probes. */
    private final Set<Long> wanted = new LinkedHashSet<>();

    private final List<Long> batch = new ArrayList<>();
    private long overdueNs;
    private boolean overdue;

    Recalls(Storage storage, Segments segments, LogRepair repair) {
        this.storage = storage;
        this.repair = repair;
        reader =
                LogReader.withArchive(storage, segments, (1 << storage.settings.stretchBits()) + EventBlock.MAX_LENGTH);
        lane = new Lane(storage, "archive-recall", this::recallAll, this::onDone).onArchive();
    }

    /** {@link LogRepair#repairs} changes when it is worth reading the block again. */
    void request(long offset) {
        if (overdue) {
            repair.report(offset);
        } else {
            wanted.add(offset);
            storage.loop.wake();
        }
    }

    void work(long nowNs) {
        if (lane.isBusy() && !overdue && nowNs >= overdueNs) {
            overdue = true;
            wanted.clear();
            repair.letReadersRetry();
        } else if (!lane.isBusy() && !wanted.isEmpty()) {
            wanted.stream().limit(MAX_BATCH).forEach(batch::add);
            overdueNs = nowNs + PATIENCE_NS;
            lane.start();
        }
    }

    private void recallAll() {
        DamageException first = null;
        for (long offset : batch) {
            try {
                reader.recall(offset);
            } catch (DamageException e) {
                first = first == null ? e : first;
            }
        }
        reader.close();
        if (first != null) {
            throw first;
        }
    }

    private void onDone(@Nullable DamageException damage) {
        batch.forEach(wanted::remove);
        batch.clear();
        overdue = false;
        if (damage == null) {
            repair.letReadersRetry();
        } else {
            repair.report(damage.offset);
        }
    }
}
