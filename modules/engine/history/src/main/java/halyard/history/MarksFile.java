package halyard.history;

import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A copy of the counter marks on disk, made now and then. After a restart they catch up from the log. */
final class MarksFile {
    static final String NAME = "counters";
    private static final String UNFINISHED = NAME + RunWriter.UNFINISHED;
    /** The log grows by this many times the file's size between two copies. */
    private static final int LOG_BYTES_PER_BYTE = 16;

    // Each page follows its number and a checksum.
    private static final int PREFIX_BYTES = 8;

    private final Storage storage;
    private final CounterMarks marks;
    private final int pageBytes;
    private long checkedEnd;
    private long savedEnd;

    MarksFile(Storage storage, CounterMarks marks) {
        this.storage = storage;
        this.marks = marks;
        pageBytes = storage.settings.slabBytes();
    }

    /** Loads the marks at start-up, or deletes a file that is of no use. */
    void load(long logEnd) {
        if (!storage.disk.list().contains(NAME)) {
            return;
        }
        DiskFile file = storage.open(NAME);
        long[] header = FileHeader.read(file, NAME);
        if (header != null
                && header[0] == marks.seed
                && header[1] == pageBytes
                && header[2] == marks.pages.length()
                && header[3] <= logEnd
                && readPages(file, header, () -> storage.allocate(pageBytes), marks.pages::set)) {
            savedEnd = header[3];
            marks.cover(0, savedEnd);
        } else {
            storage.disk.delete(NAME);
            storage.disk.syncFolder();
        }
        storage.close(file);
    }

    /** A job that saves the marks, or null if none is due. They must not be raised while it runs. */
    @Nullable
    Job nextJob() {
        if (marks.end() == checkedEnd) {
            return null;
        }
        checkedEnd = marks.end();
        long bytes = 0;
        for (int i = 0; i < marks.pages.length(); i++) {
            bytes += marks.pages.get(i) == null ? 0 : pageBytes;
        }
        return marks.end() - savedEnd > bytes * LOG_BYTES_PER_BYTE ? new Save() : null;
    }

    /** Whether every page that an intact header announces is intact too. */
    static boolean isIntact(Folder folder, DiskFile file, long[] header) {
        IoBuffer page = folder.allocate((int) header[1]);
        return readPages(file, header, () -> page, (number, unused) -> {});
    }

    /** Pages that load before a bad one do no harm: they hold true bounds, which catching up only confirms. */
    private static boolean readPages(
            DiskFile file, long[] header, Supplier<IoBuffer> memory, BiConsumer<Integer, IoBuffer> onPage) {
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < header[4]; i++) {
            IoBuffer page = memory.get();
            int length = file.read(positionOf(i, page), prefix.clear());
            length += file.read(positionOf(i, page) + PREFIX_BYTES, page.range(0, page.capacity()));
            int number = prefix.getInt(0);
            if (length != PREFIX_BYTES + page.capacity() || prefix.getInt(Integer.BYTES) != checksum(page, number)) {
                return false;
            }
            onPage.accept(number, page);
        }
        return true;
    }

    private static long positionOf(int index, IoBuffer page) {
        return FileHeader.LENGTH + (long) index * (PREFIX_BYTES + page.capacity());
    }

    private static int checksum(IoBuffer page, int number) {
        return page.checksum(0, page.capacity()) ^ (number + 1) * 0x9E3779B1;
    }

    private final class Save implements Job {
        private final long end = marks.end();
        private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        private @Nullable DiskFile file;
        private int number;
        private int written;

        @Override
        public boolean step() {
            if (file == null) {
                file = storage.open(UNFINISHED);
                file.truncate(0);
            }
            for (int bytes = 0; bytes < storage.settings.chunkBytes() && number < marks.pages.length(); number++) {
                IoBuffer page = marks.pages.get(number);
                if (page != null) {
                    file.write(
                            positionOf(written, page),
                            prefix.clear()
                                    .putInt(number)
                                    .putInt(checksum(page, number))
                                    .flip());
                    file.write(positionOf(written++, page) + PREFIX_BYTES, page.range(0, pageBytes));
                    bytes += pageBytes;
                }
            }
            if (number < marks.pages.length()) {
                file.sync();
                return false;
            }
            storage.writeHeader(file, marks.seed, pageBytes, marks.pages.length(), end, written);
            file.sync();
            storage.close(file);
            storage.disk.rename(UNFINISHED, NAME);
            storage.disk.syncFolder();
            return true;
        }

        @Override
        public void end(boolean complete) {
            savedEnd = end;
        }
    }
}
