package halyard.book.memory;

import org.agrona.UnsafeApi;

/**
 * Unchecked access to the words of a record. Give it only places from {@link Slab#at} and words within the record, and
 * keep the slab reachable meanwhile.
 */
public final class Memory {
    private Memory() {}

    public static long get(long at, int word) {
        return UnsafeApi.getLong(at + (long) word * Long.BYTES);
    }

    public static void set(long at, int word, long value) {
        UnsafeApi.putLong(at + (long) word * Long.BYTES, value);
    }

    /** Halves {@code 2 * w} and {@code 2 * w + 1} share word {@code w}. */
    public static int getHalf(long at, int half) {
        return UnsafeApi.getInt(at + (long) half * Integer.BYTES);
    }

    public static void setHalf(long at, int half, int value) {
        UnsafeApi.putInt(at + (long) half * Integer.BYTES, value);
    }
}
