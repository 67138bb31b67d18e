package halyard.engine;

import halyard.journal.ReplicaIdentity;
import halyard.journal.StoredJournal;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.agrona.ExpandableDirectByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A history's folder in which no events are stored. A read matches the journal again from the checkpoint before it. It
 * is for measuring: the old checkpoints are only held open, so nothing here outlives the process.
 */
final class RegeneratedEvents implements Disk {
    private static final String PREFIX = "events-";
    private static final int FILE_HEADER = 128;
    private static final int SPANS_KEPT = 2;

    private final Disk replica;
    private final Disk history;
    private final ReplicaIdentity identity;
    private final Map<String, Unstored> files = new ConcurrentHashMap<>();
    private final NavigableMap<Long, DiskFile> checkpoints = new ConcurrentSkipListMap<>();
    private final ArrayDeque<Span> spans = new ArrayDeque<>();

    RegeneratedEvents(Disk replica, ReplicaIdentity identity) {
        this.replica = replica;
        this.identity = identity;
        history = replica.folder("history");
    }

    void keepCheckpoint(long historyOffset) {
        checkpoints.put(historyOffset, replica.open(CheckpointFile.NAME));
    }

    @Override
    public DiskFile open(String name) {
        return name.startsWith(PREFIX) ? files.computeIfAbsent(name, Unstored::new) : history.open(name);
    }

    @Override
    public DiskFile openWriteThrough(String name) {
        return history.openWriteThrough(name);
    }

    @Override
    public List<String> list() {
        return history.list();
    }

    @Override
    public void delete(String name) {
        history.delete(name);
    }

    @Override
    public void rename(String from, String to) {
        history.rename(from, to);
    }

    @Override
    public void syncFolder() {
        history.syncFolder();
    }

    @Override
    public Disk folder(String name) {
        return history.folder(name);
    }

    @Override
    public long freeBytes() {
        return history.freeBytes();
    }

    @Override
    public ByteBuffer allocateAligned(int capacity) {
        return history.allocateAligned(capacity);
    }

    private synchronized Span spanFrom(long start) {
        Span span = spans.stream().filter(kept -> kept.start == start).findAny().orElseGet(() -> new Span(start));
        spans.remove(span);
        spans.addFirst(span);
        if (spans.size() > SPANS_KEPT) {
            spans.removeLast();
        }
        return span;
    }

    /** The events after one checkpoint, as far as anyone has asked for them. */
    private final class Span {
        private final long start;
        private final ExpandableDirectByteBuffer events = new ExpandableDirectByteBuffer();
        private final BatchMatcher matcher;
        private @Nullable MatchedState state;
        private @Nullable StoredJournal journal;

        Span(long start) {
            this.start = start;
            matcher = new BatchMatcher(
                    (block, length, offset) -> events.putBytes((int) (offset - start), block, 0, length));
        }

        synchronized void copy(long offset, ByteBuffer into, int length) {
            if (state == null) {
                DiskFile checkpoint = checkpoints.get(start);
                state = checkpoint == null ? MatchedState.empty(start) : CheckpointFile.read(checkpoint, start);
            }
            while (state.historyOffset < offset + length) {
                if (journal != null && journal.next()) {
                    matcher.match(state, journal.buffer(), journal.batch());
                } else {
                    // The batch may be in a newer file, or final before this disk has it.
                    LockSupport.parkNanos(journal == null ? 0 : 1_000_000);
                    journal = new StoredJournal(replica.folder("journal"), replica, identity);
                    journal.seek(state.anchor());
                }
            }
            events.getBytes((int) (offset - start), into, length);
        }
    }

    private final class Unstored implements DiskFile {
        private final long start;
        private volatile long size;

        Unstored(String name) {
            start = HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()));
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public int read(long position, ByteBuffer into) {
            long offset = start + position - FILE_HEADER;
            Long before = checkpoints.floorKey(offset);
            Long after = checkpoints.higherKey(offset);
            long toSpanEnd = after == null ? Long.MAX_VALUE : after - offset;
            int length = (int) Math.min(into.remaining(), Math.min(size - position, toSpanEnd));
            if (length <= 0) {
                return 0;
            }
            spanFrom(before == null ? 0 : before).copy(offset, into, length);
            return length;
        }

        @Override
        public void write(long position, ByteBuffer from) {
            size = Math.max(size, position + from.remaining());
            from.position(from.limit());
        }

        @Override
        public void truncate(long newSize) {
            size = newSize;
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
