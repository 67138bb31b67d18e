package halyard.history;

import halyard.orders.ClientId;
import halyard.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads the index of a {@link StoredHistory}. A running replica may delete any of its files at any time. */
public final class StoredIndex {
    /** The one file that takes the whole log to make again, and changes often. */
    public static final String RANGES = RangesFile.NAME;

    private final Folder folder;
    private final long logEnd;
    private final RunCursor cursor;

    StoredIndex(Folder folder, long logEnd) {
        this.folder = folder;
        this.logEnd = logEnd;
        int bytes = folder.settings.chunkBytes();
        cursor = new RunCursor(new IoBuffer(ByteBuffer.allocate(bytes), bytes));
    }

    /** Those that are finished. Runs come in the order of the log. */
    public List<String> files() {
        return folder.disk.list().stream()
                .filter(name ->
                        name.equals(RangesFile.NAME) || name.equals(SeedFile.NAME) || name.startsWith(Run.PREFIX))
                .filter(name -> !name.endsWith(RunWriter.UNFINISHED))
                .toList();
    }

    /** Those of the {@link #files} that cover events past an offset. */
    public List<String> filesReachingPast(long offset) {
        return files().stream().filter(name -> endOf(name) > offset).toList();
    }

    /** It is 0 for the seed, and for a file that is too damaged to tell. */
    private long endOf(String name) {
        try (DiskFile file = folder.disk.open(name)) {
            if (name.startsWith(Run.PREFIX)) {
                Run run = Run.in(file, name);
                return run == null ? 0 : run.end;
            }
            long[] header = FileHeader.read(file, name);
            return header != null && name.equals(RangesFile.NAME) ? RangesFile.endIn(header) : 0;
        }
    }

    /** Reads the whole of one of the {@link #files}. */
    public boolean isIntact(String name) {
        DiskFile file = folder.open(name);
        try {
            long[] header = FileHeader.read(file, name);
            if (header == null || name.equals(SeedFile.NAME)) {
                return header != null;
            }
            if (name.equals(RangesFile.NAME)) {
                return RangesFile.isIntact(folder, file, header);
            }
            Run run = Run.in(file, name);
            if (run != null) {
                cursor.checkEveryPage(run);
            }
            return run != null;
        } catch (DamageException e) {
            return false;
        } finally {
            folder.close(file);
        }
    }

    /**
     * The offset of a block before which no action has had or reserved an ID. A collision, or a run that is damaged or
     * gone, only makes it lower.
     */
    public long searchStart(int account, int instrument, ClientId id) {
        return searchStart(account, instrument, id, 0);
    }

    /** The same for the events from a block's offset on. It passes no bust of the ID's order either. */
    public long searchStart(int account, int instrument, ClientId id, long from) {
        long covered = from;
        List<String> names =
                files().stream().filter(name -> name.startsWith(Run.PREFIX)).toList();
        for (String name : names) {
            try (DiskFile file = folder.disk.open(name)) {
                Run run = Run.in(file, name);
                if (run == null || run.kind == Run.Kind.TABLE || run.end > logEnd) {
                    continue;
                }
                long hash = run.hasher.hash(account, instrument, id);
                if (run.start <= covered && run.end > covered && run.hashes.includes(hash)) {
                    long first = firstOffsetWith(run, hash, from);
                    if (first < run.end) {
                        return run.thin == null ? first : Math.max(covered, firstBlockInStretch(first, names));
                    }
                    covered = run.end;
                }
            } catch (DamageException | UncheckedIOException e) {
                return covered;
            }
        }
        return covered;
    }

    /** That of a block, or in a thin run that of a stretch. */
    private long firstOffsetWith(Run run, long hash, long from) {
        long first = run.end;
        cursor.seek(run, hash, hash);
        while (cursor.next()) {
            long offset = Place.blockOffset(cursor.place);
            if (offset + (1L << run.plan.stretchBits()) > from) {
                first = Math.min(first, offset);
            }
        }
        return first;
    }

    /** It is -1 if no table tells. */
    private long firstBlockInStretch(long start, List<String> names) {
        for (String name : names) {
            try (DiskFile file = folder.disk.open(name)) {
                Run run = Run.in(file, name);
                if (run != null && run.thin != null && run.hasTable() && run.start <= start && start < run.end) {
                    return cursor.firstBlockOf(run, run.thin.stretchOf(start));
                }
            }
        }
        return -1;
    }
}
