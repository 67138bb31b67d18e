package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A helper thread that carries searches on, several at a time, each to its end or to a block that it can't read. */
final class ProbeReader {
    private final Storage storage;
    private final Runs runs;

    private final boolean readsArchive;
    private final Consumer<Search> onRead;
    private final LogReader files;
    private final PlaceReader reader;
    private final Lane lane;
    private final List<Search> batch = new ArrayList<>();
    private @Nullable RunCursor cursor;
    private @Nullable StretchSearch stretches;
    private long[] places = new long[4];
    private List<Run> held = List.of();
    private Levels levels;
    private IdHasher hasher;
    private long durableEnd;

    ProbeReader(Storage storage, Segments segments, Runs runs, Reach reach, Consumer<Search> onRead) {
        this.storage = storage;
        this.runs = runs;
        hasher = runs.hasher();
        this.onRead = onRead;
        levels = runs.levels();
        readsArchive = reach == Reach.ARCHIVE;
        if (readsArchive) {
            int stretchBytes = 1 << storage.settings.stretchBits();
            files = LogReader.withArchive(storage, segments, stretchBytes + EventBlock.MAX_LENGTH);
            lane = new Lane(storage, "archive-lookups", this::readAll, damage -> finish()).onArchive();
        } else {
            files = new LogReader(storage, segments, EventBlock.MAX_LENGTH);
            lane = new Lane(storage, "probe", this::readAll, damage -> finish()).prompt();
        }
        reader = new PlaceReader(files);
    }

    /** Takes up to so many of the queue, unless it is busy. The runs must be whole. */
    void offer(ArrayDeque<Search> queue, int count, long durableEnd) {
        if (lane.isBusy() || queue.isEmpty()) {
            return;
        }
        while (batch.size() < count && !queue.isEmpty()) {
            batch.add(queue.remove());
        }
        if (!hasher.equals(runs.hasher())) {
            hasher = runs.hasher();
            stretches = null;
        }
        held = runs.hold(runs.serving());
        levels = runs.levels();
        runs.hold(levels.tables.files());
        for (int i = 0; i < batch.size(); i++) {
            runs.hold(slicesFor(batch.get(i)).files());
        }
        this.durableEnd = durableEnd;
        lane.start();
    }

    boolean isIdle() {
        return !lane.isBusy();
    }

    boolean isOverdue() {
        return lane.isOverdue();
    }

    /** Those that it is working on. */
    List<Search> batch() {
        return batch;
    }

    private void readAll() {
        for (int i = 0; i < batch.size(); i++) {
            Search search = batch.get(i);
            search.damage = null;
            long beganNs = storage.loop.nanoTime();
            try {
                if (search.groupPlace >= 0) {
                    readGroup(search, search.groupPlace, durableEnd);
                } else {
                    searchRuns(search);
                }
            } catch (DamageException e) {
                search.damage = e;
            }
            search.tookNs = storage.loop.nanoTime() - beganNs;
        }
        files.close();
    }

    private void readGroup(Search search, long place, long limit) {
        StoredAction group = search.group == null ? new StoredAction() : search.group;
        search.group = group;
        search.isGroupWhole =
                group.length == 0 ? reader.readGroup(place, limit, group) : reader.readRestOfGroup(limit, group);
    }

    private void searchRuns(Search search) {
        Levels.Chain slices = slicesFor(search);
        long inLevels = Math.min(slices.end(), levels.tables.end());
        for (int i = held.size() - 1; i >= 0 && held.get(i).end > inLevels; i--) {
            searchRun(search, held.get(i));
        }
        for (int i = slices.files().size() - 1; i >= 0; i--) {
            searchRun(search, slices.files().get(i));
        }
        if ((readsArchive || search.wantsGroup) && !search.findings.lacks(Place.ACTION)) {
            // Its block is at hand, and most groups end in it. That spares a repeat its second trip.
            long place = search.findings.actionPlace();
            readGroup(search, place, Place.blockOffset(place) + 1);
        }
    }

    /** It goes back in time, and nothing about an ID comes before its action, or before a reservation but more of them. */
    private void searchRun(Search search, Run run) {
        long start = Place.base(run.start);
        if (search.isComplete || start >= search.searchedFrom) {
            return;
        }
        for (int i = findPlaces(run, search.probe.key) - 1; i >= 0 && !search.isComplete; i--) {
            long from = Math.max(start, places[i]); // A run may begin inside a stretch.
            if (from >= search.searchedFrom) {
                continue;
            }
            if (run.thin == null) {
                reader.confirm(search.probe.key, places[i], search.findings);
            } else if (run.hasTable()) {
                stretches().search(run, places[i], search);
            } else {
                searchByTables(search, places[i]);
            }
            search.reach(from);
        }
        search.reach(start);
    }

    /** A slice's stretch may lie in more than one table. */
    private void searchByTables(Search search, long place) {
        long start = Place.blockOffset(place);
        long end = start + (1L << storage.settings.stretchBits());
        List<Run> tables = levels.tables.files();
        for (int i = tables.size() - 1; i >= 0 && tables.get(i).end > start; i--) {
            Run table = tables.get(i);
            if (table.start < end && Place.base(table.start) < search.searchedFrom) {
                stretches().search(table, place, search);
                search.reach(Math.max(place, Place.base(table.start)));
            }
        }
    }

    private Levels.Chain slicesFor(Search search) {
        return levels.slicesFor(search.probe.key.hash);
    }

    /** Puts a run's places for a key's hash in {@link #places}, oldest first, and returns how many there are. */
    private int findPlaces(Run run, IdKey key) {
        if (cursor == null) {
            cursor = new RunCursor(storage.allocate(storage.settings.pageBytes()));
        }
        long hash = run.hasher.hash(key.account, key.instrument, key.id);
        int count = 0;
        for (cursor.seek(run, hash, hash); cursor.next(); ) {
            if (count == places.length) {
                places = Arrays.copyOf(places, 2 * count);
            }
            places[count++] = cursor.place;
        }
        Arrays.sort(places, 0, count);
        return count;
    }

    private StretchSearch stretches() {
        if (stretches == null) {
            stretches = new StretchSearch(storage, hasher, files);
        }
        return stretches;
    }

    private void finish() {
        runs.release(held);
        runs.release(levels.tables.files());
        for (int i = 0; i < batch.size(); i++) {
            runs.release(slicesFor(batch.get(i)).files());
            onRead.accept(batch.get(i));
        }
        batch.clear();
    }
}
