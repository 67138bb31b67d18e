package halyard.history;

import halyard.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The index files in use: the {@link Levels}, and after them the young runs, in the order of the log. There are holes
 * where a file is to be rebuilt. The runs of a former release serve until all that they cover has been indexed again.
 */
final class Runs {
    /** A stretch of the log without a run, and the instrument of the last action before it. */
    record Hole(long start, long end, int instrument) {}

    private final Storage storage;
    private final List<Run> retired = new ArrayList<>();
    private final List<Run> deleting = new ArrayList<>();
    private final Lane lane;

    private IdHasher hasher;
    private Levels levels = new Levels(List.of());
    private List<Run> young;
    private List<Run> former;
    private List<Run> serving = List.of();
    private List<Long> generationEnds = List.of();
    private long end;
    private long wholeEnd;
    private long entries;

    /** Opens the widest usable files that the log bears out, and deletes the others. */
    Runs(Storage storage, IdHasher hasher, long logEnd) {
        this.storage = storage;
        this.hasher = hasher;
        lane = new Lane(storage, "delete", () -> deleting.forEach(this::delete), damage -> deleting.clear());
        List<String> names = storage.disk.list().stream()
                .filter(name -> name.startsWith(Run.PREFIX))
                .toList();
        storage.avoidNames(names);
        List<Run> found = open(names, run -> run.end <= logEnd && hasUsableHasher(run));
        young = widest(found, Run.Kind.YOUNG);
        former = withFirstInstruments(widest(found, Run.Kind.FORMER));
        setLevels(found.stream()
                .filter(run -> run.kind == Run.Kind.SLICE || run.kind == Run.Kind.TABLE)
                .toList());

        if (found.size() - retired.size() < names.size()) {
            retired.forEach(this::delete);
            retired.clear();
            storage.disk.syncFolder();
        }
    }

    /** That of all but the former runs. */
    IdHasher hasher() {
        return hasher;
    }

    /** Those that only former runs have. */
    IdHasher[] formerHashers() {
        return former.stream()
                .map(run -> run.hasher)
                .filter(other -> other.seed() != hasher.seed())
                .distinct()
                .toArray(IdHasher[]::new);
    }

    /** Drops all but the former runs, and any that are still being made. */
    void rehash(IdHasher other) {
        hasher = other;
        young = retire(young, run -> true);
        setLevels(retire(List.copyOf(levels.files), run -> true));
    }

    Levels levels() {
        return levels;
    }

    /** They don't overlap. The list never changes. */
    List<Run> young() {
        return young;
    }

    /** The young and former runs that a lookup needs, in the order of their ends. The list never changes. */
    List<Run> serving() {
        return serving;
    }

    /** Where each whole generation of young runs ends. These stay put, as long as no merge joins two generations. */
    List<Long> generationEnds() {
        return generationEnds;
    }

    /** The furthest that runs have reached since the start. It never goes back. */
    long end() {
        return end;
    }

    /** Whether there is no hole before {@link #end}. */
    boolean isWhole() {
        return wholeEnd == end;
    }

    /** Of the {@link #serving} runs. */
    long entries() {
        return entries;
    }

    /** Makes all before an offset a hole, as far as no run has it. */
    void reach(long offset) {
        end = Math.max(end, offset);
    }

    /** How far the index goes on from an offset without a hole. */
    long coveredFrom(long offset) {
        return offset <= wholeEnd ? wholeEnd : coveredBy(serving, offset);
    }

    /** The first stretch without a run between two offsets, or null. */
    @Nullable
    Hole firstHole(long from, long to) {
        return holeAt(coveredFrom(from), to, serving);
    }

    /** The stretch after the last run, or null. It is also null if that run is lost, since its instrument is then unknown. */
    @Nullable
    Hole afterLast(long to) {
        return serving.isEmpty() || serving.get(serving.size() - 1).end < end ? null : holeAt(end, to, serving);
    }

    int formerCount() {
        return former.size();
    }

    /** Where the last former run ends, or 0. */
    long formerEnd() {
        return former.isEmpty() ? 0 : former.get(former.size() - 1).end;
    }

    boolean hasFormer() {
        return !former.isEmpty();
    }

    /** The first stretch that only former runs have. It is null if there is none, and while there is a hole. */
    @Nullable
    Hole firstToConvert() {
        return hasFormer() && isWhole() ? holeAt(coveredBy(young, levels.end()), end, young) : null;
    }

    /** Keeps the files of these runs open until {@link #release}. */
    List<Run> hold(List<Run> runs) {
        for (int i = 0; i < runs.size(); i++) {
            runs.get(i).users++;
        }
        return runs;
    }

    void release(List<Run> runs) {
        for (int i = 0; i < runs.size(); i++) {
            runs.get(i).users--;
        }
    }

    /** Puts a new file to use in place of those that it covers. Damage found meanwhile may have left it no place. */
    void add(Run made) {
        if (!hasUsableHasher(made)) {
            retired.add(made);
        } else if (made.kind != Run.Kind.YOUNG) {
            setLevels(Stream.concat(levels.files.stream(), Stream.of(made)).toList());
        } else if (young.stream().anyMatch(run -> crosses(run, made.start) || crosses(run, made.end))) {
            retired.add(made);
        } else {
            List<Run> others = retire(young, run -> run.start >= made.start && run.end <= made.end);
            young = byEnd(others.stream(), Stream.of(made));
            review();
        }
    }

    List<Run> inUse() {
        return Stream.of(levels.files, former, young)
                .flatMap(Collection::stream)
                .toList();
    }

    boolean isInUse(Run run) {
        return young.contains(run) || former.contains(run) || levels.files.contains(run);
    }

    void dropDamaged(Run run) {
        if (!isInUse(run)) {
            return;
        }
        storage.loop.log("history: " + run.name + " is damaged, and will be rebuilt from the log");
        young = retire(young, run::equals);
        former = retire(former, run::equals);
        setLevels(retire(List.copyOf(levels.files), run::equals));
    }

    /** Deletes the files that are out of use, once nothing reads them. */
    void work() {
        if (retired.isEmpty() || lane.isBusy()) {
            return;
        }
        for (int i = retired.size() - 1; i >= 0; i--) {
            if (retired.get(i).users == 0) {
                deleting.add(retired.remove(i));
            }
        }
        if (!deleting.isEmpty()) {
            lane.start();
        }
    }

    private boolean hasUsableHasher(Run run) {
        return run.kind == Run.Kind.FORMER
                ? run.hasher.usedBits() == Math.min(hasher.usedBits(), IdHasher.HEAD_BITS)
                : run.hasher.equals(hasher);
    }

    private List<Run> open(List<String> names, Predicate<Run> isUsable) {
        List<Run> found = new ArrayList<>();
        for (String name : names) {
            DiskFile file = storage.openRun(name);
            Run run = name.endsWith(RunWriter.UNFINISHED) ? null : Run.in(file, name);
            if (run != null && run.pageBytes == storage.settings.pageBytes() && isUsable.test(run)) {
                found.add(run);
            } else {
                storage.close(file);
                storage.disk.delete(name);
            }
        }
        found.sort(Comparator.<Run>comparingLong(run -> run.start).thenComparingLong(run -> -run.end));
        return found;
    }

    private List<Run> widest(List<Run> found, Run.Kind kind) {
        List<Run> taken = new ArrayList<>();
        for (Run run : found) {
            if (run.kind == kind) {
                boolean follows = taken.isEmpty() || run.start >= taken.get(taken.size() - 1).end;
                (follows ? taken : retired).add(run);
            }
        }
        return taken;
    }

    /** A thin run can't be searched without, so one that has lost the run before it is rebuilt too. */
    private List<Run> withFirstInstruments(List<Run> runs) {
        List<Run> usable = new ArrayList<>();
        var before = new Span(0, 0, 0, 0);
        for (Run run : runs) {
            if (run.start == before.end()) {
                run.span = before.after().through(run.span);
            }
            (run.start == before.end() || run.thin == null ? usable : retired).add(run);
            before = run.span;
        }
        return usable;
    }

    private void setLevels(List<Run> candidates) {
        levels = new Levels(candidates);
        retire(candidates, run -> !levels.files.contains(run));
        review();
    }

    private void review() {
        young = retire(young, run -> run.end <= levels.end());
        long converted = coveredBy(young, levels.end());
        if (hasFormer() && converted >= formerEnd()) {
            former = retire(former, run -> true);
            storage.loop.log("history: the index is converted");
        }
        serving = byEnd(
                former.stream().filter(run -> run.end > levels.end()),
                young.stream().filter(run -> coveredBy(former, run.start) < run.end));
        wholeEnd = coveredBy(serving, levels.end());
        reach(serving.isEmpty() ? wholeEnd : serving.get(serving.size() - 1).end);
        entries = serving.stream().mapToLong(run -> run.entries).sum();
        generationEnds = generationEndsBy(converted);
    }

    private List<Long> generationEndsBy(long limit) {
        List<Long> ends = new ArrayList<>();
        long count = 0;
        for (Run run : young) {
            count += run.entries;
            if (count >= storage.settings.generationEntries() && run.end <= limit) {
                ends.add(run.end);
                count = 0;
            }
        }
        return ends;
    }

    private @Nullable Hole holeAt(long start, long limit, List<Run> runs) {
        if (start >= limit) {
            return null;
        }
        int instrument = start == levels.end() ? levels.shortest.after().lastInstrument() : 0;
        long holeEnd = limit;
        for (Run run : runs) {
            instrument = run.end == start ? run.span.lastInstrument() : instrument;
            holeEnd = run.start > start ? Math.min(holeEnd, run.start) : holeEnd;
        }
        return new Hole(start, holeEnd, instrument);
    }

    /** Returns the others. */
    private List<Run> retire(List<Run> runs, Predicate<Run> isUnwanted) {
        List<Run> kept = new ArrayList<>();
        runs.forEach(run -> (isUnwanted.test(run) ? retired : kept).add(run));
        return kept;
    }

    private static long coveredBy(List<Run> byEnd, long offset) {
        long covered = offset;
        for (int i = 0; i < byEnd.size(); i++) {
            Run run = byEnd.get(i);
            covered = run.start <= covered ? Math.max(covered, run.end) : covered;
        }
        return covered;
    }

    private static boolean crosses(Run run, long offset) {
        return run.start < offset && offset < run.end;
    }

    private static List<Run> byEnd(Stream<Run> some, Stream<Run> others) {
        return Stream.concat(some, others)
                .sorted(Comparator.comparingLong(run -> run.end))
                .toList();
    }

    private void delete(Run run) {
        storage.close(run.file);
        storage.disk.delete(run.name);
    }
}
