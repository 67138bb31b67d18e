package halyard.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes one file from what several others have for its range of hashes. */
final class Merge implements Job {
    /** The sources are in the order of the log, and leave no hole. */
    record Order(List<Run> sources, Run.Plan plan) {}

    private final Storage storage;
    private final Runs runs;
    private final List<Run> sources;
    private final Run.Plan plan;
    private final ArrayDeque<IoBuffer> freeBuffers;
    private final List<IoBuffer> buffers = new ArrayList<>();

    // The first few have entries left. Each has its next hash, and the place before which the source before it has all.
    private final RunCursor[] cursors;
    private final long[] heads;
    private final long[] firstPlaces;
    private int open;

    private @Nullable RunWriter writer;
    private @Nullable Run made;

    /** Only the thread that runs it uses {@code freeBuffers}. */
    Merge(Storage storage, Runs runs, Order order, ArrayDeque<IoBuffer> freeBuffers) {
        this.storage = storage;
        this.runs = runs;
        this.freeBuffers = freeBuffers;
        sources = runs.hold(List.copyOf(order.sources));
        plan = order.plan;
        cursors = new RunCursor[sources.size()];
        heads = new long[sources.size()];
        firstPlaces = new long[sources.size()];
        markSources(true);
    }

    long logBytes() {
        return plan.span().end() - plan.span().start();
    }

    /** Once it has ended: false if it met damage, or the disk had no room. */
    boolean hasSucceeded() {
        return made != null;
    }

    @Override
    public boolean step() {
        try {
            if (writer == null) {
                writer = new RunWriter(storage, takeBuffer(), plan);
                openCursors(writer);
            }
            if (storage.disk.freeBytes() < 2 * writer.bytesLeft()) {
                writer.abandon(); // Merging can wait, and the log needs the space.
            } else if (copyChunk(writer)) {
                made = writer.finish();
            } else {
                return false;
            }
        } catch (DamageException e) {
            Objects.requireNonNull(writer).abandon();
            freeBuffers.addAll(buffers);
            throw e;
        }
        freeBuffers.addAll(buffers);
        return true;
    }

    @Override
    public void end(boolean complete) {
        runs.release(sources);
        markSources(false);
        if (made != null) {
            runs.add(made);
            if (made.kind == Run.Kind.YOUNG && made.thin != null) {
                storage.loop.log("history: " + made.name + " is thin");
            }
        }
    }

    private void markSources(boolean merging) {
        if (plan.kind() == Run.Kind.YOUNG) {
            sources.forEach(run -> run.merging = merging);
        }
    }

    private void openCursors(RunWriter out) {
        int pageBytes = storage.settings.pageBytes();
        int shareBytes = Math.max(1, storage.settings.chunkBytes() / pageBytes / cursors.length) * pageBytes;
        IoBuffer shared = takeBuffer();
        long covered = plan.span().start();
        int at = 0;
        for (Run source : sources) {
            if (at + shareBytes > shared.capacity()) {
                shared = takeBuffer();
                at = 0;
            }
            var cursor = new RunCursor(new IoBuffer(shared.range(at, shareBytes).slice(), shareBytes));
            at += shareBytes;
            out.copyTable(source, cursor);
            if (plan.kind() != Run.Kind.TABLE || !source.hasTable()) {
                cursor.seek(source, plan.hashes().first(), plan.hashes().last());
                cursors[open] = cursor;
                // A rebuilt run may overlap a slice. Entries in the stretch where they meet then come twice.
                firstPlaces[open] = Place.base(covered >>> plan.stretchBits() << plan.stretchBits());
                advance(open++);
            }
            covered = source.end;
        }
    }

    /** Returns true when no entry is left. A table writes nothing until then, so the entries of a step are limited too. */
    private boolean copyChunk(RunWriter out) {
        boolean wrote = false;
        for (int left = storage.settings.chunkBytes(); open > 0 && !wrote && left > 0; left--) {
            int least = 0;
            long hash = heads[0];
            for (int i = 1; i < open; i++) {
                long lower = (heads[i] - hash) >> (Long.SIZE - 1); // A branch here could not be predicted.
                least += (i - least) & (int) lower;
                hash += (heads[i] - hash) & lower;
            }
            wrote = out.add(hash, cursors[least].place);
            advance(least);
        }
        return open == 0;
    }

    private void advance(int source) {
        RunCursor cursor = cursors[source];
        while (cursor.next()) {
            if (cursor.place >= firstPlaces[source]) {
                heads[source] = cursor.hash;
                return;
            }
        }
        open--;
        cursors[source] = cursors[open];
        heads[source] = heads[open];
        firstPlaces[source] = firstPlaces[open];
    }

    private IoBuffer takeBuffer() {
        IoBuffer buffer = freeBuffers.isEmpty() ? storage.allocate(storage.settings.chunkBytes()) : freeBuffers.pop();
        buffers.add(buffer);
        return buffer;
    }
}
