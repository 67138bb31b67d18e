package halyard.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the young runs few by merging those of like size. Merges write at the pace at which the log grows, so that they never
 * come as a burst, and the smallest goes first, so that a huge one doesn't let small runs pile up. A run whose events have all been archived is rewritten {@link ThinFormat thin}.
 */
final class Merger {
    private static final int MAX_MERGES = 4;

    /** An old ID takes a read of each young run, so even in a spike only so many merges' worth of them may pile up. */
    private static final int MOST_WAITING_WIDTHS = 5;

    /** Merges go on at this pace when the log stands still. */
    private static final long IDLE_STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The {@link Converter} waits for them. */
    private static final long CONVERSION_STEP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A conversion has two indexes on disk already, so a merge may then copy only one part in so many. */
    private static final int CONVERSION_PARTS = 8;

    private final Storage storage;
    private final Runs runs;
    private final Stubs stubs;
    private final List<Merge> merges = new ArrayList<>();
    private final ArrayDeque<IoBuffer> freeBuffers = new ArrayDeque<>();
    private final Lane lane;
    private List<Run> considered = List.of();
    private long consideredArchivedBytes;
    private boolean complete;
    private long dueNs;
    private long dueLogEnd;

    Merger(Storage storage, Runs runs, Stubs stubs) {
        this.stubs = stubs;
        this.storage = storage;
        this.runs = runs;
        lane = new Lane(storage, "merge", () -> complete = merges.get(0).step(), this::onStep);
    }

    @SuppressWarnings("ReferenceEquality") // The list of runs is replaced on every change.
    long work(long nowNs, long logEnd, boolean mayWait) {
        if (lane.isBusy() || (mayWait && runs.young().size() < MOST_WAITING_WIDTHS * storage.settings.mergeWidth())) {
            return Long.MAX_VALUE;
        }
        if (considered != runs.young() || consideredArchivedBytes != stubs.archivedBytes()) {
            consideredArchivedBytes = stubs.archivedBytes();
            considered = runs.young();
            plan(considered);
        }
        if (merges.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs < dueNs && logEnd < dueLogEnd) {
            return dueNs;
        }
        dueNs = nowNs + (runs.hasFormer() ? CONVERSION_STEP_NS : IDLE_STEP_NS);
        dueLogEnd = logEnd + storage.settings.chunkBytes() / (1 + merges.size());
        lane.start();
        return Long.MAX_VALUE;
    }

    private void plan(List<Run> all) {
        for (int first = 0; first < all.size() && merges.size() < MAX_MERGES; first++) {
            int count = mergeableFrom(all, first);
            Run run = all.get(first);
            if (count == 0 && !run.merging && run.thin == null && isArchived(run)) {
                count = 1;
            }
            if (count > 0) {
                merges.add(new Merge(storage, runs, orderFor(all.subList(first, first + count)), freeBuffers));
            }
        }
        merges.sort(Comparator.comparingLong(Merge::logBytes));
    }

    private Merge.Order orderFor(List<Run> sources) {
        Run last = sources.get(sources.size() - 1);
        boolean isThin = isArchived(last) || sources.stream().anyMatch(run -> run.thin != null);
        var plan = new Run.Plan(
                Run.Kind.YOUNG,
                last.hasher,
                sources.get(0).span.through(last.span),
                HashRange.ALL,
                sources.stream().mapToLong(run -> run.entries).sum(),
                isThin ? storage.settings.stretchBits() : 0);
        return new Merge.Order(sources, plan);
    }

    /** A merge must make even its largest run several times larger, which bounds how often an entry is rewritten. */
    private int mergeableFrom(List<Run> all, int first) {
        int width = storage.settings.mergeWidth();
        long maxSpan = all.get(first).start < runs.formerEnd()
                ? Math.min(Run.MAX_SPAN, runs.formerEnd() / CONVERSION_PARTS)
                : Run.MAX_SPAN;
        long total = 0;
        long largest = 0;
        for (int count = 1; count <= 2 * width && first + count <= all.size(); count++) {
            Run run = all.get(first + count - 1);
            boolean adjoins = count == 1 || all.get(first + count - 2).end == run.start;
            boolean startsGeneration = count > 1 && runs.generationEnds().contains(run.start);
            if (run.merging || !adjoins || startsGeneration || run.end - all.get(first).start > maxSpan) {
                return 0;
            }
            long size = Math.max(run.end - run.start, storage.settings.batchBytes());
            total += size;
            largest = Math.max(largest, size);
            if (count >= width && total * 4 >= largest * width * 3) {
                return count;
            }
        }
        return 0;
    }

    private boolean isArchived(Run run) {
        return stubs.at(run.end - 1) != null;
    }

    private void onStep(@Nullable DamageException damage) {
        if (damage != null || complete) {
            merges.remove(0).end(damage == null);
        }
        if (damage != null) {
            runs.dropDamaged(Objects.requireNonNull(damage.run));
        }
    }
}
