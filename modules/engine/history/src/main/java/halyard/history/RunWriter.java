package halyard.history;

import halyard.runtime.DiskFile;
import java.util.Arrays;
import java.util.Objects;

/** Writes a run from entries in the order of their hashes, syncing each chunk. For one helper thread. */
final class RunWriter {
    static final String UNFINISHED = ".part";

    private final Storage storage;
    private final IoBuffer buffer;
    private final Run run;
    private final int entriesPerPage;
    private long page;
    private int pageAt;
    private int count;
    private long pagesWritten;
    // For a thin run.
    private final char[] firstBlocks;
    private int usedBits;
    private long lastHash;

    /** The buffer holds at least a page. {@code entries} must be exact. With {@code stretchBits} above 0 it is thin. */
    RunWriter(
            Storage storage,
            IdHasher hasher,
            IoBuffer buffer,
            long start,
            long end,
            long entries,
            int lastInstrument,
            int stretchBits) {
        this.storage = storage;
        this.buffer = buffer;
        String name = storage.freshName(Run.PREFIX + FileHeader.inName(start) + "-" + FileHeader.inName(end));
        DiskFile file = storage.open(name + UNFINISHED);
        run = new Run(
                name, file, hasher, start, end, entries, lastInstrument, storage.settings.pageBytes(), stretchBits);
        firstBlocks = new char[run.thin == null ? 0 : run.thin.stretches];
        Arrays.fill(firstBlocks, ThinFormat.NO_BLOCK);
        entriesPerPage = run.entriesPerPage();
        buffer.zero();
    }

    /** Returns true if a chunk went to disk meanwhile. */
    boolean add(long hash, long place) {
        long before = pagesWritten;
        if (run.thin != null) {
            addThin(run.thin, hash, place);
            return pagesWritten != before;
        }
        for (long home = run.homePage(hash); page < home || count == entriesPerPage; ) {
            endPage();
        }
        long relative = place - Place.base(run.start);
        int at = pageAt + Run.ENTRIES_OFFSET + count++ * Run.ENTRY_BYTES;
        buffer.view.putLong(at, hash << Run.HASH_SHIFT | relative >>> Integer.SIZE);
        buffer.view.putInt(at + Long.BYTES, (int) relative);
        return pagesWritten != before;
    }

    /** Tells a thin run of a block that has entries. */
    void noteBlock(long offset) {
        ThinFormat thin = Objects.requireNonNull(run.thin);
        int stretch = thin.stretchOf(offset);
        firstBlocks[stretch] = (char) Math.min(firstBlocks[stretch], offset - thin.startOf(stretch));
    }

    /** About how much is still to be written. */
    long bytesLeft() {
        return (run.homePage(IdHasher.MAX_HASH) + 1 - pagesWritten) * run.pageBytes;
    }

    /** Gives the file its name once all of it is durable. */
    Run finish() {
        endPage();
        run.pages = page;
        if (run.thin != null) {
            writeTable(run.thin);
        }
        run.writeHeader(storage);
        writeChunk();
        storage.disk.rename(run.name + UNFINISHED, run.name);
        storage.disk.syncFolder();
        return run;
    }

    void abandon() {
        storage.close(run.file);
        storage.disk.delete(run.name + UNFINISHED);
    }

    private void addThin(ThinFormat thin, long hash, long place) {
        for (long home = run.homePage(hash); page < home; ) {
            endPage();
        }
        if (count > 0 && !thin.fits(usedBits, hash - lastHash)) {
            count |= ThinFormat.FULL;
            endPage();
        }
        long offset = Place.blockOffset(place);
        if (Place.kind(place) != Place.STRETCH) {
            noteBlock(offset);
        }
        usedBits = thin.write(buffer.view, pageAt, usedBits, lastHash, hash, thin.stretchOf(offset));
        lastHash = hash;
        count++;
    }

    private void writeTable(ThinFormat thin) {
        for (int stretch = 0; stretch < thin.stretches; stretch++) {
            buffer.view.putChar(pageAt + Run.ENTRIES_OFFSET + count++ * Character.BYTES, firstBlocks[stretch]);
            if (count == thin.stretchesPerPage() || stretch + 1 == thin.stretches) {
                endPage();
            }
        }
    }

    private void endPage() {
        buffer.view.putInt(pageAt + Run.COUNT_OFFSET, count);
        buffer.view.putInt(pageAt, run.checksum(buffer, pageAt, page));
        page++;
        count = 0;
        usedBits = 0;
        pageAt += run.pageBytes;
        if (pageAt + run.pageBytes > buffer.capacity()) {
            writeChunk();
        }
    }

    private void writeChunk() {
        run.file.write(run.positionOf(pagesWritten), buffer.range(0, pageAt));
        run.file.sync();
        buffer.zero();
        pagesWritten = page;
        pageAt = 0;
    }
}
