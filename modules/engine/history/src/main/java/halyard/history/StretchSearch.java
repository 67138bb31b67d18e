package halyard.history;

import halyard.events.EventBlock;

/** Finds an ID's events in the stretch of the log that a thin run names. For one helper thread. */
final class StretchSearch {
    private final LogReader files;
    private final PlaceReader reader;
    private final EntryScanner scanner;
    private final RunCursor table;

    StretchSearch(Storage storage, IdHasher hasher, LogReader files) {
        this.files = files;
        reader = new PlaceReader(files);
        scanner = new EntryScanner(hasher, null);
        table = new RunCursor(storage.allocate(storage.settings.pageBytes()));
    }

    /** Takes the instrument of the last action before the run, since a fill doesn't name its own. */
    void search(Run run, ThinFormat thin, long place, int instrumentBefore, IdKey key, Findings findings) {
        int stretch = thin.stretchOf(Place.blockOffset(place));
        long end = Math.min(run.end, thin.startOf(stretch + 1));
        scanner.resume(instrumentBefore);
        for (long offset = groupStartBy(run, stretch); offset < end; ) {
            int block = files.load(offset);
            scanner.scan(files.buffer(), block, offset);
            offset += EventBlock.length(files.buffer(), block);
            for (int i = 0; i < scanner.count; i++) {
                if (scanner.hashes[i] == key.hash) {
                    reader.confirm(key, scanner.places[i], findings);
                }
            }
        }
    }

    /** A block no later than the stretch's first, from which each event's instrument is known. */
    private long groupStartBy(Run run, int stretch) {
        for (int earlier = stretch; earlier >= 0; earlier--) {
            long offset = table.firstBlockOf(run, earlier);
            if (offset >= 0 && !EventBlock.continuesGroup(files.buffer(), files.load(offset))) {
                return offset;
            }
        }
        return run.start;
    }
}
