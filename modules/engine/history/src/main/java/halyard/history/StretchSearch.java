package halyard.history;

import halyard.events.EventBlock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds an ID's events in the stretch of the log that a thin run names. For one helper thread. */
final class StretchSearch {
    /** How far one stretch's search has got. Inside a long group, it starts megabytes before the stretch. */
    static final class Bookmark {
        /** They count only once the stretch is done, since a later event may add to them. */
        final Findings findings = new Findings();

        private @Nullable Run run;
        private long stretch;
        /** The next stretch in which to look for the start of a group. */
        private long earlier;
        /** The next block to scan, or -1 until that start is known. */
        private long offset;

        private int instrument;

        void clear() {
            run = null;
            findings.clear();
        }

        void set(Bookmark other) {
            clear();
            findings.add(other.findings);
            run = other.run;
            stretch = other.stretch;
            earlier = other.earlier;
            offset = other.offset;
            instrument = other.instrument;
        }
    }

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

    /** Searches as much of a stretch as lies in a run that has a table. */
    void search(Run run, long place, Search search) {
        ThinFormat thin = Objects.requireNonNull(run.thin);
        IdKey key = search.probe.key;
        Bookmark at = search.stretch;
        long stretch = thin.stretchOf(Place.blockOffset(place));
        if (!run.equals(at.run) || stretch != at.stretch) {
            at.clear();
            at.run = run;
            at.stretch = stretch;
            at.earlier = stretch;
            at.offset = -1;
            at.instrument = run.span.firstInstrument();
        }
        if (at.offset < 0) {
            at.offset = groupStart(run, at);
        }
        long end = Math.min(run.end, thin.startOf(stretch + 1));
        scanner.resume(at.instrument);
        while (at.offset < end) {
            int block = files.load(at.offset);
            int length = EventBlock.length(files.buffer(), block);
            scanner.scan(files.buffer(), block, at.offset);
            for (int i = 0; i < scanner.count; i++) {
                if (scanner.hashes[i] == key.hash) {
                    reader.confirm(key, scanner.places[i], at.findings);
                }
            }
            at.offset += length;
            at.instrument = scanner.instrument();
        }
        search.findings.add(at.findings);
        at.clear();
    }

    /** A block no later than the stretch's first, from which each event's instrument is known. */
    private long groupStart(Run run, Bookmark at) {
        for (; at.earlier >= 0; at.earlier--) {
            long offset = table.firstBlockOf(run, at.earlier);
            if (offset >= 0 && !EventBlock.continuesGroup(files.buffer(), files.load(offset))) {
                return offset;
            }
        }
        return run.start;
    }
}
