package halyard.orders;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Text, eight characters at a time, with the first in a word's lowest byte. */
final class Ascii {
    static final long TOP_BITS = 0x8080808080808080L;

    private static final long ONES = 0x0101010101010101L;
    private static final long NIBBLES = 0x0F * ONES;

    private Ascii() {}

    /** All ones in the low {@code count} bytes, for a count of one to eight. */
    static long lowBytes(int count) {
        return -1L >>> (Long.SIZE - count * Byte.SIZE);
    }

    static long get(DirectBuffer text, int offset, int count) {
        if (offset + count >= Long.BYTES) {
            return text.getLong(offset + count - Long.BYTES) >>> (Long.SIZE - count * Byte.SIZE);
        }
        long characters = 0;
        for (int i = 0; i < count; i++) {
            characters |= (text.getByte(offset + i) & 0xFFL) << (i * Byte.SIZE);
        }
        return characters;
    }

    /** May overwrite the rest of the word too. */
    static void put(MutableDirectBuffer text, int offset, long characters, int count) {
        if (offset + Long.BYTES <= text.capacity()) {
            text.putLong(offset, characters);
            return;
        }
        for (int i = 0; i < count; i++) {
            text.putByte(offset + i, (byte) (characters >>> (i * Byte.SIZE)));
        }
    }

    static boolean isPrintable(long characters, int count) {
        long tooHigh = characters | (characters + ONES);
        long tooLow = ~(characters + (0x80 - ' ') * ONES);
        return ((tooHigh | tooLow) & TOP_BITS & lowBytes(count)) == 0;
    }

    /** The eight hex digits of a word's low four bytes. */
    static long toHex(long bytes, boolean upperCase) {
        long spread = ((bytes & 0xFFFFFFFFL) | (bytes & 0xFFFF0000L) << 16) & 0x0000FFFF0000FFFFL;
        spread = (spread | spread << 8) & 0x00FF00FF00FF00FFL;
        long nibbles = (spread >>> 4 | spread << 8) & NIBBLES;
        long letters = ((nibbles + 6 * ONES) >>> 4) & ONES;
        return nibbles + '0' * ONES + letters * ((upperCase ? 'A' : 'a') - '0' - 10);
    }

    /** Undoes {@link #toHex}. Other characters give some bytes too, so only a round trip shows that they were digits. */
    static long fromHex(long digits) {
        long nibbles = ((digits & NIBBLES) + 9 * ((digits >>> 6) & ONES)) & NIBBLES;
        long spread = (nibbles << 4 | nibbles >>> 8) & 0x00FF00FF00FF00FFL;
        spread = (spread | spread >>> 8) & 0x0000FFFF0000FFFFL;
        return (spread | spread >>> 16) & 0xFFFFFFFFL;
    }
}
