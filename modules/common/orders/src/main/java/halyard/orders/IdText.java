package halyard.orders;

import static halyard.orders.ClientId.MAX_TEXT_LENGTH;

import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Packs a {@link ClientId}'s text and unpacks it again. The first byte gives the packed length and the form. Text is
 * kept as it is, a UUID takes 16 bytes, and digits at the end become a number behind the stem.
 */
final class IdText {
    private static final int FORM_MASK = 0xC0;
    private static final int TEXT = 0x00;
    private static final int COUNTER = 0x40;
    private static final int LOWER_UUID = 0x80;
    private static final int UPPER_UUID = 0xC0;
    private static final int UUID_BYTES = 16;
    private static final int MAX_COUNTER_DIGITS = 18;
    private static final int LONGEST_NUMBER = 19;

    private IdText() {}

    /** Fills an empty ID. Returns false if the text is no ID. */
    static boolean pack(DirectBuffer text, int offset, int length, ClientId id) {
        if (length < 1 || length > MAX_TEXT_LENGTH) {
            return false;
        }
        if (length == MAX_TEXT_LENGTH && packUuid(text, offset, id)) {
            return true;
        }
        int stem = length;
        long counter = 0;
        long scale = 1;
        for (int i = length - 1; i >= Math.max(0, length - MAX_COUNTER_DIGITS); i--, scale *= 10) {
            int digit = text.getByte(offset + i) - '0';
            if (digit < 0 || digit > 9) {
                break;
            }
            counter += digit * scale;
            stem = digit == 0 ? stem : i; // Leading zeros stay in the stem.
        }
        for (int i = 0; i < stem; i += Long.BYTES) {
            int count = Math.min(Long.BYTES, stem - i);
            long characters = Ascii.get(text, offset + i, count);
            if (!Ascii.isPrintable(characters, count)) {
                return false;
            }
            id.addBytes(1 + i, characters);
        }
        int packed = stem;
        for (long rest = counter; rest != 0; rest >>>= SevenBits.IN_A_WORD) {
            long groups = SevenBits.spread(rest);
            int count = rest >>> SevenBits.IN_A_WORD == 0 ? SevenBits.usedBytes(groups) : Long.BYTES;
            // The top bit tells a counter's bytes from the stem's.
            id.addBytes(1 + packed, groups | (Ascii.TOP_BITS & Ascii.lowBytes(count)));
            packed += count;
        }
        id.addBytes(0, (counter == 0 ? TEXT : COUNTER) | packed);
        return true;
    }

    static int unpack(ClientId id, MutableDirectBuffer text, int offset) {
        if (isUuid(id)) {
            return unpackUuid(id, text, offset);
        }
        int stem = stemLength(id);
        for (int i = 0; i < stem; i += Long.BYTES) {
            Ascii.put(text, offset + i, id.bytesAt(1 + i), Math.min(Long.BYTES, stem - i));
        }
        return isCounter(id) ? stem + text.putNaturalLongAscii(offset + stem, counter(id, stem)) : stem;
    }

    static boolean unpacksToValidText(ClientId id) {
        int length = id.packedLength() - 1;
        if (isUuid(id)) {
            return length == UUID_BYTES;
        }
        int stem = stemLength(id);
        for (int i = 0; i < stem; i += Long.BYTES) {
            if (!Ascii.isPrintable(id.bytesAt(1 + i), Math.min(Long.BYTES, stem - i))) {
                return false;
            }
        }
        if (!isCounter(id)) {
            return stem == length && length > 0;
        }
        return stem <= MAX_TEXT_LENGTH - LONGEST_NUMBER
                || stem + AsciiEncoding.digitCount(counter(id, stem)) <= MAX_TEXT_LENGTH;
    }

    static boolean isCounter(ClientId id) {
        return (id.word(0) & FORM_MASK) == COUNTER;
    }

    static long counter(ClientId id, int stemLength) {
        return SevenBits.gather(id.bytesAt(1 + stemLength))
                | (id.bytesAt(1 + stemLength + Long.BYTES) & 0x7F) << SevenBits.IN_A_WORD;
    }

    /** Only a counter's bytes have their top bit set. */
    static int stemLength(ClientId id) {
        long counterBytes = (id.word(0) & Ascii.TOP_BITS & ~0xFF)
                | (id.word(1) & Ascii.TOP_BITS) >>> 1
                | (id.word(2) & Ascii.TOP_BITS) >>> 2
                | (id.word(3) & Ascii.TOP_BITS) >>> 3
                | (id.word(4) & Ascii.TOP_BITS) >>> 4;
        return id.packedLength() - 1 - Long.bitCount(counterBytes);
    }

    static boolean isUuid(ClientId id) {
        return (id.word(0) & LOWER_UUID) != 0;
    }

    private static boolean packUuid(DirectBuffer text, int offset, ClientId id) {
        if (text.getByte(offset + 8) != '-'
                || text.getByte(offset + 13) != '-'
                || text.getByte(offset + 18) != '-'
                || text.getByte(offset + 23) != '-') {
            return false;
        }
        long first = text.getLong(offset);
        long second = twoQuads(text, offset + 9);
        long third = twoQuads(text, offset + 19);
        long fourth = text.getLong(offset + 28);
        long front = Ascii.fromHex(first) | Ascii.fromHex(second) << Integer.SIZE;
        long back = Ascii.fromHex(third) | Ascii.fromHex(fourth) << Integer.SIZE;
        boolean lower = spells(front, first, second, false) && spells(back, third, fourth, false);
        if (!lower && !(spells(front, first, second, true) && spells(back, third, fourth, true))) {
            return false;
        }
        id.addBytes(0, (lower ? LOWER_UUID : UPPER_UUID) | UUID_BYTES);
        id.addBytes(1, front);
        id.addBytes(1 + Long.BYTES, back);
        return true;
    }

    /** Two groups of four characters, without the hyphen between them. */
    private static long twoQuads(DirectBuffer text, int offset) {
        return Integer.toUnsignedLong(text.getInt(offset)) | (long) text.getInt(offset + 5) << Integer.SIZE;
    }

    private static boolean spells(long bytes, long firstDigits, long lastDigits, boolean upperCase) {
        return Ascii.toHex(bytes, upperCase) == firstDigits
                && Ascii.toHex(bytes >>> Integer.SIZE, upperCase) == lastDigits;
    }

    private static int unpackUuid(ClientId id, MutableDirectBuffer text, int offset) {
        boolean upperCase = (id.word(0) & FORM_MASK) == UPPER_UUID;
        long front = id.bytesAt(1);
        long back = id.bytesAt(1 + Long.BYTES);
        text.putLong(offset, Ascii.toHex(front, upperCase));
        putTwoQuads(text, offset + 8, Ascii.toHex(front >>> Integer.SIZE, upperCase));
        putTwoQuads(text, offset + 18, Ascii.toHex(back, upperCase));
        text.putLong(offset + 28, Ascii.toHex(back >>> Integer.SIZE, upperCase));
        return MAX_TEXT_LENGTH;
    }

    /** Each behind a hyphen. */
    private static void putTwoQuads(MutableDirectBuffer text, int offset, long digits) {
        text.putByte(offset, (byte) '-');
        text.putInt(offset + 1, (int) digits);
        text.putByte(offset + 5, (byte) '-');
        text.putInt(offset + 6, (int) (digits >>> Integer.SIZE));
    }
}
