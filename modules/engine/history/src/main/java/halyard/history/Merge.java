package halyard.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges neighbouring runs into one, which may be thin. */
final class Merge implements Job {
    final long span;

    private final Storage storage;
    private final Runs runs;
    private final List<Run> sources;
    private final int stretchBits;
    private final ArrayDeque<IoBuffer> freeBuffers;
    private final List<IoBuffer> buffers = new ArrayList<>();
    private final RunCursor[] cursors;
    /** Each cursor's next hash, above its index. */
    private final long[] heads;

    private @Nullable RunWriter writer;
    private @Nullable Run made;

    /** Only the merges' thread uses {@code freeBuffers}. */
    Merge(Storage storage, Runs runs, List<Run> sources, boolean thins, ArrayDeque<IoBuffer> freeBuffers) {
        this.storage = storage;
        this.runs = runs;
        this.sources = runs.hold(List.copyOf(sources));
        this.freeBuffers = freeBuffers;
        // A thin source's stretches can be joined, but never split.
        stretchBits = sources.stream()
                .mapToInt(run -> run.thin == null ? 0 : run.thin.stretchBits)
                .reduce(thins ? storage.settings.stretchBits() : 0, Math::max);
        span = sources.get(sources.size() - 1).end - sources.get(0).start;
        cursors = new RunCursor[sources.size()];
        heads = new long[sources.size()];
        sources.forEach(run -> run.merging = true);
    }

    @Override
    public boolean step() {
        try {
            if (writer == null) {
                writer = newWriter();
                openCursors();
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
        sources.forEach(run -> run.merging = false);
        if (made == null) {
            return;
        }
        if (runs.all().containsAll(sources)) {
            runs.replace(sources, made);
            if (made.thin != null) {
                storage.loop.log("history: " + made.name + " is thin");
            }
        } else {
            runs.retire(made); // A lookup found a source damaged, and its stretch may have new runs by now.
        }
    }

    private RunWriter newWriter() {
        Run last = sources.get(sources.size() - 1);
        long entries = sources.stream().mapToLong(run -> run.entries).sum();
        return new RunWriter(
                storage,
                last.hasher,
                takeBuffer(),
                last.end - span,
                last.end,
                entries,
                last.lastInstrument,
                stretchBits);
    }

    private void openCursors() {
        int pageBytes = storage.settings.pageBytes();
        int shareBytes = Math.max(1, storage.settings.chunkBytes() / pageBytes / cursors.length) * pageBytes;
        IoBuffer shared = takeBuffer();
        for (int i = 0, at = 0; i < cursors.length; i++, at += shareBytes) {
            if (at + shareBytes > shared.capacity()) {
                shared = takeBuffer();
                at = 0;
            }
            cursors[i] = new RunCursor(new IoBuffer(shared.range(at, shareBytes).slice(), shareBytes));
            copyTable(sources.get(i), cursors[i]);
            cursors[i].seek(sources.get(i), 0, IdHasher.MAX_HASH);
            advance(i);
        }
    }

    private void copyTable(Run source, RunCursor cursor) {
        for (int stretch = 0; source.thin != null && stretch < source.thin.stretches; stretch++) {
            long offset = cursor.firstBlockOf(source, stretch);
            if (offset >= 0) {
                Objects.requireNonNull(writer).noteBlock(offset);
            }
        }
    }

    /** Returns true when no entry is left. */
    private boolean copyChunk(RunWriter out) {
        for (boolean wrote = false; !wrote; ) {
            long least = Long.MAX_VALUE;
            for (long head : heads) {
                least = Math.min(least, head);
            }
            if (least == Long.MAX_VALUE) {
                return true;
            }
            int source = (int) least & 0xFFFF;
            wrote = out.add(cursors[source].hash, cursors[source].place);
            advance(source);
        }
        return false;
    }

    private void advance(int source) {
        heads[source] = cursors[source].next() ? cursors[source].hash << Short.SIZE | source : Long.MAX_VALUE;
    }

    private IoBuffer takeBuffer() {
        IoBuffer buffer = freeBuffers.isEmpty() ? storage.allocate(storage.settings.chunkBytes()) : freeBuffers.pop();
        buffers.add(buffer);
        return buffer;
    }
}
