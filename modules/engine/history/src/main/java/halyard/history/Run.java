package halyard.history;

import halyard.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A file with the index entries of one stretch of the log, sorted by hash. It never changes.
 *
 * <p>A hash's home page follows from the hash alone, so a lookup is one read and needs no table in memory. Pages are
 * nine tenths full on average, and one that overflows spills into the next.
 */
final class Run {
    /** The order of the constants is stored. */
    enum Kind {
        /** From a release before 0.3.0. It has only the {@link IdHasher#head} of each hash. */
        FORMER,
        YOUNG,
        /** Thin, and for one range of hashes. */
        SLICE,
        /** No entries, but only a thin run's table of blocks, which all slices share. */
        TABLE
    }

    /**
     * All that is settled before a run is written.
     *
     * @param plannedEntries what its pages are laid out for; any more just spill
     * @param stretchBits above 0 if it is thin
     */
    record Plan(Kind kind, IdHasher hasher, Span span, HashRange hashes, long plannedEntries, int stretchBits) {}

    static final String PREFIX = "ids-";
    static final String SLICE_INFIX = "-slice-";

    /** The most log that an entry's relative place can span. */
    static final long MAX_SPAN = 1L << 32;

    // A page is a checksum, a count and entries. An entry is 8 bytes of hash and 6 of relative place.
    static final int COUNT_OFFSET = 4;
    static final int ENTRIES_OFFSET = 8;
    private static final int ENTRY_BYTES = 14;
    private static final int FORMER_ENTRY_BYTES = 12;

    final String name;
    final DiskFile file;
    final Kind kind;
    final IdHasher hasher;
    final HashRange hashes;
    final long start;
    final long end;
    final int pageBytes;
    final int entryBytes;

    /** Null if its entries have their whole places. */
    final @Nullable ThinFormat thin;

    /** A former run doesn't store its first instrument, which is filled in at the start. */
    Span span;

    // Final once the file is complete.
    long pages;
    long entries;

    /** How many tasks may be reading it. Only the loop's thread uses this and {@link #merging}. */
    int users;

    boolean merging;

    final Plan plan;
    private final long homePages;

    Run(String name, DiskFile file, Plan plan, int pageBytes) {
        this.name = name;
        this.file = file;
        this.plan = plan;
        this.pageBytes = pageBytes;
        kind = plan.kind;
        hasher = plan.hasher;
        hashes = plan.hashes;
        span = plan.span;
        start = span.start();
        end = span.end();
        entryBytes = kind == Kind.FORMER ? FORMER_ENTRY_BYTES : ENTRY_BYTES;
        thin = plan.stretchBits == 0 ? null : new ThinFormat(plan, pageBytes);
        homePages = thin != null ? thin.homePages : plan.plannedEntries * 10 / (entriesPerPage() * 9L) + 1;
    }

    /** The run in a file, or null if that has a bad header or is not of the size that this gives. */
    static @Nullable Run in(DiskFile file, String name) {
        long[] header = FileHeader.read(file, name);
        if (header == null) {
            return null;
        }
        var plan = new Plan(
                Kind.values()[(int) header[9]],
                new IdHasher(header[0], (int) header[1]),
                new Span(header[3], header[4], (int) header[10], (int) header[6]),
                new HashRange(header[11], (int) header[12]),
                header[5],
                (int) header[8]);
        var run = new Run(name, file, plan, (int) header[2]);
        run.pages = header[7];
        run.entries = plan.kind == Kind.FORMER ? plan.plannedEntries : header[13];
        return file.size() == run.positionOf(run.allPages()) ? run : null;
    }

    /** The same run, in its file opened anew. */
    Run reopenedAs(DiskFile other) {
        var run = new Run(name, other, plan, pageBytes);
        run.pages = pages;
        run.entries = entries;
        return run;
    }

    void writeHeader(Folder folder) {
        folder.writeHeader(
                file,
                hasher.seed(),
                hasher.usedBits(),
                pageBytes,
                start,
                end,
                plan.plannedEntries,
                span.lastInstrument(),
                pages,
                plan.stretchBits,
                kind.ordinal(),
                span.firstInstrument(),
                hashes.first(),
                hashes.depth(),
                entries);
    }

    boolean hasTable() {
        return thin != null && kind != Kind.SLICE;
    }

    /** Those with entries, and those of its table. */
    long allPages() {
        return pages + (thin != null && hasTable() ? thin.tablePages() : 0);
    }

    /** About how many of its entries lie in a part of its range. */
    double entriesIn(HashRange part) {
        return Math.scalb((double) entries, hashes.depth() - part.depth());
    }

    int entriesPerPage() {
        return (pageBytes - ENTRIES_OFFSET) / entryBytes;
    }

    long homePage(long hash) {
        return Math.multiplyHigh((hash - hashes.first()) << hashes.depth(), homePages << 1);
    }

    long positionOf(long page) {
        return Math.max(FileHeader.LENGTH, pageBytes) + page * pageBytes;
    }

    /** It covers where the page belongs too, so that a good page in the wrong place fails. */
    int checksum(IoBuffer buffer, int at, long page) {
        long place = ((start * 31 + end) * 31 + page + 1 + hashes.first()) * 0x9E3779B97F4A7C15L;
        return buffer.checksum(at + COUNT_OFFSET, pageBytes - COUNT_OFFSET) ^ Long.hashCode(place);
    }
}
