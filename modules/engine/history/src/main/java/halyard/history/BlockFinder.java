package halyard.history;

import halyard.events.EventBlock;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/**
 * Finds blocks in the log's files, for one helper thread. Nothing on disk maps positions to offsets: it bisects the
 * files, walks the right one, and remembers landmarks along the way for the next search.
 */
final class BlockFinder {
    private static final int REMEMBERED_SEGMENTS = 64;

    /** Blocks that don't continue a group, about a chunk apart. */
    private static final class Landmarks {
        final LongArrayList offsets = new LongArrayList();
        final LongArrayList positions = new LongArrayList();
    }

    private final Segments segments;
    private final LogReader reader;
    private final int spacing;
    private final Map<Long, Landmarks> remembered = new LinkedHashMap<>(16, 0.75f, true);

    BlockFinder(Segments segments, LogReader reader, int spacing) {
        this.segments = segments;
        this.reader = reader;
        this.spacing = spacing;
    }

    /** The offset of the last block below {@code limit} that starts a group at or before the position. */
    long find(long position, long limit) {
        int last = bisect(limit, block -> EventBlock.position(reader.buffer(), block) <= position);
        for (int segment = last; segment >= 0; segment--) {
            long found = walk(segments.start(segment), position, limit);
            if (found >= 0) {
                return found;
            }
        }
        return 0;
    }

    /** The offset of a block below {@code limit} that is stamped before the time, while the next is not. Else it is 0. */
    long findBefore(long timeMicros, long limit) {
        IntPredicate isEarlier = block -> EventBlock.timeMicros(reader.buffer(), block) < timeMicros;
        long found = segments.start(bisect(limit, isEarlier));
        long end = Math.min(limit, segments.endOfFileWith(found));
        for (long offset = found; offset < end; ) {
            int block = reader.load(offset);
            if (!isEarlier.test(block)) {
                break;
            }
            found = offset;
            offset += EventBlock.length(reader.buffer(), block);
        }
        return found;
    }

    /** Whether an intact block lies across this offset. Throws for the first damaged block on the way to it. */
    boolean isInsideBlock(long offset) {
        long fileStart = segments.startOfFileWith(offset);
        long reached = Math.max(fileStart, walk(fileStart, Long.MAX_VALUE, offset + 1));
        while (reached < offset) {
            reached += EventBlock.length(reader.buffer(), reader.load(reached));
        }
        return reached > offset;
    }

    /** The index of a file whose first block passes the test, while the next file's doesn't. Else it is 0. */
    private int bisect(long limit, IntPredicate test) {
        int low = 0;
        int high = segments.indexOf(limit - 1);
        // A recent block must be found without the archive.
        int firstRecent = segments.indexOf(segments.stubs.end());
        while (low < high) {
            int middle = low < firstRecent && firstRecent <= high ? firstRecent : (low + high + 1) >>> 1;
            if (test.test(reader.load(segments.start(middle)))) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long walk(long fileStart, long position, long limit) {
        long end = Math.min(limit, segments.endOfFileWith(fileStart));
        Landmarks marks = landmarks(fileStart);
        long offset = fileStart;
        long nextMark = offset;
        for (int i = 0; i < marks.offsets.size(); i++) {
            if (marks.positions.getLong(i) <= position && marks.offsets.getLong(i) < end) {
                offset = marks.offsets.getLong(i);
            }
            nextMark = marks.offsets.getLong(i) + spacing;
        }
        long found = -1;
        DirectBuffer blocks = reader.buffer();
        while (offset < end) {
            int block = reader.load(offset);
            if (!EventBlock.continuesGroup(blocks, block) && EventBlock.position(blocks, block) <= position) {
                found = offset;
                if (offset >= nextMark) {
                    marks.offsets.addLong(offset);
                    marks.positions.addLong(EventBlock.position(blocks, block));
                    nextMark = offset + spacing;
                }
            }
            if (EventBlock.lastCompletePosition(blocks, block) >= position) {
                break;
            }
            offset += EventBlock.length(blocks, block);
        }
        return found;
    }

    private Landmarks landmarks(long fileStart) {
        if (remembered.size() > REMEMBERED_SEGMENTS) {
            remembered.remove(remembered.keySet().iterator().next());
        }
        return remembered.computeIfAbsent(fileStart, unused -> new Landmarks());
    }
}
