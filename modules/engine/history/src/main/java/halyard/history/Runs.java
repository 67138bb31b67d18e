package halyard.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs in use, in the order of the log. They don't overlap, but there are holes where one is to be rebuilt. */
final class Runs {
    /** A stretch of the log without a run, and the instrument of the last action before it. */
    record Hole(long start, long end, int instrument) {}

    /** That of the runs which a release before 0.2.0 made, if there were any at the start. No new ID is hashed with it. */
    final @Nullable IdHasher formerHasher;

    private final Storage storage;
    private final List<Run> retired = new ArrayList<>();
    private final List<Run> deleting = new ArrayList<>();
    private final Lane lane;
    private List<Run> all = List.of();
    private long end;
    private long wholeEnd;
    private long entries;

    /** Opens the widest usable runs that the log bears out, and deletes the others. */
    Runs(Storage storage, IdHasher hasher, IdHasher publicHasher, long logEnd) {
        this.storage = storage;
        lane = new Lane(storage, "delete", () -> deleting.forEach(this::delete), damage -> deleting.clear());
        List<Run> found = new ArrayList<>();
        List<String> names = storage.disk.list().stream()
                .filter(name -> name.startsWith(Run.PREFIX))
                .toList();
        for (String name : names) {
            Run run =
                    name.endsWith(RunWriter.UNFINISHED) ? null : Run.open(storage, List.of(hasher, publicHasher), name);
            if (run == null) {
                storage.disk.delete(name);
            } else {
                found.add(run);
            }
        }
        found.sort(Comparator.<Run>comparingLong(run -> run.start).thenComparingLong(run -> -run.end));
        for (Run run : found) {
            if (run.start >= end && run.end <= logEnd) {
                replace(List.of(), run);
            } else {
                delete(run);
            }
        }
        if (all.size() < names.size()) {
            storage.disk.syncFolder();
        }
        formerHasher = all.stream().anyMatch(run -> !run.hasher.equals(hasher)) ? publicHasher : null;
    }

    /** A list that never changes. */
    List<Run> all() {
        return all;
    }

    /** The furthest that runs have reached since the start. It never goes back. */
    long end() {
        return end;
    }

    /** Whether there is no hole before {@link #end}. */
    boolean isWhole() {
        return wholeEnd == end;
    }

    long entries() {
        return entries;
    }

    /** Makes all before an offset a hole, as far as no run has it. */
    void reach(long offset) {
        end = Math.max(end, offset);
    }

    /** How far the runs go on from an offset without a hole. */
    long coveredFrom(long offset) {
        long covered = offset;
        for (int i = 0; i < all.size() && all.get(i).start <= covered; i++) {
            covered = Math.max(covered, all.get(i).end);
        }
        return covered;
    }

    /** The first stretch without a run between two offsets, or null. */
    @Nullable
    Hole firstHole(long from, long to) {
        long start = from <= wholeEnd ? wholeEnd : coveredFrom(from);
        if (start >= to) {
            return null;
        }
        int instrument = 0;
        for (Run run : all) {
            if (run.start > start) {
                return new Hole(start, Math.min(to, run.start), instrument);
            }
            instrument = run.lastInstrument;
        }
        return new Hole(start, to, instrument);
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

    /** Takes runs out of use and puts another in, if any. */
    void replace(List<Run> old, @Nullable Run made) {
        List<Run> next = new ArrayList<>(all);
        for (Run run : old) {
            if (next.remove(run)) {
                retire(run);
            }
        }
        if (made != null) {
            next.add(made);
            next.sort(Comparator.comparingLong(run -> run.start));
            end = Math.max(end, made.end);
        }
        all = List.copyOf(next);
        wholeEnd = 0;
        entries = 0;
        for (Run run : all) {
            wholeEnd = run.start == wholeEnd ? run.end : wholeEnd;
            entries += run.entries;
        }
    }

    void dropDamaged(Run run) {
        if (all.contains(run)) {
            storage.loop.log("history: " + run.name + " is damaged, and will be rebuilt from the log");
            replace(List.of(run), null);
        }
    }

    /** Deletes a run once nothing reads it. */
    void retire(Run run) {
        retired.add(run);
    }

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

    private void delete(Run run) {
        storage.close(run.file);
        storage.disk.delete(run.name);
    }
}
