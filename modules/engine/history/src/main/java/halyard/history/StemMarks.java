package halyard.history;

import halyard.orders.ClientId;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The highest number that has followed each stem, on any account. The few that are in use stay in the cache, so a counter
 * for a session or a whole firm is known to be new without a miss.
 *
 * <p>A slot has marks for the first two stems that come to it and a third for all others, so crowding only makes marks
 * higher. One thread raises them while others read; an old value is still a bound for the runs that those know.
 */
final class StemMarks {
    // A slot is two four-byte names and three eight-byte marks.
    private static final int SLOT_BYTES = 32;
    private static final int NAMES = 2;
    private static final int MARKS_OFFSET = 8;

    final UnsafeBuffer slots;
    private final long seed;

    StemMarks(UnsafeBuffer slots, long seed) {
        this.slots = slots;
        this.seed = seed;
    }

    boolean isBelow(ClientId id) {
        if (!id.isCounter()) {
            return false;
        }
        long stem = id.stemHash(seed);
        return id.counter() > slots.getLong(slot(stem) + MARKS_OFFSET + way(stem) * Long.BYTES);
    }

    void raise(ClientId id) {
        if (!id.isCounter()) {
            return;
        }
        long stem = id.stemHash(seed);
        int way = way(stem);
        int at = slot(stem) + MARKS_OFFSET + way * Long.BYTES;
        long counter = id.counter();
        if (counter > slots.getLong(at)) {
            slots.putLong(at, counter);
            if (way < NAMES) {
                slots.putInt(slot(stem) + way * Integer.BYTES, name(stem));
            }
        }
    }

    StemMarks copy() {
        var copy = new StemMarks(new UnsafeBuffer(new byte[slots.capacity()]), seed);
        copy.restore(slots, 0);
        return copy;
    }

    /** Whole words at a time, since others may be reading. Later marks of the same log are only higher. */
    void restore(DirectBuffer saved, int from) {
        for (int at = 0; at < slots.capacity(); at += Long.BYTES) {
            slots.putLong(at, saved.getLong(from + at));
        }
    }

    private int slot(long stem) {
        return ((int) stem * SLOT_BYTES) & (slots.capacity() - 1);
    }

    private static int name(long stem) {
        return (int) (stem >>> 32) << 1 | 1;
    }

    /** The way with this stem's name, or the first free one, or the one for all others. */
    private int way(long stem) {
        for (int way = 0; way < NAMES; way++) {
            int found = slots.getInt(slot(stem) + way * Integer.BYTES);
            if (found == name(stem) || found == 0) {
                return way;
            }
        }
        return NAMES;
    }
}
