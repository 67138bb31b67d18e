package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A helper thread that takes probes to disk, several at a time. */
final class ProbeReader {
    private static final int MAX_BATCH = 32;

    private final Storage storage;
    private final Runs runs;
    private final IdHasher hasher;
    private final Consumer<Probe> onRead;
    private final LogReader files;
    private final PlaceReader reader;
    private final Lane lane;
    private final List<Probe> batch = new ArrayList<>();
    private @Nullable RunCursor cursor;
    private @Nullable StretchSearch stretches;
    private List<Run> held = List.of();
    private long durableEnd;

    ProbeReader(Storage storage, Segments segments, IdHasher hasher, Runs runs, Consumer<Probe> onRead) {
        this.storage = storage;
        this.runs = runs;
        this.hasher = hasher;
        this.onRead = onRead;
        files = new LogReader(storage, segments, EventBlock.MAX_LENGTH);
        reader = new PlaceReader(files);
        lane = new Lane(storage, "probe", this::readAll, damage -> finish()).prompt();
    }

    /** Takes some of the queue, unless it is busy. The runs must be whole. */
    void offer(ArrayDeque<Probe> queue, long durableEnd) {
        if (lane.isBusy() || queue.isEmpty()) {
            return;
        }
        while (batch.size() < MAX_BATCH && !queue.isEmpty()) {
            batch.add(queue.remove());
        }
        held = runs.hold(runs.all());
        this.durableEnd = durableEnd;
        lane.start();
    }

    private void readAll() {
        for (int i = 0; i < batch.size(); i++) {
            Probe probe = batch.get(i);
            probe.damage = null;
            try {
                if (probe.groupPlace < 0) {
                    search(probe.key, probe.onDisk);
                } else {
                    var group = new StoredAction();
                    probe.group = reader.readGroup(probe.groupPlace, durableEnd, group) ? group : null;
                }
            } catch (DamageException e) {
                probe.damage = e;
            }
        }
        files.close();
    }

    /** An order's ending comes after its action, so the search goes back in time and stops at the action. */
    private void search(IdKey key, Findings findings) {
        if (cursor == null) {
            cursor = new RunCursor(storage.allocate(storage.settings.pageBytes()));
        }
        findings.clear();
        for (int i = held.size() - 1; i >= 0 && findings.lacks(Place.ACTION); i--) {
            Run run = held.get(i);
            long hash = run.hasher.hash(key.account, key.instrument, key.id);
            cursor.seek(run, hash, hash);
            for (long last = -1; cursor.next(); last = cursor.place) {
                if (run.thin == null) {
                    reader.confirm(key, cursor.place, findings);
                } else if (cursor.place != last) {
                    int instrumentBefore = i == 0 ? 0 : held.get(i - 1).lastInstrument;
                    stretches().search(run, run.thin, cursor.place, instrumentBefore, key, findings);
                }
            }
        }
    }

    private StretchSearch stretches() {
        if (stretches == null) {
            stretches = new StretchSearch(storage, hasher, files);
        }
        return stretches;
    }

    private void finish() {
        runs.release(held);
        for (int i = 0; i < batch.size(); i++) {
            onRead.accept(batch.get(i));
        }
        batch.clear();
    }
}
