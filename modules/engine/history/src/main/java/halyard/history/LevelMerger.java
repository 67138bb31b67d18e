package halyard.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Once the young runs make two generations, merges the older into the {@link Levels}, one slice at a time. So it needs
 * room for one slice, and a crash loses the work on one.
 */
final class LevelMerger {
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(5);

    /** Entries with one hash can't be parted, however deep. */
    private static final int MAX_DEPTH = 24;

    private final Storage storage;
    private final HistorySettings settings;
    private final Runs runs;
    private final ArrayDeque<IoBuffer> freeBuffers = new ArrayDeque<>();
    private final JobLane lane;

    private @Nullable Merge merge;
    private long retryNs = Long.MIN_VALUE;

    LevelMerger(Storage storage, Runs runs) {
        this.storage = storage;
        this.runs = runs;
        settings = storage.settings;
        lane = new JobLane(storage, "levels", REST_NS, this::nextMerge, this::afterMerge);
    }

    long work(long nowNs) {
        return nowNs < retryNs
                ? retryNs
                : lane.work(nowNs, !runs.hasFormer() && runs.entries() > settings.generationEntries() * 5 / 2);
    }

    private @Nullable Job nextMerge() {
        if (runs.generationEnds().size() < 2) {
            return null;
        }
        Levels levels = runs.levels();
        long target = runs.generationEnds().get(0);
        List<Run> generation =
                runs.young().stream().filter(run -> run.end <= target).toList();
        Merge.Order order = levels.tables.end() == levels.end()
                ? nextTable(levels.tables, generation, target)
                : nextSlice(levels.shortest, generation);
        merge = new Merge(storage, runs, order, freeBuffers);
        return merge;
    }

    private Merge.Order nextTable(Levels.Chain tables, List<Run> generation, long target) {
        int count = tables.files().size();
        boolean extendsLast = count > 0 && target - tables.files().get(count - 1).start <= settings.maxTableSpan();
        return order(Run.Kind.TABLE, tables, extendsLast ? count - 1 : count, generation, HashRange.ALL);
    }

    private Merge.Order nextSlice(Levels.Chain slices, List<Run> generation) {
        HashRange range = slices.hashes();
        if (!slices.files().isEmpty() && slices.files().get(0).hashes.equals(range)) {
            Merge.Order middle = order(Run.Kind.SLICE, slices, 1, generation, range);
            if (middle.plan().plannedEntries() < middleLimit(slices.files().get(0))) {
                return middle;
            }
        }
        Merge.Order bottom = order(Run.Kind.SLICE, slices, 0, generation, range);
        while (bottom.plan().plannedEntries() > settings.sliceEntries() && range.depth() < MAX_DEPTH) {
            range = range.lowerHalf();
            bottom = order(Run.Kind.SLICE, slices, 0, generation, range);
        }
        return bottom;
    }

    /**
     * With N entries at the bottom and generations of B, √(2NB) makes for the fewest rewrites. Each range is up to a
     * quarter off that, so that they don't all rewrite their bottoms in one generation.
     */
    private double middleLimit(Run bottom) {
        double generation = (double) (settings.generationEntries() >>> bottom.hashes.depth());
        return Math.sqrt(2 * generation * bottom.entries) * (0.75 + 0.5 * bottom.hashes.first() / IdHasher.MAX_HASH);
    }

    /** For a file that takes the place of all of a chain but the first few, and adds the generation. */
    private Merge.Order order(Run.Kind kind, Levels.Chain chain, int kept, List<Run> generation, HashRange range) {
        List<Run> sources =
                new ArrayList<>(chain.files().subList(kept, chain.files().size()));
        Span first = sources.isEmpty() ? chain.after() : sources.get(0).span;
        sources.addAll(generation);
        Run last = sources.get(sources.size() - 1);
        long entries = kind == Run.Kind.TABLE
                ? 0
                : Math.round(sources.stream()
                        .mapToDouble(run -> run.entriesIn(range))
                        .sum());
        return new Merge.Order(
                sources,
                new Run.Plan(kind, last.hasher, first.through(last.span), range, entries, settings.stretchBits()));
    }

    private void afterMerge(@Nullable DamageException damage) {
        if (damage != null) {
            runs.dropDamaged(Objects.requireNonNull(damage.run));
        } else if (!Objects.requireNonNull(merge).hasSucceeded()) {
            retryNs = storage.loop.nanoTime() + RETRY_NS;
        }
        merge = null;
    }
}
