package halyard.orders;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A client order ID of 1 to 36 printable ASCII characters, held in a packed form that is the same in memory, in the
 * journal and in events. Mutable, so that the order path makes no garbage.
 *
 * <p>The first byte gives the packed length and the form. Text is kept as it is, a UUID takes 16 bytes, and digits at
 * the end become a number behind the stem.
 */
public final class ClientId {
    public static final int MAX_TEXT_LENGTH = 36;
    public static final int WORDS = 5;
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH = WORDS * Long.BYTES;

    // The low six bits of the first byte count the bytes that follow it.
    private static final int LENGTH_MASK = 0x3F;
    private static final int FORM_MASK = 0xC0;
    private static final int TEXT = 0x00;
    private static final int COUNTER = 0x40;
    private static final int LOWER_UUID = 0x80;
    private static final int UPPER_UUID = 0xC0;
    private static final int UUID_BYTES = 16;
    private static final int MAX_COUNTER_DIGITS = 18;
    private static final int LONGEST_NUMBER = 19;
    private static final long HYPHEN_PLACES = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;

    private final long[] words = new long[WORDS];

    /** An empty ID. */
    public ClientId() {}

    /** Packs a text, or throws {@link IllegalArgumentException} if it is no ID. */
    public static ClientId of(String text) {
        var id = new ClientId();
        if (!id.setText(text)) {
            throw new IllegalArgumentException("a client ID is 1 to 36 printable ASCII characters");
        }
        return id;
    }

    /** Returns false, leaving the ID empty, if the text is no ID. */
    public boolean setText(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return setText(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    /** Returns false, leaving the ID empty, if the text is no ID. */
    public boolean setText(DirectBuffer text, int offset, int length) {
        clear();
        if (length < 1 || length > MAX_TEXT_LENGTH) {
            return false;
        }
        if (length == MAX_TEXT_LENGTH && packUuid(text, offset)) {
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
        for (int i = 0; i < stem; i++) {
            int character = text.getByte(offset + i);
            if (character < ' ' || character > '~') {
                clear();
                return false;
            }
            put(1 + i, character);
        }
        int end = 1 + stem;
        // The top bit tells a counter's bytes from the stem's.
        for (long rest = counter; rest != 0; rest >>>= 7) {
            put(end++, (int) (rest & 0x7F) | 0x80);
        }
        put(0, (counter == 0 ? TEXT : COUNTER) | (end - 1));
        return true;
    }

    /** Writes the text and returns its length. */
    public int getText(MutableDirectBuffer text, int offset) {
        if (isUuid()) {
            return unpackUuid(text, offset);
        }
        int stem = stemLength();
        for (int i = 0; i < stem; i++) {
            text.putByte(offset + i, (byte) get(1 + i));
        }
        return isCounter() ? stem + text.putNaturalLongAscii(offset + stem, counter()) : stem;
    }

    /** Whether {@link #getText} gives a valid text. That is in doubt only after {@link #read} from a stranger. */
    public boolean hasValidText() {
        int length = packedLength() - 1;
        if (isUuid()) {
            return length == UUID_BYTES;
        }
        int stem = stemLength();
        for (int i = 1; i <= stem; i++) {
            if (get(i) < ' ' || get(i) > '~') {
                return false;
            }
        }
        if (!isCounter()) {
            return stem == length && length > 0;
        }
        return stem <= MAX_TEXT_LENGTH - LONGEST_NUMBER
                || stem + AsciiEncoding.digitCount(counter()) <= MAX_TEXT_LENGTH;
    }

    public boolean isEmpty() {
        return words[0] == 0;
    }

    /** Whether the ID ends in a number above zero, and is no UUID. */
    public boolean isCounter() {
        return (words[0] & FORM_MASK) == COUNTER;
    }

    /** The number at the end of a counter. */
    public long counter() {
        long counter = 0;
        for (int i = packedLength() - 1; i > 0 && get(i) >= 0x80; i--) {
            counter = counter << 7 | (get(i) & 0x7F);
        }
        return counter & Long.MAX_VALUE;
    }

    /** A hash of the text before a counter's number. */
    public long stemHash(long seed) {
        long hash = seed;
        for (int i = stemLength(); i > 0; i--) {
            hash = (hash ^ get(i)) * 0x9E3779B97F4A7C15L;
        }
        return mix(hash);
    }

    /** A hash of the ID in its scope. Stored indexes depend on it. */
    public long hash(long seed, int account, int instrument) {
        long hash = mix(seed ^ ((long) account << 32 | instrument));
        for (int i = 0, count = wordCount(); i < count; i++) {
            hash = mix(hash ^ words[i]);
        }
        return hash;
    }

    /** How many words are in use. The rest are zero. */
    public int wordCount() {
        return (packedLength() + 7) >>> 3;
    }

    public long word(int index) {
        return words[index];
    }

    /** Restores one word that {@link #word} returned. */
    public void setWord(int index, long word) {
        words[index] = word;
    }

    public void set(ClientId other) {
        for (int i = 0; i < WORDS; i++) {
            words[i] = other.words[i];
        }
    }

    public void clear() {
        for (int i = 0; i < WORDS; i++) {
            words[i] = 0;
        }
    }

    public ClientId copy() {
        var copy = new ClientId();
        copy.set(this);
        return copy;
    }

    public void write(ByteWriter out) {
        for (int i = 0, left = packedLength(); left > 0; i++, left -= Long.BYTES) {
            out.writeWord(words[i], Math.min(left, Long.BYTES));
        }
    }

    public void read(ByteReader in) {
        int left = 1 + (in.peekByte() & LENGTH_MASK);
        if (left == 1 || left > 1 + MAX_TEXT_LENGTH) {
            throw new MalformedDataException("a client ID has an impossible length");
        }
        for (int i = 0; i < WORDS; i++, left -= Long.BYTES) {
            words[i] = left > 0 ? in.readWord(Math.min(left, Long.BYTES)) : 0;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClientId id && words[0] == id.words[0] && Arrays.equals(words, id.words);
    }

    @Override
    public int hashCode() {
        return (int) hash(0, 0, 0);
    }

    @Override
    public String toString() {
        var text = new ExpandableArrayBuffer();
        return text.getStringWithoutLengthAscii(0, getText(text, 0));
    }

    private boolean isUuid() {
        return (words[0] & LOWER_UUID) != 0;
    }

    private int packedLength() {
        return 1 + (int) (words[0] & LENGTH_MASK);
    }

    private int stemLength() {
        int length = packedLength() - 1;
        while (length > 0 && get(length) >= 0x80) {
            length--;
        }
        return length;
    }

    private boolean packUuid(DirectBuffer text, int offset) {
        int cases = 0;
        for (int i = 0, nibble = 0; i < MAX_TEXT_LENGTH; i++) {
            int character = text.getByte(offset + i);
            boolean hyphen = (HYPHEN_PLACES >>> i & 1) != 0;
            int digit = HexDigits.VALUES[character & 0xFF];
            cases |= hyphen ? 0 : digit;
            if (hyphen ? character != '-' : digit < 0 || (cases & HexDigits.BOTH) == HexDigits.BOTH) {
                clear();
                return false;
            }
            if (!hyphen) {
                put(1 + (nibble >> 1), (digit & 0xF) << ((~nibble & 1) << 2));
                nibble++;
            }
        }
        put(0, ((cases & HexDigits.UPPER) != 0 ? UPPER_UUID : LOWER_UUID) | UUID_BYTES);
        return true;
    }

    private int unpackUuid(MutableDirectBuffer text, int offset) {
        String digits = (words[0] & FORM_MASK) == UPPER_UUID ? "0123456789ABCDEF" : "0123456789abcdef";
        for (int i = 0, nibble = 0; i < MAX_TEXT_LENGTH; i++) {
            char character = '-';
            if ((HYPHEN_PLACES >>> i & 1) == 0) {
                character = digits.charAt(get(1 + (nibble >> 1)) >> ((~nibble & 1) << 2) & 0xF);
                nibble++;
            }
            text.putByte(offset + i, (byte) character);
        }
        return MAX_TEXT_LENGTH;
    }

    private int get(int index) {
        return (int) (words[index >>> 3] >>> (index << 3)) & 0xFF;
    }

    private void put(int index, int value) {
        words[index >>> 3] |= (long) value << (index << 3);
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }

    /** Each character's value as a hex digit, with a flag for its letter case, or -1. */
    private static final class HexDigits {
        static final int LOWER = 0x10;
        static final int UPPER = 0x20;
        static final int BOTH = LOWER | UPPER;
        static final byte[] VALUES = new byte[256];

        static {
            for (int c = 0; c < VALUES.length; c++) {
                VALUES[c] = (byte) (Character.digit(c, 16) | (c >= 'a' ? LOWER : c >= 'A' ? UPPER : 0));
            }
        }
    }
}
