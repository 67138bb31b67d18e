package halyard.history;

import halyard.runtime.DiskFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file with the index entries of one stretch of the log, sorted by hash. It never changes.
 *
 * <p>A hash's home page follows from the hash alone, so a lookup is one read and needs no table in memory. Pages are
 * nine tenths full on average, and one that overflows spills into the next.
 */
final class Run {
    static final String PREFIX = "ids-";
    /** The most log that an entry's relative place can span. */
    static final long MAX_SPAN = 1L << 37;

    // A page is a checksum, a count and entries. An entry is 44 bits of hash and 52 of relative place.
    static final int COUNT_OFFSET = 4;
    static final int ENTRIES_OFFSET = 8;
    static final int ENTRY_BYTES = 12;
    static final int HASH_SHIFT = Long.SIZE - IdHasher.BITS;

    final String name;
    final DiskFile file;
    final IdHasher hasher;
    final long start;
    final long end;
    final long entries;
    /** The instrument of the last action before {@link #end}. */
    final int lastInstrument;

    final int pageBytes;
    /** Null if its entries have their whole places. */
    final @Nullable ThinFormat thin;

    /** Set once the file is complete. */
    long pages;
    /** How many tasks may be reading it. Only the loop's thread uses this and {@link #merging}. */
    int users;

    boolean merging;

    private final long homePages;

    Run(
            String name,
            DiskFile file,
            IdHasher hasher,
            long start,
            long end,
            long entries,
            int lastInstrument,
            int pageBytes,
            int stretchBits) {
        this.name = name;
        this.file = file;
        this.hasher = hasher;
        this.start = start;
        this.end = end;
        this.entries = entries;
        this.lastInstrument = lastInstrument;
        this.pageBytes = pageBytes;
        thin = stretchBits == 0 ? null : new ThinFormat(start, end, entries, pageBytes, stretchBits);
        homePages = thin != null ? thin.homePages : entries * 10 / (entriesPerPage() * 9L) + 1;
    }

    /** Opens a run, or returns null if it is cut short, has a bad header, or was made with other settings. */
    static @Nullable Run open(Storage storage, List<IdHasher> hashers, String name) {
        DiskFile file = storage.open(name);
        long[] header = FileHeader.read(file, name);
        boolean fits =
                header != null && hashers.contains(hasherOf(header)) && header[2] == storage.settings.pageBytes();
        Run run = header != null && fits ? described(name, file, header) : null;
        if (run == null) {
            storage.close(file);
        }
        return run;
    }

    /** The run that an intact header describes, or null if the file is not of that size. */
    static @Nullable Run described(String name, DiskFile file, long[] header) {
        var run = new Run(
                name, file, hasherOf(header), header[3], header[4], header[5], (int) header[6], (int) header[2], (int)
                        header[8]);
        run.pages = header[7];
        return file.size() == run.positionOf(run.allPages()) ? run : null;
    }

    private static IdHasher hasherOf(long[] header) {
        return new IdHasher(header[0], (int) header[1]);
    }

    void writeHeader(Folder folder) {
        folder.writeHeader(
                file,
                hasher.seed(),
                hasher.usedBits(),
                pageBytes,
                start,
                end,
                entries,
                lastInstrument,
                pages,
                thin == null ? 0 : thin.stretchBits);
    }

    /** Those with entries, and a thin run's table. */
    long allPages() {
        return pages + (thin == null ? 0 : thin.tablePages());
    }

    int entriesPerPage() {
        return (pageBytes - ENTRIES_OFFSET) / ENTRY_BYTES;
    }

    long homePage(long hash) {
        return Math.multiplyHigh(hash << (HASH_SHIFT - 1), homePages << 1);
    }

    long positionOf(long page) {
        return Math.max(FileHeader.LENGTH, pageBytes) + page * pageBytes;
    }

    /** It covers where the page belongs too, so that a good page in the wrong place fails. */
    int checksum(IoBuffer buffer, int at, long page) {
        long place = ((start * 31 + end) * 31 + page + 1) * 0x9E3779B97F4A7C15L;
        return buffer.checksum(at + COUNT_OFFSET, pageBytes - COUNT_OFFSET) ^ Long.hashCode(place);
    }
}
