package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * The stretch of the log that a {@link Backfill} has yet to fetch.
 *
 * @param startDigest the {@link EventDigest} of all before the stretch
 * @param endDigest that of all through its end, from the checkpoint
 */
record Missing(long start, long startDigest, long end, long endDigest) {
    static final Missing NOTHING = new Missing(0, 0, 0, 0);
    static final String NAME = "missing";

    /**
     * At start-up. Without the checkpoint that it was made for, or with a damaged file, it is dropped. The stretch is then
     * fetched like any other damage.
     */
    static Missing load(Folder folder, long syncedOffset) {
        Missing stored = read(folder.disk);
        if (stored != null && stored.end <= syncedOffset) {
            return stored;
        }
        NOTHING.save(folder);
        return NOTHING;
    }

    /** Null if the file is damaged. */
    static @Nullable Missing read(Disk disk) {
        if (!disk.list().contains(NAME)) {
            return NOTHING;
        }
        try (DiskFile file = disk.open(NAME)) {
            long @Nullable [] fields = FileHeader.read(file, NAME);
            return fields == null ? null : new Missing(fields[0], fields[1], fields[2], fields[3]);
        }
    }

    long length() {
        return end - start;
    }

    boolean includes(long offset) {
        return offset >= start && offset < end;
    }

    /** Blocks until it is durable. */
    void save(Folder folder) {
        Disk disk = folder.disk;
        if (length() == 0) {
            disk.delete(NAME);
        } else {
            folder.replaceWithHeader(NAME, start, startDigest, end, endDigest);
        }
        disk.syncFolder();
    }
}
