package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The log's files. Each holds whole blocks and is named for the offset of its first. Any thread may look them up. */
final class Segments {
    /** The stretch of the log that one file should hold, and of which it may lack any part. */
    record Gap(long start, long end) {}

    private record Found(long start, long end, boolean lacksBlocks) {}

    // A gap is filled in any order, so after a restart a file's size can't tell whether it is whole. Its header does.
    private static final long WHOLE = 0;
    private static final long LACKS_BLOCKS = 1;

    private static final String PREFIX = "events-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-7][0-9a-f]{15}");

    final Stubs stubs;

    private final Folder folder;
    private final List<Gap> gaps = new ArrayList<>();
    private volatile long[] starts = {};

    Segments(Folder folder) {
        this.folder = folder;
        stubs = new Stubs(folder);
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

    /**
     * Finds the files at start-up, and returns the log's end. Beyond the synced offset, what follows the intact prefix is
     * durably cut off. Before it, a stretch that is missing becomes one of the {@link #gaps}.
     */
    long recover(long syncedOffset) {
        List<String> names = names();
        List<Found> found = new ArrayList<>();
        long size = 0;
        for (String name : names) {
            Found file = examine(name);
            if (file.end > file.start && file.start <= Math.max(size, syncedOffset)) {
                found.add(file);
                add(file.start);
                size = file.end;
            } else {
                stubs.dropFrom(file.start);
            }
        }
        long end = intactEnd(syncedOffset <= size ? syncedOffset : count() == 0 ? 0 : start(count() - 1), size);
        starts = Arrays.copyOf(starts, indexOf(end - 1) + 1);
        stubs.dropFrom(end);
        for (int i = names.size() - 1; i >= 0; i--) {
            long start = startOf(names.get(i));
            if (Arrays.binarySearch(starts, start) < 0) {
                folder.disk.delete(names.get(i));
            }
        }
        findGaps(found.subList(0, count()), end);
        if (!names.isEmpty()) {
            folder.disk.syncFolder();
        }
        if (end > 0) {
            // What a killed process wrote may so far be only in the page cache.
            DiskFile last = open(count() - 1);
            last.truncate(Math.min(last.size(), positionInFile(count() - 1, end)));
            last.sync();
            folder.close(last);
        }
        return end;
    }

    /** The files that lacked blocks at the start, in order. */
    List<Gap> gaps() {
        return gaps;
    }

    /** Records that a file has all its blocks again. */
    void markWhole(Gap gap) {
        writeHeader(gap.start, WHOLE);
    }

    /** Looks at the file too, for a reader outside the replica, which is not told when one is archived. */
    @Nullable
    Stub stubOf(int index, DiskFile file) {
        Stub known = stubs.at(start(index));
        return known != null ? known : Stubs.describedBy(FileHeader.read(file, name(start(index))), start(index));
    }

    /** Takes up the files that have appeared, as they are, for a reader that must change nothing. */
    void survey() {
        starts = names().stream().mapToLong(Segments::startOf).toArray();
    }

    /** The files that a history which is not open has in its archive. */
    static List<Stub> stubsIn(Disk history) {
        List<Stub> found = new ArrayList<>();
        for (String name : namesIn(history)) {
            try (DiskFile file = history.open(name)) {
                Stub stub = Stubs.describedBy(FileHeader.read(file, name), startOf(name));
                if (stub != null) {
                    found.add(stub);
                }
            }
        }
        return found;
    }

    private static List<String> namesIn(Disk history) {
        return history.list().stream().filter(NAME.asMatchPredicate()).toList();
    }

    private List<String> names() {
        return namesIn(folder.disk);
    }

    private static long startOf(String name) {
        return HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()));
    }

    /** Blocks have their own checksums, so a damaged header is just redone. Another file's header leaves it empty. */
    private Found examine(String name) {
        long start = startOf(name);
        DiskFile file = folder.open(name);
        long length = Math.max(0, file.size() - FileHeader.LENGTH);
        long[] header = FileHeader.read(file, name);
        Stub stub = Stubs.describedBy(header, start);
        if (stub != null && length > 0) {
            file.truncate(FileHeader.LENGTH);
        }
        folder.close(file);
        if (stub != null) {
            stubs.add(stub);
            return new Found(start, stub.end(), false);
        }
        if (header == null) {
            writeHeader(start, WHOLE);
            return new Found(start, start + length, false);
        }
        return new Found(start, header[0] == start ? start + length : start, header[1] == LACKS_BLOCKS);
    }

    private void findGaps(List<Found> files, long end) {
        long firstStart = files.isEmpty() ? 0 : files.get(0).start;
        if (firstStart > 0) {
            gaps.add(new Gap(0, firstStart));
        }
        for (int i = 0; i < files.size(); i++) {
            Found file = files.get(i);
            long next = i + 1 < files.size() ? files.get(i + 1).start : end;
            if (file.lacksBlocks || file.end < next) {
                // A file must start with a block, so one that was cut within a block takes the whole gap.
                boolean endsWell = !file.lacksBlocks && intactEnd(file.start, file.end) == file.end;
                gaps.add(new Gap(endsWell ? file.end : file.start, next));
            }
        }
        for (Gap gap : gaps) {
            writeHeader(gap.start, LACKS_BLOCKS);
        }
        starts = LongStream.concat(Arrays.stream(starts), gaps.stream().mapToLong(Gap::start))
                .distinct()
                .sorted()
                .toArray();
    }

    private void writeHeader(long start, long state) {
        DiskFile file = folder.open(name(start));
        FileHeader.write(file, start, state);
        file.sync();
        folder.close(file);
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
