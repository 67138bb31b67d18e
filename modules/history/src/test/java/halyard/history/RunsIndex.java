package halyard.history;

import halyard.fakeruntime.FakeWorld;
import halyard.runtime.FileDisk;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;

/** The older IDs in the product's runs and filter, with their jobs run on the caller's thread. */
final class RunsIndex implements IndexContest.OlderIds {
    private final Storage storage;
    private final Runs runs;
    private final IdFilter filter;
    private final IoBuffer output;
    private final RunCursor cursor;
    private final ArrayDeque<IoBuffer> buffers = new ArrayDeque<>();

    RunsIndex(Path folder) {
        var settings = HistorySettings.forMemory(1 << 30);
        storage = new Storage(new FakeWorld(1).newLoop("unused", 0), new FileDisk(folder), settings);
        runs = new Runs(storage, IndexContest.HASHER, 0);
        filter = new IdFilter(storage, runs);
        output = storage.allocate(settings.chunkBytes());
        cursor = new RunCursor(storage.allocate(settings.pageBytes()));
    }

    @Override
    public void add(Batch batch) {
        long end = runs.end() + IndexContest.BATCH_SPAN;
        var writer = new RunWriter(storage, IndexContest.HASHER, output, runs.end(), end, batch.count(), 1);
        for (int i = 0; i < batch.count(); i++) {
            filter.add(batch.hash(i));
            writer.add(batch.hash(i), batch.place(i));
        }
        runs.replace(List.of(), writer.finish());
        for (Job job = filter.nextJob(); job != null; job = filter.nextJob()) {
            complete(job);
        }
        int width = storage.settings.mergeWidth();
        for (long batches = end / IndexContest.BATCH_SPAN; batches % width == 0; batches /= width) {
            List<Run> sources =
                    runs.all().subList(runs.all().size() - width, runs.all().size());
            complete(new Merge(storage, IndexContest.HASHER, runs, sources, buffers));
            sources.forEach(run -> storage.disk.delete(run.name));
        }
    }

    @Override
    public boolean mayHold(long hash) {
        return filter.mayHold(hash);
    }

    @Override
    public boolean holds(long hash) {
        for (Run run : runs.all()) {
            cursor.seek(run, hash, hash);
            if (cursor.next()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void settle() {}

    @Override
    public void close() {
        storage.closeAll();
    }

    private static void complete(Job job) {
        boolean done = false;
        while (!done) {
            done = job.step();
        }
        job.end(true);
    }
}
