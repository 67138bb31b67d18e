package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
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
    private volatile Missing missing = Missing.NOTHING;

    Segments(Folder folder) {
        this.folder = folder;
        stubs = new Stubs(folder);
    }

    int count() {
        return starts.length;
    }

    /** An index holds only until a {@link Backfill} adds a file, so a helper thread goes by {@link #startOfFileWith}. */
    long start(int index) {
        return starts[index];
    }

    int indexOf(long offset) {
        return indexIn(starts, offset);
    }

    /** The start of the last file that begins at or before an offset, or -1. */
    long startOfFileWith(long offset) {
        long[] now = starts;
        int index = indexIn(now, offset);
        return index < 0 ? -1 : now[index];
    }

    /** Where the file with an offset ends. The last has no end yet. */
    long endOfFileWith(long offset) {
        long[] now = starts;
        int next = indexIn(now, offset) + 1;
        return Math.min(next < now.length ? now[next] : Long.MAX_VALUE, unbrokenEnd(offset));
    }

    private static int indexIn(long[] starts, long offset) {
        int found = Arrays.binarySearch(starts, offset);
        return found >= 0 ? found : -found - 2;
    }

    Missing missing() {
        return missing;
    }

    void setMissing(Missing now) {
        missing = now;
    }

    /** How far the log goes on from an offset before it reaches the {@link #missing} stretch. */
    long unbrokenEnd(long offset) {
        Missing now = missing;
        return offset < now.end() && now.length() > 0 ? now.start() : Long.MAX_VALUE;
    }

    DiskFile open(long start) {
        return folder.open(name(start));
    }

    /** Null if only a {@link StubList} is left of it. A reader outside the replica may first learn that here. */
    @Nullable
    DiskFile openIfThere(long start) {
        try {
            return stubs.hasFile(start) ? open(start) : null;
        } catch (UncheckedIOException e) {
            stubs.readLists();
            if (stubs.hasFile(start)) {
                throw e;
            }
            return null;
        }
    }

    static long positionInFile(long start, long offset) {
        return FileHeader.LENGTH + offset - start;
    }

    /** Adds an empty file at the end. Only the log's writer may. */
    DiskFile create(long start) {
        DiskFile file = folder.open(name(start));
        folder.writeHeader(file, start);
        folder.disk.syncFolder();
        add(start);
        return file;
    }

    /**
     * Finds the files at start-up, and returns the log's end. Beyond the synced offset, what follows the intact prefix is
     * durably cut off. Before it, a stretch that is missing becomes one of the {@link #gaps}.
     */
    long recover(long syncedOffset) {
        missing = Missing.load(folder, syncedOffset);
        List<String> names = names();
        stubs.readLists();
        List<Found> found = new ArrayList<>();
        long size = 0;
        for (long start : startsAmong(names)) {
            if (missing.includes(start)) {
                continue; // It was fetched, but not yet recorded.
            }
            Stub listed = stubs.hasFile(start) ? null : stubs.at(start);
            Found file = listed != null ? new Found(start, listed.end(), false) : examine(start);
            if (file.end > file.start && file.start <= Math.max(size, syncedOffset)) {
                found.add(file);
                size = file.end;
            }
        }
        starts = found.stream().mapToLong(Found::start).toArray();
        long sure = syncedOffset <= size ? syncedOffset : count() == 0 ? 0 : start(count() - 1);
        long end = intactEnd(Math.max(sure, missing.end()), size);
        starts = Arrays.copyOf(starts, indexOf(end - 1) + 1);
        stubs.keepOnly(start -> Arrays.binarySearch(starts, start) >= 0);
        for (int i = names.size() - 1; i >= 0; i--) {
            long start = startOf(names.get(i));
            if (Arrays.binarySearch(starts, start) < 0 || !stubs.hasFile(start)) {
                folder.disk.delete(names.get(i));
            }
        }
        List<Found> kept = found.subList(0, count());
        findGaps(kept, 0, missing.start());
        findGaps(kept, missing.end(), end);
        for (Gap gap : gaps) {
            writeHeader(gap.start, LACKS_BLOCKS);
            add(gap.start);
        }
        if (!names.isEmpty()) {
            folder.disk.syncFolder();
        }
        if (end > missing.end() && stubs.hasFile(start(count() - 1))) {
            // What a killed process wrote may so far be only in the page cache.
            DiskFile last = open(start(count() - 1));
            last.truncate(Math.min(last.size(), positionInFile(start(count() - 1), end)));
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

    /** Returns the names of the files whose headers were damaged. It marks those as whole, so no file may lack blocks. */
    List<String> mendHeaders() {
        return Arrays.stream(starts)
                .filter(stubs::mendHeader)
                .mapToObj(Segments::name)
                .toList();
    }

    /** Looks at the file too, for a reader outside the replica, which is not told when one is archived. */
    @Nullable
    Stub stubOf(long start) {
        DiskFile file = stubs.at(start) == null ? openIfThere(start) : null;
        if (file == null) {
            return stubs.at(start);
        }
        long[] header = FileHeader.read(file, name(start));
        folder.close(file);
        return Stubs.describedBy(header, start);
    }

    /** Takes up the files that have appeared, as they are, for a reader that must change nothing. */
    void survey() {
        List<String> names = names(); // First, since a list is there before its stubs' files go.
        stubs.readLists();
        starts = startsAmong(names);
    }

    /** For a reader outside the replica: the files that are in the archive. */
    List<Stub> surveyedStubs() {
        return Arrays.stream(starts)
                .mapToObj(this::stubOf)
                .filter(Objects::nonNull)
                .toList();
    }

    /** The same for a history that is not open. */
    static List<Stub> stubsIn(Disk history) {
        var segments = new Segments(new Folder(history, HistorySettings.forMemory(HistorySettings.MIN_MEMORY_BYTES)));
        segments.survey();
        return segments.surveyedStubs();
    }

    private long[] startsAmong(List<String> names) {
        return LongStream.concat(
                        names.stream().mapToLong(Segments::startOf),
                        stubs.all().stream().mapToLong(Stub::start))
                .sorted()
                .distinct()
                .toArray();
    }

    private List<String> names() {
        return folder.disk.list().stream().filter(NAME.asMatchPredicate()).toList();
    }

    private static long startOf(String name) {
        return HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()));
    }

    /** Blocks have their own checksums, so a damaged header is just redone. Another file's header leaves it empty. */
    private Found examine(long start) {
        String name = name(start);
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

    private void findGaps(List<Found> all, long from, long end) {
        List<Found> files = all.stream()
                .filter(file -> file.start >= from && file.start < end)
                .toList();
        long firstStart = files.isEmpty() ? end : files.get(0).start;
        if (firstStart > from) {
            gaps.add(new Gap(from, firstStart));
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
    }

    private void writeHeader(long start, long state) {
        DiskFile file = folder.open(name(start));
        folder.writeHeader(file, start, state);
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

    synchronized void add(long start) {
        int before = indexOf(start);
        if (before < 0 || start(before) != start) {
            long[] longer = Arrays.copyOf(starts, count() + 1);
            System.arraycopy(starts, before + 1, longer, before + 2, count() - before - 1);
            longer[before + 1] = start;
            starts = longer;
        }
    }

    static String name(long start) {
        return PREFIX + FileHeader.inName(start);
    }
}
