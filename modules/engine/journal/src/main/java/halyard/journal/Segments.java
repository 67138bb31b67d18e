package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The journal's files. Each has all its space before use, or is an old one renamed, so that a full disk fails no
 * write of a batch.
 */
final class Segments implements SegmentFiles {
    private static final String PREFIX = "segment-";
    private static final String UNFINISHED = "unfinished-segment";
    private static final int SPARES = 2;
    private static final int MAX_RECYCLED_SPARES = 8;
    private static final int FILL_CHUNK = 256 << 10;
    private static final long FILL_PAUSE_NS = 20_000_000;

    private final Disk disk;
    private final Worker worker;
    private final int size;
    private final ByteBuffer zeros;
    private final Long2ObjectHashMap<DiskFile> files = new Long2ObjectHashMap<>();
    private final Runnable fillChunk = this::fillChunk;
    private final Runnable onDone = () -> busy = false;
    private long lowest = Long.MAX_VALUE;
    private @Nullable DiskFile unfinished;
    private int filled;
    private boolean busy;
    private long nextFillNs;

    Segments(Loop loop, Disk disk, int size) {
        this.disk = disk;
        this.size = size;
        worker = loop.worker("segments");
        zeros = disk.allocateAligned(Math.min(FILL_CHUNK, size));
        disk.delete(UNFINISHED);
        for (String name : disk.list()) {
            if (name.matches(PREFIX + "[0-9]{12}")) {
                DiskFile file = disk.openWriteThrough(name);
                file.sync(); // A killed process may have left a write that can be read but is not yet durable.
                add(Long.parseLong(name.substring(PREFIX.length())), file);
            }
        }
    }

    @Override
    public @Nullable DiskFile fileFor(long offset) {
        return files.get(offset / size);
    }

    @Override
    public int size() {
        return size;
    }

    /** Takes every file out of use. Blocks. */
    void setAside() {
        files.forEachLong((index, file) -> {
            file.close();
            disk.setAside(nameOf(index));
        });
        files.clear();
        lowest = Long.MAX_VALUE;
    }

    /** Makes sure that an offset has a file. Blocks. */
    void prepareNow(long offset) {
        if (fileFor(offset) == null) {
            while (filled < size) {
                fillChunk();
            }
            DiskFile file = takeUnfinished();
            rename(UNFINISHED, offset / size);
            add(offset / size, file);
        }
    }

    /** Keeps spare files ready beyond {@code writeOffset}, reusing those that end by {@code start}. */
    long work(long nowNs, long start, long writeOffset) {
        if (busy) {
            return Long.MAX_VALUE;
        }
        long current = writeOffset / size;
        long missing = current;
        while (files.containsKey(missing)) {
            missing++;
        }
        if (lowest < start / size) {
            retireLowest(missing, missing - current <= MAX_RECYCLED_SPARES);
        } else if (filled == size) {
            install(UNFINISHED, missing, takeUnfinished());
        } else if (missing - current <= SPARES) {
            if (nowNs < nextFillNs && missing - current > 1) {
                return nextFillNs;
            }
            nextFillNs = nowNs + FILL_PAUSE_NS;
            busy = true;
            worker.run(fillChunk, onDone);
        }
        return Long.MAX_VALUE;
    }

    private void retireLowest(long nextIndex, boolean reuse) {
        String name = nameOf(lowest);
        DiskFile file = Objects.requireNonNull(files.remove(lowest));
        lowest = files.keySet().stream().min(Long::compare).orElse(Long.MAX_VALUE);
        if (reuse) {
            install(name, nextIndex, file);
            return;
        }
        busy = true;
        worker.run(
                () -> {
                    file.close();
                    disk.delete(name);
                },
                onDone);
    }

    /** Runs a task on the thread that also closes files, so that it never meets a closed one. */
    void run(Runnable task, Runnable then) {
        worker.run(task, then);
    }

    private void install(String name, long index, DiskFile file) {
        busy = true;
        worker.run(() -> rename(name, index), () -> {
            add(index, file);
            busy = false;
        });
    }

    private void rename(String name, long index) {
        disk.rename(name, nameOf(index));
        disk.syncFolder();
    }

    private void fillChunk() {
        if (unfinished == null) {
            unfinished = disk.openWriteThrough(UNFINISHED);
            if (unfinished.reserve(size)) {
                filled = size;
                return;
            }
        }
        int length = Math.min(zeros.capacity(), size - filled);
        unfinished.write(filled, zeros.clear().limit(length));
        filled += length;
    }

    private DiskFile takeUnfinished() {
        DiskFile file = Objects.requireNonNull(unfinished);
        unfinished = null;
        filled = 0;
        return file;
    }

    private void add(long index, DiskFile file) {
        files.put(index, file);
        lowest = Math.min(lowest, index);
    }

    static String nameOf(long index) {
        return PREFIX + String.format(Locale.ROOT, "%012d", index);
    }
}
