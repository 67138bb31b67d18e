package halyard.gateway.feed;

import halyard.gateway.queries.Sequences;
import halyard.gateway.reports.Encodings;
import halyard.gateway.reports.FeedUpdate;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** A stretch of a {@link FeedLog}. Entries never change, and other threads may read those that have been published. */
final class LogChunk {
    /** In place of an instrument, for an entry that every reader looks at. */
    static final int FOR_ALL = 0;

    private static final int WORDS_AN_ENTRY = 8;
    private static final int INDEX_BYTES_AN_ENTRY = 24;
    /** A status or a notice, or what is around a list. */
    private static final int BYTES_OF_NEWS = 256;

    private static final int BYTES_A_SEQUENCE = Integer.BYTES + Long.BYTES;

    /** All that comes after this position is in this chunk or a later one. */
    final long startPosition;

    /** Null in the newest chunk, and again in one that the log has dropped. */
    volatile @Nullable LogChunk next;

    /** Other threads may read it once there is a next. */
    int count;

    private final int shardCount;
    /** Each entry's begin with its position. */
    private final long[] words;

    private final int[] starts;
    private final int[] instruments;
    /** Of entries that are not updates. */
    private final @Nullable Object[] news;

    // Instruments are hashed to chains of entries, newest first. A link is an entry's index plus one.
    private final AtomicIntegerArray newestInChain;
    private final int[] olderInChain;

    private volatile @Nullable Encodings encodings;
    private long newsBytes;

    LogChunk(long startPosition, int entries, int leastWords, int shardCount) {
        this.startPosition = startPosition;
        this.shardCount = shardCount;
        words = new long[Math.max(entries * WORDS_AN_ENTRY, leastWords)];
        starts = new int[entries + 1];
        instruments = new int[entries];
        news = new Object[entries];
        newestInChain = new AtomicIntegerArray(entries);
        olderInChain = new int[entries];
        encodings = new Encodings(entries);
    }

    long bytes() {
        return arrayBytes() + newsBytes;
    }

    private long arrayBytes() {
        return (long) Long.BYTES * words.length + (long) INDEX_BYTES_AN_ENTRY * instruments.length;
    }

    boolean hasRoomFor(int wordCount) {
        return count < instruments.length && starts[count] + wordCount <= words.length && newsBytes < arrayBytes();
    }

    void add(FeedUpdate update) {
        update.copyTo(words, starts[count]);
        index(update.instrument(), update.wordCount());
    }

    void add(int instrument, long position, Object item) {
        words[starts[count]] = position;
        news[count] = item;
        newsBytes += BYTES_OF_NEWS + (item instanceof Sequences idle ? (long) BYTES_A_SEQUENCE * idle.size() : 0);
        index(instrument, 1);
    }

    /** Few read an old chunk, so each may as well encode for itself. */
    void dropEncodings() {
        encodings = null;
    }

    long position(int entry) {
        return words[starts[entry]];
    }

    /** Null for an update. */
    @Nullable
    Object news(int entry) {
        return news[entry];
    }

    FeedUpdate update(int entry, FeedUpdate view) {
        return view.wrap(words, starts[entry], starts[entry + 1], encodings, entry);
    }

    /** Marks the entries in a range that a reader wants. For a few instruments, that costs nothing for the other entries. */
    void select(Selection wanted, int from, int to, BitSet marks) {
        int[] named = wanted.instruments();
        if (named == null) {
            marks.set(from, to);
        } else if (to - from < 8 * named.length) {
            for (int entry = from; entry < to; entry++) {
                marks.set(entry, instruments[entry] == FOR_ALL || wanted.has(instruments[entry]));
            }
        } else {
            selectChain(FOR_ALL, from, to, marks);
            for (int instrument : named) {
                selectChain(instrument, from, to, marks);
            }
        }
    }

    private void selectChain(int instrument, int from, int to, BitSet marks) {
        for (int entry = newestInChain.getAcquire(chainOf(instrument)) - 1;
                entry >= from;
                entry = olderInChain[entry] - 1) {
            if (entry < to && instruments[entry] == instrument) {
                marks.set(entry);
            }
        }
    }

    private void index(int instrument, int wordCount) {
        int chain = chainOf(instrument);
        instruments[count] = instrument;
        starts[count + 1] = starts[count] + wordCount;
        olderInChain[count] = newestInChain.getPlain(chain);
        newestInChain.setRelease(chain, ++count);
    }

    private int chainOf(int instrument) {
        return ((instrument + shardCount - 1) / shardCount) & (instruments.length - 1);
    }
}
