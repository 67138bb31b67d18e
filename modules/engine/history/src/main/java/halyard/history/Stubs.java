package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongPredicate;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The log's files that have been archived. Each is left as a header, so a start needs nothing from the archive, and later
 * only in a {@link StubList}. Blocks that come from a peer are put back at their old places for a while, as patches. Safe
 * for any thread.
 */
final class Stubs {
    /** The state in a log file's header. */
    static final long ARCHIVED = 2;

    static final String UNFINISHED = "stub.part";

    private final Folder folder;
    private final ConcurrentSkipListMap<Long, Stub> byStart = new ConcurrentSkipListMap<>();
    /** By a file's start, with the last to be patched at the end. */
    private final Map<Long, Long> patchedBytes = new LinkedHashMap<>(16, 0.75f, true);

    private final NavigableMap<Integer, StubList> lists = new TreeMap<>();

    // The starts of those that are in no list, and of those that are in one and have no patch.
    private final NavigableSet<Long> unlisted = new ConcurrentSkipListSet<>();
    private final Set<Long> withoutFile = ConcurrentHashMap.newKeySet();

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

    /** False if the fast disk has nothing of the log's file with this start. */
    boolean hasFile(long start) {
        return !withoutFile.contains(start);
    }

    List<Stub> all() {
        return List.copyOf(byStart.values());
    }

    synchronized void add(Stub stub) {
        if (byStart.put(stub.start(), stub) == null) {
            archivedBytes += stub.end() - stub.start();
            unlisted.add(stub.start());
        }
    }

    /** Takes up the lists that it doesn't know yet. */
    synchronized void readLists() {
        for (int number : StubList.numbersIn(folder.disk)) {
            if (!lists.containsKey(number)) {
                takeUp(StubList.read(folder.disk, number));
            }
        }
    }

    /** Durably forgets those that a start has cut off. */
    synchronized void keepOnly(LongPredicate isKeptStart) {
        for (Stub stub : all()) {
            if (!isKeptStart.test(stub.start())) {
                byStart.remove(stub.start());
                unlisted.remove(stub.start());
                withoutFile.remove(stub.start());
                archivedBytes -= stub.end() - stub.start();
            }
        }
        for (StubList list : List.copyOf(lists.values())) {
            List<Stub> kept = list.stubs().stream()
                    .filter(stub -> byStart.containsKey(stub.start()))
                    .toList();
            if (kept.size() < list.stubs().size()) {
                var shorter = new StubList(list.number(), kept);
                shorter.save(folder);
                lists.put(list.number(), shorter);
            }
        }
    }

    /** Writes damaged lists again. A stub that was lost before the start is a gap in the log, which is repaired as such. */
    synchronized void mendLists() {
        lists.values().stream()
                .filter(list -> StubList.isDamaged(folder.disk, list.number()))
                .forEach(list -> list.save(folder));
    }

    /**
     * Writes a file's header again if it is damaged, and returns whether it was. The lock keeps a file from becoming a stub meanwhile.
     * The file of a listed stub has only patches.
     */
    synchronized boolean mendHeader(long start) {
        Stub stub = byStart.get(start);
        if (stub != null && !unlisted.contains(start)) {
            return false;
        }
        try (DiskFile file = folder.disk.open(Segments.name(start))) {
            if (FileHeader.read(file, Segments.name(start)) != null) {
                return false;
            }
            if (stub == null) {
                folder.writeHeader(file, start);
            } else {
                writeHeader(file, stub);
            }
            file.sync();
            return true;
        }
    }

    boolean isListDue() {
        return unlisted.size() >= folder.settings.stubsInAList();
    }

    /** Puts a list in the place of the oldest stubs' files. */
    synchronized void makeList() {
        List<Stub> oldest = unlisted.stream()
                .limit(folder.settings.stubsInAList())
                .map(byStart::get)
                .toList();
        var list = new StubList(lists.isEmpty() ? 1 : lists.lastKey() + 1, oldest);
        list.save(folder);
        takeUp(list);
        oldest.stream()
                .filter(stub -> !hasFile(stub.start()))
                .forEach(stub -> folder.disk.delete(Segments.name(stub.start())));
    }

    /** Swaps a file for its stub in one step. Its copy must be durable and verified. */
    synchronized void replaceFile(Stub stub) {
        try (DiskFile file = folder.disk.open(UNFINISHED)) {
            writeHeader(file, stub);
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
        withoutFile.remove(stub.start());
        long before = patchedBytes.getOrDefault(stub.start(), 0L);
        long after = Math.min(before + bytes, stub.end() - stub.start());
        patchedBytes.put(stub.start(), after);
        allPatchedBytes += after - before;
        // A group may span two files.
        while (allPatchedBytes > folder.settings.maxPatchedBytes() && patchedBytes.size() > 2) {
            long oldest = patchedBytes.keySet().iterator().next();
            allPatchedBytes -= Objects.requireNonNull(patchedBytes.remove(oldest));
            dropPatches(oldest);
        }
    }

    private void writeHeader(DiskFile file, Stub stub) {
        folder.writeHeader(file, stub.start(), ARCHIVED, stub.end(), stub.checksum());
    }

    private void dropPatches(long start) {
        if (unlisted.contains(start)) {
            try (DiskFile file = folder.disk.open(Segments.name(start))) {
                file.truncate(FileHeader.LENGTH);
            }
        } else {
            withoutFile.add(start);
            folder.disk.delete(Segments.name(start));
        }
    }

    private void takeUp(StubList list) {
        lists.put(list.number(), list);
        for (Stub stub : list.stubs()) {
            add(stub);
            unlisted.remove(stub.start());
            if (!patchedBytes.containsKey(stub.start())) {
                withoutFile.add(stub.start());
            }
        }
    }
}
