package halyard.book.memory;

import static halyard.book.memory.Slab.NONE;

import halyard.orders.CacheLines;

/**
 * Finds a slab's rows by their key. A bucket is one cache line, which has the hashes of its rows, so neither a search for a new key nor a
 * split loads any row. It splits one bucket for every few rows that it gains, so it grows without a pause, and off the heap.
 */
public final class RowIndex {
    /** The word of a row that has its key. */
    public static final int KEY = 1;

    /** The most keys that {@link #warm} takes. */
    public static final int MAX_WARMED = 128;

    // A bucket has entries up to the first that is 0. Each is a hash above a row. A full one may go on in a further
    // line.
    private static final int ENTRIES = 7;
    private static final int FURTHER = ENTRIES;
    private static final int WORDS = 8;

    /** On average. One that has yet to be split has up to twice as many. */
    private static final int ROWS_A_BUCKET = 3;

    private final Slab rows;
    private final long seed;
    /** Its records have consecutive numbers. */
    private final Slab buckets;

    private final Slab furtherLines;
    private final int firstBucket;
    private final CacheLines lines = new CacheLines(MAX_WARMED);
    private final int[] warmedHashes = new int[MAX_WARMED];
    private int bucketCount = 1;
    private int rowCount;

    // The entry that a search has come to.
    private long line;
    private int entry;

    public RowIndex(Slab rows, long seed, Pages pages) {
        this.rows = rows;
        this.seed = seed;
        buckets = new Slab(pages);
        furtherLines = new Slab(pages);
        firstBucket = buckets.allocate(WORDS);
    }

    /** A row with this key, if any. */
    public int first(long key) {
        int hash = hashOf(key);
        line = bucketOf(hash);
        entry = -1;
        return next(key, hash);
    }

    /** Another, if nothing has changed since the last was found. */
    public int next(long key) {
        return next(key, hashOf(key));
    }

    /** Loads the buckets and rows of some keys, so that their cache misses overlap. */
    public void warm(long[] keys, int count) {
        for (int i = 0; i < count; i++) {
            warmedHashes[i] = hashOf(keys[i]);
            lines.add(bucketOf(warmedHashes[i]));
        }
        lines.load();
        for (int i = 0; i < count; i++) {
            lines.add(rows.at(likelyRow(warmedHashes[i])));
        }
        lines.load();
    }

    public void add(int row) {
        append((long) hashOf(rows.get(row, KEY)) << Integer.SIZE | row);
        if (++rowCount > ROWS_A_BUCKET * bucketCount) {
            split();
        }
    }

    /** The bucket's last entry takes its place. */
    public void remove(int row) {
        long key = rows.get(row, KEY);
        int found = first(key);
        while (found != row) {
            found = next(key);
        }
        long before = 0;
        long last = bucketOf(hashOf(key));
        while (Memory.get(last, FURTHER) != NONE) {
            before = last;
            last = further(last);
        }
        int lastEntry = countIn(last) - 1;
        Memory.set(line, entry, Memory.get(last, lastEntry));
        Memory.set(last, lastEntry, 0);
        if (lastEntry == 0 && before != 0) {
            furtherLines.free((int) Memory.get(before, FURTHER), WORDS);
            Memory.set(before, FURTHER, NONE);
        }
        rowCount--;
    }

    private int next(long key, int hash) {
        while (true) {
            int later = matchesIn(line, hash) >>> (entry + 1);
            if (later != 0) {
                entry += 1 + Integer.numberOfTrailingZeros(later);
                int row = (int) Memory.get(line, entry);
                if (rows.get(row, KEY) == key) {
                    return row;
                }
            } else if (Memory.get(line, FURTHER) == NONE) {
                return NONE;
            } else {
                line = further(line);
                entry = -1;
            }
        }
    }

    /** The first with this hash in its bucket's own line, if any. */
    private int likelyRow(int hash) {
        long bucket = bucketOf(hash);
        int matches = matchesIn(bucket, hash);
        int found = Integer.numberOfTrailingZeros(matches) % Integer.SIZE;
        return (int) Memory.get(bucket, found) & (-matches >> (Integer.SIZE - 1));
    }

    private void append(long added) {
        long last = lastLineOf(hashIn(added));
        int count = countIn(last);
        if (count < ENTRIES) {
            Memory.set(last, count, added);
            return;
        }
        int further = furtherLines.allocate(WORDS);
        furtherLines.set(further, 0, added);
        Memory.set(lastLineOf(hashIn(added)), FURTHER, further); // The allocation may have moved that line.
    }

    private long lastLineOf(int hash) {
        long last = bucketOf(hash);
        while (Memory.get(last, FURTHER) != NONE) {
            last = further(last);
        }
        return last;
    }

    private void split() {
        int half = Integer.highestOneBit(bucketCount);
        long other = buckets.at(buckets.allocate(WORDS));
        long bucket = placeOf(bucketCount++ - half);
        int bit = Integer.numberOfTrailingZeros(half);
        int kept = 0;
        int moved = 0;
        for (int i = 0; i < ENTRIES; i++) {
            long each = Memory.get(bucket, i);
            int moves = hashIn(each) >>> bit & 1;
            Memory.set(bucket, i, 0);
            Memory.set(bucket, kept, each & (moves - 1L));
            Memory.set(other, moved, each & -(long) moves);
            kept += 1 - moves;
            moved += moves;
        }
        int further = (int) Memory.get(bucket, FURTHER);
        Memory.set(bucket, FURTHER, NONE);
        appendAllFrom(further);
    }

    /** Empties and frees a chain of further lines. */
    private void appendAllFrom(int first) {
        for (int further = first; further != NONE; ) {
            for (int i = 0; i < ENTRIES && furtherLines.get(further, i) != 0; i++) {
                append(furtherLines.get(further, i));
                furtherLines.set(further, i, 0);
            }
            int next = (int) furtherLines.get(further, FURTHER);
            furtherLines.set(further, FURTHER, NONE);
            furtherLines.free(further, WORDS);
            further = next;
        }
    }

    /** A bit for each entry with this hash. It takes no branch, since each would be a coin toss. */
    private static int matchesIn(long line, int hash) {
        int matches = 0;
        for (int i = 0; i < ENTRIES; i++) {
            matches |= ((Memory.getHalf(line, 2 * i + 1) ^ hash) - 1) >>> (Integer.SIZE - 1) << i;
        }
        return matches;
    }

    private static int countIn(long line) {
        int count = 0;
        for (int i = 0; i < ENTRIES; i++) {
            count += -Memory.getHalf(line, 2 * i) >>> (Integer.SIZE - 1);
        }
        return count;
    }

    private long further(long full) {
        return furtherLines.at((int) Memory.get(full, FURTHER));
    }

    /** It is above 0. */
    private int hashOf(long key) {
        return (int) Hashing.hash(Hashing.hash(key ^ seed)) >>> 2 | 1 << (Integer.SIZE - 2);
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private long bucketOf(int hash) {
        int half = Integer.highestOneBit(bucketCount);
        int index = hash & (2 * half - 1);
        return placeOf(index - (half & ((bucketCount - 1 - index) >> (Integer.SIZE - 1))));
    }

    private long placeOf(int index) {
        return buckets.at(firstBucket + index * WORDS);
    }
}
