package halyard.history;

import halyard.runtime.DiskFile;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** The log's files. Each holds whole blocks and is named for the offset of its first. Any thread may look them up. */
final class Segments {
    private static final String PREFIX = "events-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-7][0-9a-f]{15}");

    private final Folder folder;
    private volatile long[] starts = {};

    Segments(Folder folder) {
        this.folder = folder;
    }

    int count() {
        return starts.length;
    }

    long start(int index) {
        return starts[index];
    }

    int indexOf(long offset) {
        int found = Arrays.binarySearch(starts, offset);
        return found >= 0 ? found : -found - 2;
    }

    DiskFile open(int index) {
        return folder.open(name(start(index)));
    }

    long positionInFile(int index, long offset) {
        return FileHeader.LENGTH + offset - start(index);
    }

    /** Adds an empty file at the end. Only the log's writer may. */
    DiskFile create(long start) {
        DiskFile file = folder.open(name(start));
        FileHeader.write(file, start);
        folder.disk.syncFolder();
        add(start);
        return file;
    }

    /** Finds the files at start-up, durably cuts off what follows the intact prefix, and returns the log's end. */
    long recover(long syncedOffset) {
        List<String> names = names();
        long size = 0;
        for (String name : names) {
            if (name.equals(name(size))) {
                long start = size;
                size += checkHeader(name, start);
                if (size > start) {
                    add(start);
                }
            }
        }
        long end = intactEnd(syncedOffset <= size ? syncedOffset : count() == 0 ? 0 : start(count() - 1), size);
        starts = Arrays.copyOf(starts, indexOf(end - 1) + 1);
        for (int i = names.size() - 1; i >= 0; i--) {
            long start = startOf(names.get(i));
            if (Arrays.binarySearch(starts, start) < 0) {
                folder.disk.delete(names.get(i));
            }
        }
        if (!names.isEmpty()) {
            folder.disk.syncFolder();
        }
        if (end > 0) {
            // What a killed process wrote may so far be only in the page cache.
            DiskFile last = open(count() - 1);
            last.truncate(positionInFile(count() - 1, end));
            last.sync();
            folder.close(last);
        }
        return end;
    }

    /** Takes up the files that have appeared, as they are, for a reader that must change nothing. */
    void survey() {
        starts = names().stream().mapToLong(Segments::startOf).toArray();
    }

    private List<String> names() {
        return folder.disk.list().stream().filter(NAME.asMatchPredicate()).toList();
    }

    private static long startOf(String name) {
        return HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()));
    }

    /** Returns how many bytes follow the header. Blocks have their own checksums, so a damaged header is just redone. */
    private long checkHeader(String name, long start) {
        DiskFile file = folder.open(name);
        long length = Math.max(0, file.size() - FileHeader.LENGTH);
        long[] header = FileHeader.read(file, name);
        if (header == null) {
            FileHeader.write(file, start);
            file.sync();
        }
        folder.close(file);
        return header == null || header[0] == start ? length : 0;
    }

    private long intactEnd(long from, long size) {
        var reader = new LogReader(folder, this, folder.settings.chunkBytes());
        try {
            return reader.verify(from, size);
        } catch (DamageException e) {
            return e.offset;
        } finally {
            reader.close();
        }
    }

    private void add(long start) {
        long[] longer = Arrays.copyOf(starts, count() + 1);
        longer[count()] = start;
        starts = longer;
    }

    static String name(long start) {
        return PREFIX + FileHeader.inName(start);
    }
}
