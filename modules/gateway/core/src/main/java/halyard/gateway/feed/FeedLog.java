package halyard.gateway.feed;

import halyard.gateway.queries.Sequences;
import halyard.gateway.reports.FeedUpdate;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * One shard's latest public feed. One thread appends, and never waits for a reader: a reader is only a place in it, and
 * finds out for itself if that has been dropped.
 */
public final class FeedLog {
    /** Live readers are within a few of the newest. */
    private static final int CHUNKS_WITH_ENCODINGS = 16;

    final int era;
    final Queue<ShardImage.Request> snapshotRequests = new ConcurrentLinkedQueue<>();

    private final FeedSettings settings;
    private final int shardCount;
    private final ArrayDeque<LogChunk> withEncodings = new ArrayDeque<>();
    private LogChunk newest;
    private long lastPosition;
    /** Of all chunks but the newest, which still grows. */
    private long closedBytes;

    private volatile LogChunk oldest;
    private volatile LogHead head;
    private volatile boolean isClosed;

    FeedLog(FeedSettings settings, int shardCount, int era, long position, int definitions) {
        this.settings = settings;
        this.shardCount = shardCount;
        this.era = era;
        lastPosition = position;
        newest = newChunk(0);
        oldest = newest;
        head = new LogHead(newest, 0, position, definitions);
    }

    /** Whether it has all that comes after a position, or will have. */
    public boolean reaches(long position) {
        return position >= oldest.startPosition;
    }

    public long position() {
        return head.position();
    }

    LogHead head() {
        return head;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** The last chunk from which a reader at the position misses nothing, or null if that has been dropped. */
    @Nullable
    LogChunk chunkAfter(long position) {
        LogChunk last = head.chunk();
        if (position >= last.startPosition) {
            return last;
        }
        LogChunk found = null;
        for (LogChunk chunk = oldest; chunk != null && chunk.startPosition <= position; chunk = chunk.next) {
            found = chunk;
        }
        return found;
    }

    void append(FeedUpdate update) {
        withRoomFor(update.wordCount()).add(update);
        lastPosition = update.position();
    }

    void append(int instrument, long position, Object news) {
        withRoomFor(1).add(instrument, position, news);
        lastPosition = position;
    }

    /** They are true between the latest position and the next. */
    void appendIdle(Sequences idle) {
        withRoomFor(1).add(LogChunk.FOR_ALL, Math.max(lastPosition, head.position()) + 1, idle);
    }

    /** Returns whether there is anything new. */
    boolean publish(long position, int definitions) {
        LogHead before = head;
        if (before.position() >= position
                && before.count() == newest.count
                && before.chunk().equals(newest)) {
            return false;
        }
        head = new LogHead(newest, newest.count, Math.max(position, before.position()), definitions);
        while (closedBytes + newest.bytes() > settings.logBytes() && !oldest.equals(newest)) {
            LogChunk dropped = oldest;
            oldest = Objects.requireNonNull(dropped.next);
            dropped.next = null;
            withEncodings.remove(dropped);
            closedBytes -= dropped.bytes();
        }
        return true;
    }

    /** Whether all that was appended is of whole, published positions. */
    boolean isBetweenGroups() {
        return lastPosition <= head.position();
    }

    void close() {
        isClosed = true;
    }

    private LogChunk withRoomFor(int wordCount) {
        if (!newest.hasRoomFor(wordCount)) {
            LogChunk next = newChunk(wordCount);
            closedBytes += newest.bytes();
            newest.next = next;
            newest = next;
        }
        return newest;
    }

    private LogChunk newChunk(int leastWords) {
        var chunk = new LogChunk(lastPosition, settings.chunkEntries(), leastWords, shardCount);
        withEncodings.add(chunk);
        if (withEncodings.size() > CHUNKS_WITH_ENCODINGS) {
            withEncodings.remove().dropEncodings();
        }
        return chunk;
    }
}
