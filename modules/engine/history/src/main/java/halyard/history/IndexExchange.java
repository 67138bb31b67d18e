package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives peers the files of the index that would take the whole log to make again, and takes theirs. The caller moves the
 * bytes, and only between replicas that have the same log. The rebuild from the log goes on meanwhile, in case no peer helps.
 */
public final class IndexExchange {
    /** Where a file must be for {@link #take}. A start deletes it. */
    public static final String DRAFT = Run.PREFIX + "copy" + RunWriter.UNFINISHED;

    public static final String PEERS_DIFFER =
            "its peers' ID indexes differ, so one is wrong. It makes its own from the log";

    /** What any replica's index must answer if a copied file is right. Ranges can be judged only after {@link #take}. */
    public record Claim(IndexWish question, long digest, Set<Long> edges) {
        public boolean isRefutedBy(Opinion answer) {
            return question.kind() != IndexWish.Kind.RANGES_DIGEST
                    && (answer.summary.digest() != digest || !edges.containsAll(answer.edges));
        }
    }

    /** The answer to a claim's question. A file may have more at its {@link FileEdges edges}, from just before its start. */
    public record Opinion(DigestAt summary, List<Long> edges) {}

    private final Storage storage;
    private final IdIndex index;
    private final Runs runs;
    private final RangesFile rangesFile;
    private final LogWriter writer;
    private final Lane lane;
    /** The worker's own. */
    private final List<RunCursor> digestCursors = new ArrayList<>();

    private final LogReader edgeReader;

    private @Nullable Worker worker;
    private IndexWish wish = IndexWish.SEED;

    // The helper thread's own while it is busy.
    private @Nullable Run checked;
    private @Nullable RunCursor cursor;
    private long seed;

    IndexExchange(Storage storage, IdIndex index, RangesFile rangesFile, EventLog log) {
        this.storage = storage;
        this.index = index;
        this.rangesFile = rangesFile;
        writer = log.writer;
        edgeReader = LogReader.withArchive(storage, log.segments, storage.settings.chunkBytes());
        runs = index.runs;
        lane = new Lane(storage, "copy-check", this::check, damage -> putToUse());
    }

    public Disk folder() {
        return storage.disk;
    }

    /** The thread on which to read and write these files. */
    public Worker worker() {
        if (worker == null) {
            worker = storage.loop.worker("history-copies");
        }
        return worker;
    }

    /** A peer's slices need its seed. Taking that drops every run, which is a small loss until there are levels. */
    public boolean mayTakeSeed() {
        return runs.levels().end() == 0;
    }

    /** Null unless the ranges lack more than a restart would leave them to catch up on. */
    public @Nullable IndexWish wishForRanges() {
        IdRanges ranges = rangesFile.ranges;
        return rangesFile.wantsCopy(limit())
                ? new IndexWish(
                        IndexWish.Kind.RANGES, ranges.layout.fingerprint(), 0, ranges.end(), writer.durableEnd())
                : null;
    }

    /** Null unless the runs have a hole of over a generation. */
    public @Nullable IndexWish wishForLevels() {
        Levels.Chain chain = runs.levels().shortest;
        Runs.Hole hole = runs.firstHole(0, limit());
        if (hole == null || hole.end() - hole.start() <= 2 * storage.settings.periodBytes()) {
            return null;
        }
        return new IndexWish(
                runs.levels().tables.end() == chain.end() ? IndexWish.Kind.TABLE : IndexWish.Kind.SLICE,
                IndexWish.layoutOf(runs.hasher(), storage.settings.pageBytes()),
                chain.hashes().first(),
                chain.end(),
                limit());
    }

    /** The file in {@link #folder} that meets a peer's wish, if any. It may be replaced or deleted at any time. */
    public @Nullable String fileFor(IndexWish wanted) {
        return switch (wanted.kind()) {
            case SEED -> SeedFile.NAME;
            case TABLE_DIGEST, SLICE_DIGEST, RANGES_DIGEST -> null;
            case RANGES ->
                wanted.layout() == rangesFile.ranges.layout.fingerprint() && wanted.isMetBy(0, rangesFile.savedEnd())
                        ? RangesFile.NAME
                        : null;
            case TABLE, SLICE ->
                runs.levels().files.stream()
                        .filter(wanted::isMetBy)
                        .map(run -> run.name)
                        .findFirst()
                        .orElse(null);
        };
    }

    /** Answers a peer's wish for a digest, with none if this index is damaged there or doesn't have all that is asked. */
    public void findDigest(IndexWish question, Consumer<Optional<Opinion>> then) {
        if (question.kind() == IndexWish.Kind.RANGES_DIGEST) {
            this.<DigestAt>compute(
                    () -> RangesFile.storedDigest(storage, question.layout()),
                    stored -> then.accept(stored.map(digest -> new Opinion(digest, List.of()))));
            return;
        }
        if (runs.hasFormer()
                || runs.coveredFrom(levelsEndFor(question)) < question.limit()
                || question.layout() != IndexWish.layoutOf(runs.hasher(), storage.settings.pageBytes())) {
            then.accept(Optional.empty());
            return;
        }
        List<Run> files = runs.hold(runs.inUse());
        IdHasher hasher = runs.hasher();
        this.<Opinion>compute(() -> opinionOn(question, files, hasher), opinion -> {
            runs.release(files);
            then.accept(opinion);
        });
    }

    private Opinion opinionOn(IndexWish question, List<Run> files, IdHasher hasher) {
        return new Opinion(
                new DigestAt(question.limit(), claimOf(question, files).digest),
                new FileEdges(storage, edgeReader, digestCursors, files, hasher).of(question));
    }

    /** Two replicas that have lost different files must be able to vouch for each other's copies. */
    private long levelsEndFor(IndexWish question) {
        return question.kind() == IndexWish.Kind.TABLE_DIGEST
                ? runs.levels().tables.end()
                : Math.min(runs.levels().tables.end(), runs.levels().slicesEnd(HashRange.around(question.hash())));
    }

    /** Finds the claim of the durable {@link #DRAFT}. It has none if {@link #take} would refuse it anyway. */
    public void readDraft(IndexWish granted, Consumer<Optional<Claim>> then) {
        compute(() -> claimOfDraft(granted), then);
    }

    /** Puts the durable {@link #DRAFT} to use, unless it is damaged or doesn't meet the wish. */
    public void take(IndexWish granted, @Nullable Opinion secondOpinion) {
        wish = granted;
        if (granted.kind() == IndexWish.Kind.RANGES) {
            rangesFile.offerDraft(granted, secondOpinion == null ? null : secondOpinion.summary);
            index.onRangesDoubted();
            storage.loop.wake();
        } else {
            seed = runs.hasher().seed();
            lane.start();
        }
    }

    /** While this holds, the draft must be left alone. */
    public boolean isTaking() {
        return lane.isBusy() || rangesFile.hasDraft();
    }

    /** Whether the last {@link #take} was of use. */
    public boolean hasTaken() {
        return switch (wish.kind()) {
            case SEED -> true;
            case TABLE_DIGEST, SLICE_DIGEST, RANGES_DIGEST -> false;
            case RANGES -> wishForRanges() == null;
            case TABLE, SLICE -> checked != null;
        };
    }

    private long limit() {
        return Math.min(index.dueEnd(), writer.durableEnd());
    }

    private <T> void compute(Supplier<@Nullable T> task, Consumer<Optional<T>> then) {
        var result = new AtomicReference<Optional<T>>(Optional.empty());
        Runnable attempt = () -> {
            try {
                result.set(Optional.ofNullable(task.get()));
            } catch (DamageException e) {
                // The scrub, or the check of the draft, deals with that.
            }
        };
        worker().run(() -> storage.runIfOpen(attempt), () -> then.accept(result.get()));
    }

    private @Nullable Claim claimOfDraft(IndexWish granted) {
        if (granted.kind() == IndexWish.Kind.RANGES) {
            return new Claim(new IndexWish(IndexWish.Kind.RANGES_DIGEST, granted.layout(), 0, 0, 0), 0, Set.of());
        }
        try (DiskFile file = storage.disk.open(DRAFT)) {
            Run run = Run.in(file, DRAFT);
            if (run == null || !granted.isMetBy(run)) {
                return null;
            }
            return claimOf(IndexWish.forDigestOf(run), List.of(run));
        }
    }

    private Claim claimOf(IndexWish question, List<Run> files) {
        var digest = new IndexDigest(storage, digestCursors, question.offset(), question.limit());
        long ofWholeStretches = question.kind() == IndexWish.Kind.TABLE_DIGEST
                ? digest.ofFirstBlocks(files)
                : digest.ofEntries(files, HashRange.around(question.hash()));
        return new Claim(question, ofWholeStretches, digest.edges);
    }

    private void check() {
        checked = null;
        String name;
        try (DiskFile file = storage.disk.open(DRAFT)) {
            name = wish.kind() == IndexWish.Kind.SEED ? checkSeed(file) : checkRun(file);
        }
        if (name == null) {
            storage.disk.delete(DRAFT);
            return;
        }
        storage.disk.rename(DRAFT, name);
        storage.disk.syncFolder();
        if (wish.kind() != IndexWish.Kind.SEED) {
            checked = Run.in(storage.openRun(name), name);
        }
    }

    /** Like the next, it returns the file's proper name, or null if it is of no use. */
    private @Nullable String checkSeed(DiskFile file) {
        long[] header = FileHeader.read(file, DRAFT);
        if (header == null || header[0] == seed) {
            return null;
        }
        seed = header[0];
        return SeedFile.NAME;
    }

    private @Nullable String checkRun(DiskFile file) {
        Run run = Run.in(file, DRAFT);
        if (run == null || !wish.isMetBy(run)) {
            return null;
        }
        if (cursor == null) {
            cursor = new RunCursor(storage.allocate(storage.settings.chunkBytes()));
        }
        cursor.checkEveryPage(run);
        return storage.freshName(RunWriter.stemOf(run.plan));
    }

    private void putToUse() {
        if (checked != null) {
            storage.loop.log("history: took a peer's " + checked.name);
            index.addToLevels(checked);
        } else if (seed != runs.hasher().seed()) {
            index.rehash(seed);
        }
    }
}
