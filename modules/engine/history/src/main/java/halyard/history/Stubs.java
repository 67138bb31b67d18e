package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The log's files that have been archived. Each is left as a header, so a start needs nothing from the archive. Blocks
 * that come from a peer are put back at their old places for a while, as patches. Safe for any thread.
 */
final class Stubs {
    /** The state in a log file's header. */
    static final long ARCHIVED = 2;

    static final String UNFINISHED = "stub.part";

    private final Folder folder;
    private final ConcurrentSkipListMap<Long, Stub> byStart = new ConcurrentSkipListMap<>();
    /** By a file's start, with the last to be patched at the end. */
    private final Map<Long, Long> patchedBytes = new LinkedHashMap<>(16, 0.75f, true);

    private long allPatchedBytes;
    private volatile long archivedBytes;

    Stubs(Folder folder) {
        this.folder = folder;
    }

    /** The stub that a log file's header describes, if any. */
    static @Nullable Stub describedBy(long @Nullable [] header, long start) {
        return header != null && header[0] == start && header[1] == ARCHIVED
                ? new Stub(start, header[2], (int) header[3])
                : null;
    }

    /** The stub whose blocks include an offset. */
    @Nullable
    Stub at(long offset) {
        Map.Entry<Long, Stub> entry = byStart.floorEntry(offset);
        return entry != null && offset < entry.getValue().end() ? entry.getValue() : null;
    }

    /** The first that starts at or after an offset. */
    @Nullable
    Stub from(long offset) {
        Map.Entry<Long, Stub> entry = byStart.ceilingEntry(offset);
        return entry == null ? null : entry.getValue();
    }

    /** Nothing from here on is archived. */
    long end() {
        Map.Entry<Long, Stub> last = byStart.lastEntry();
        return last == null ? 0 : last.getValue().end();
    }

    long archivedBytes() {
        return archivedBytes;
    }

    synchronized void add(Stub stub) {
        if (byStart.put(stub.start(), stub) == null) {
            archivedBytes += stub.end() - stub.start();
        }
    }

    /** Forgets those that a start has cut off. */
    synchronized void dropFrom(long offset) {
        for (Stub stub = from(offset); stub != null; stub = from(offset)) {
            byStart.remove(stub.start());
            archivedBytes -= stub.end() - stub.start();
        }
    }

    /** Swaps a file for its stub in one step. Its copy must be durable and verified. */
    synchronized void replaceFile(Stub stub) {
        try (DiskFile file = folder.disk.open(UNFINISHED)) {
            folder.writeHeader(file, stub.start(), ARCHIVED, stub.end(), stub.checksum());
            file.sync();
        }
        add(stub);
        folder.disk.rename(UNFINISHED, Segments.name(stub.start()));
        folder.disk.syncFolder();
    }

    /** Patches need no sync, since a start drops them. Past their limit, the files patched longest ago lose theirs. */
    synchronized void patch(Stub stub, long offset, ByteBuffer blocks) {
        long bytes = BitUtil.align(blocks.remaining(), Disk.BLOCK_SIZE);
        try (DiskFile file = folder.disk.open(Segments.name(stub.start()))) {
            file.write(FileHeader.LENGTH + offset - stub.start(), blocks);
        }
        long before = patchedBytes.getOrDefault(stub.start(), 0L);
        long after = Math.min(before + bytes, stub.end() - stub.start());
        patchedBytes.put(stub.start(), after);
        allPatchedBytes += after - before;
        // A group may span two files.
        while (allPatchedBytes > folder.settings.maxPatchedBytes() && patchedBytes.size() > 2) {
            long oldest = patchedBytes.keySet().iterator().next();
            allPatchedBytes -= Objects.requireNonNull(patchedBytes.remove(oldest));
            try (DiskFile file = folder.disk.open(Segments.name(oldest))) {
                file.truncate(FileHeader.LENGTH);
            }
        }
    }
}
