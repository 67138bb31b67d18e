package halyard.history;

import java.util.Arrays;
import java.util.Objects;

/** Writes a run from entries in the order of their hashes, a chunk at a time. For one helper thread. */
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
    private long pagesSynced;
    // For a thin run.
    private final char[] firstBlocks;
    private int usedBits;
    private long lastHash;

    /** The buffer holds at least a page. */
    RunWriter(Storage storage, IoBuffer buffer, Run.Plan plan) {
        this.storage = storage;
        this.buffer = buffer;
        String name = storage.freshName(stemOf(plan));
        run = new Run(name, storage.open(name + UNFINISHED), plan, storage.settings.pageBytes());
        firstBlocks = new char[run.thin != null && run.hasTable() ? Math.toIntExact(run.thin.stretches) : 0];
        Arrays.fill(firstBlocks, ThinFormat.NO_BLOCK);
        entriesPerPage = run.entriesPerPage();
        buffer.zero();
    }

    /** Returns true if a chunk went to disk meanwhile. */
    boolean add(long hash, long place) {
        if (run.hasTable() && Place.kind(place) != Place.STRETCH) {
            noteBlock(Place.blockOffset(place));
        }
        if (run.kind == Run.Kind.TABLE) {
            return false;
        }
        run.entries++;
        long before = pagesWritten;
        if (run.thin != null) {
            addThin(run.thin, hash, place);
            return pagesWritten != before;
        }
        for (long home = run.homePage(hash); page < home || count == entriesPerPage; ) {
            endPage();
        }
        long relative = place - Place.base(run.start);
        int at = pageAt + Run.ENTRIES_OFFSET + count++ * run.entryBytes;
        buffer.view.putLong(at, hash);
        buffer.view.putInt(at + Long.BYTES, (int) relative);
        buffer.view.putChar(at + Long.BYTES + Integer.BYTES, (char) (relative >>> Integer.SIZE));
        return pagesWritten != before;
    }

    /** Takes over a source's table, if both have one. */
    void copyTable(Run source, RunCursor cursor) {
        if (source.thin != null && source.hasTable() && run.hasTable()) {
            for (long stretch = 0; stretch < source.thin.stretches; stretch++) {
                noteBlock(cursor.firstBlockOf(source, stretch));
            }
        }
    }

    /** About how much is still to be written. */
    long bytesLeft() {
        return (run.homePage(run.hashes.last()) + 1 - pagesWritten) * run.pageBytes;
    }

    /** Gives the file its name once all of it is durable. */
    Run finish() {
        endPage();
        run.pages = page;
        if (run.thin != null && run.hasTable()) {
            writeTable(run.thin);
        }
        run.writeHeader(storage);
        writeChunk();
        run.file.sync();
        storage.disk.rename(run.name + UNFINISHED, run.name);
        storage.disk.syncFolder();
        storage.close(run.file);
        return run.reopenedAs(storage.openRun(run.name));
    }

    void abandon() {
        storage.close(run.file);
        storage.disk.delete(run.name + UNFINISHED);
    }

    static String stemOf(Run.Plan plan) {
        String span = FileHeader.inName(plan.span().start()) + "-"
                + FileHeader.inName(plan.span().end());
        return switch (plan.kind()) {
            case SLICE ->
                Run.PREFIX
                        + span
                        + Run.SLICE_INFIX
                        + FileHeader.inName(plan.hashes().first());
            case TABLE -> Run.PREFIX + span + "-table";
            case YOUNG, FORMER -> Run.PREFIX + span;
        };
    }

    private void noteBlock(long offset) {
        if (offset >= run.start) {
            ThinFormat thin = Objects.requireNonNull(run.thin);
            int stretch = (int) thin.stretchOf(offset);
            firstBlocks[stretch] = (char) Math.min(firstBlocks[stretch], offset - thin.startOf(stretch));
        }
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
        if ((page - pagesSynced) * run.pageBytes >= storage.settings.bytesBetweenSyncs()) {
            run.file.sync();
            pagesSynced = page;
        }
        buffer.zero();
        pagesWritten = page;
        pageAt = 0;
    }
}
