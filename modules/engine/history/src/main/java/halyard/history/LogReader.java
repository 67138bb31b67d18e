package halyard.history;

import halyard.events.EventBlock;
import halyard.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified blocks from the log's files, for one helper thread. It throws {@link DamageException} on a bad one.
 * Close it after each task, or an archived file's space is not given back.
 */
final class LogReader implements BlockSource {
    private static final int OPEN_FILES = 16;

    private final Folder folder;
    private final Segments segments;
    private final int readAhead;
    private final boolean readsArchive;
    private boolean readsPatches = true;
    private @Nullable PackedFile format;
    private final @Nullable DiskFile[] files = new DiskFile[OPEN_FILES];
    private final long[] startOfFile = new long[OPEN_FILES];
    private int nextSlot;
    private @Nullable IoBuffer window;
    private @Nullable EventBlock checker;
    private long windowStart;
    private int windowLength;

    /** One that keeps to the fast disk. */
    LogReader(Folder folder, Segments segments, int readAhead) {
        this(folder, segments, readAhead, false);
    }

    /** One for a thread that may wait for the archive. */
    static LogReader withArchive(Folder folder, Segments segments, int readAhead) {
        return new LogReader(folder, segments, readAhead, true);
    }

    private LogReader(Folder folder, Segments segments, int readAhead, boolean readsArchive) {
        this.readsArchive = readsArchive;
        this.folder = folder;
        this.segments = segments;
        this.readAhead = readAhead;
    }

    /** Takes an archived block only from the archive. */
    void ignorePatches() {
        readsPatches = false;
    }

    @Override
    public int load(long offset) {
        long at = offset - windowStart;
        if (at >= 0 && at < windowLength && isIntact((int) at)) {
            return (int) at;
        }
        long segment = segments.startOfFileWith(offset);
        if (segment < 0 || segments.missing().includes(offset)) {
            throw new DamageException(offset);
        }
        windowStart = offset;
        DiskFile file = readsPatches || segments.stubs.at(offset) == null ? fileIfThere(segment) : null;
        windowLength =
                file == null ? 0 : file.read(Segments.positionInFile(segment, offset), window().range(0, readAhead));
        if (isIntact(0)) {
            return 0;
        }
        Stub stub = segments.stubOf(segment);
        if (stub == null || offset >= stub.end() || !readsArchive) {
            throw new DamageException(offset, stub != null && offset < stub.end());
        }
        windowLength = readArchive(stub, offset);
        if (!isIntact(0)) {
            throw new DamageException(offset);
        }
        return 0;
    }

    boolean startsGroup(long offset) {
        int block = load(offset);
        return !EventBlock.continuesGroup(buffer(), block);
    }

    private int readArchive(Stub stub, long offset) {
        if (format == null) {
            format = new PackedFile();
        }
        try (DiskFile file = folder.archive().openToRead(stub.nameInArchive())) {
            return format.read(file, stub, offset, window().range(0, readAhead));
        } catch (UncheckedIOException e) {
            return 0; // The archive's scrub logs the cause.
        }
    }

    @Override
    public DirectBuffer buffer() {
        return window().view;
    }

    /** Checks the blocks that start before {@code limit} and are not archived, and returns the offset after them. */
    long verify(long from, long limit) {
        windowLength = 0;
        long offset = from;
        while (offset < limit) {
            Stub stub = segments.stubs.at(offset);
            offset = stub != null ? stub.end() : offset + EventBlock.length(buffer(), load(offset));
        }
        return offset;
    }

    /** Durably writes good copies over those of the blocks from an offset that are bad in the files. */
    void mend(long offset, byte[] copies) {
        var blocks = new UnsafeBuffer(copies);
        var written = new LongHashSet();
        for (int at = 0; at < copies.length; at += EventBlock.length(blocks, at)) {
            var block = ByteBuffer.wrap(copies, at, EventBlock.length(blocks, at));
            try {
                windowLength = 0;
                load(offset + at);
            } catch (DamageException e) {
                long segment = segments.startOfFileWith(offset + at);
                Stub stub = segments.stubs.at(offset + at);
                if (stub != null) {
                    segments.stubs.patch(stub, offset + at, block);
                } else {
                    file(segment).write(Segments.positionInFile(segment, offset + at), block);
                    written.add(segment);
                }
            }
        }
        written.forEachLong(segment -> file(segment).sync());
    }

    void close() {
        for (int i = 0; i < OPEN_FILES; i++) {
            close(i);
        }
        nextSlot = 0;
    }

    private void close(int slot) {
        DiskFile file = files[slot];
        if (file != null) {
            folder.close(file);
            files[slot] = null;
        }
    }

    private DiskFile file(long start) {
        return Objects.requireNonNull(fileIfThere(start));
    }

    private @Nullable DiskFile fileIfThere(long start) {
        for (int slot = 0; slot < OPEN_FILES; slot++) {
            DiskFile file = files[slot];
            if (file != null && startOfFile[slot] == start) {
                return file;
            }
        }
        close(nextSlot);
        DiskFile file = segments.openIfThere(start);
        files[nextSlot] = file;
        startOfFile[nextSlot] = start;
        nextSlot = (nextSlot + 1) % OPEN_FILES;
        return file;
    }

    private IoBuffer window() {
        if (window == null) {
            window = folder.allocate(readAhead);
        }
        return window;
    }

    private boolean isIntact(int at) {
        if (checker == null) {
            checker = new EventBlock();
        }
        return checker.isIntact(buffer(), at, windowLength);
    }
}
