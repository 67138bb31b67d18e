package halyard.orders;

import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A client order ID of 1 to 36 printable ASCII characters, held in the packed form of {@link IdText}, which is the same
 * in memory, in the journal and in events. Mutable, so that the order path makes no garbage.
 */
public final class ClientId {
    public static final int MAX_TEXT_LENGTH = 36;
    public static final int WORDS = 5;
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH = WORDS * Long.BYTES;

    // The low six bits of the first byte count the bytes that follow it.
    private static final int LENGTH_MASK = 0x3F;
    /** A UUID and most other IDs fit in three words, which are handled without a branch. */
    private static final int USUAL_BYTES = 3 * Long.BYTES;

    /** What an ID of each length has of its third word. */
    private static final long[] MASKS = IntStream.rangeClosed(0, MAX_ENCODED_LENGTH + 2 * Long.BYTES)
            .mapToLong(length -> maskOf(length - 2 * Long.BYTES))
            .toArray();

    // Fields and not an array, which would be one more cache miss. Bytes past the packed length are zero.
    private long word0;
    private long word1;
    private long word2;
    private long word3;
    private long word4;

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
        var bytes = new byte[text.length()];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) Math.min(text.charAt(i), 0xFF); // What isn't ASCII stays unprintable.
        }
        return setText(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    /** Returns false, leaving the ID empty, if the text is no ID. */
    public boolean setText(DirectBuffer text, int offset, int length) {
        clear();
        boolean valid = IdText.pack(text, offset, length, this);
        if (!valid) {
            clear();
        }
        return valid;
    }

    /** Writes the text and returns its length. Up to seven bytes after it may be overwritten too. */
    public int getText(MutableDirectBuffer text, int offset) {
        return IdText.unpack(this, text, offset);
    }

    /** Whether {@link #getText} gives a valid text. That is in doubt only after {@link #read} from a stranger. */
    public boolean hasValidText() {
        return IdText.unpacksToValidText(this);
    }

    public boolean isEmpty() {
        return word0 == 0;
    }

    /** If so, its 16 bytes follow the first packed byte. */
    public boolean isUuid() {
        return IdText.isUuid(this);
    }

    /** Whether the ID ends in a number above zero, and is no UUID. */
    public boolean isCounter() {
        return IdText.isCounter(this);
    }

    /** The number at the end of a counter. */
    public long counter() {
        return IdText.counter(this, IdText.stemLength(this));
    }

    /** A hash of the text before a counter's number. */
    public long stemHash(long seed) {
        long hash = seed;
        for (int last = IdText.stemLength(this); last > 0; ) {
            int first = Math.max(1, last & -Long.BYTES);
            for (long bytes = word(last >>> 3) << (~last << 3); last >= first; last--, bytes <<= Byte.SIZE) {
                hash = (hash ^ bytes >>> (Long.SIZE - Byte.SIZE)) * 0x9E3779B97F4A7C15L;
            }
        }
        return mix(hash);
    }

    /** A hash of the ID in its scope. Stored indexes depend on it. */
    public long hash(long seed, int account, int instrument) {
        int length = packedLength();
        long hash = mix(mix(seed ^ ((long) account << 32 | instrument)) ^ word0);
        hash = mixIfReached(hash, word1, length - Long.BYTES);
        hash = mixIfReached(hash, word2, length - 2 * Long.BYTES);
        if (length > USUAL_BYTES) {
            hash = mixIfReached(mix(hash ^ word3), word4, length - 4 * Long.BYTES);
        }
        return hash;
    }

    /** A quicker hash of the ID in its scope, for tables in memory. Only a secret seed keeps IDs from colliding. */
    public long quickHash(long seed, int account, int instrument) {
        long scope = (long) account << 32 | instrument;
        long hash = fold(word0 ^ seed, word1 ^ (seed * 0x9E3779B97F4A7C15L + 0xC2B2AE3D27D4EB4FL))
                + fold(word2 ^ (seed * 0x165667B19E3779F9L + 0x85EBCA77C2B2AE63L), scope ^ ~seed * 0xBF58476D1CE4E5B9L);
        if (packedLength() > USUAL_BYTES) {
            hash = fold(hash ^ word3, word4 ^ (seed * 0x94D049BB133111EBL + 0x27D4EB2F165667C5L));
        }
        return fold(hash, 0xD6E8FEB86659FD93L);
    }

    /** How many words are in use. The rest are zero. */
    public int wordCount() {
        return (packedLength() + 7) >>> 3;
    }

    public long word(int index) {
        return switch (index) {
            case 0 -> word0;
            case 1 -> word1;
            case 2 -> word2;
            case 3 -> word3;
            case 4 -> word4;
            default -> 0;
        };
    }

    /** Restores one word that {@link #word} returned. */
    public void setWord(int index, long word) {
        switch (index) {
            case 0 -> word0 = word;
            case 1 -> word1 = word;
            case 2 -> word2 = word;
            case 3 -> word3 = word;
            case 4 -> word4 = word;
            default -> throw new IndexOutOfBoundsException(index);
        }
    }

    public void set(ClientId other) {
        word0 = other.word0;
        word1 = other.word1;
        word2 = other.word2;
        word3 = other.word3;
        word4 = other.word4;
    }

    public void clear() {
        word0 = 0;
        word1 = 0;
        word2 = 0;
        word3 = 0;
        word4 = 0;
    }

    public ClientId copy() {
        var copy = new ClientId();
        copy.set(this);
        return copy;
    }

    public void write(ByteWriter out) {
        out.close(put(out.base(), out.open()));
    }

    /** See {@link ByteWriter#putWord}. */
    long put(byte @Nullable [] base, long at) {
        UnsafeApi.putLong(base, at, word0);
        UnsafeApi.putLong(base, at + Long.BYTES, word1);
        UnsafeApi.putLong(base, at + 2 * Long.BYTES, word2);
        UnsafeApi.putLong(base, at + 3 * Long.BYTES, word3);
        UnsafeApi.putLong(base, at + 4 * Long.BYTES, word4);
        return at + packedLength();
    }

    public void read(ByteReader in) {
        in.skip(get(in.base(), in.open()));
    }

    /** Reads it within a run, and returns its length. See {@link ByteReader#open}. */
    int get(byte @Nullable [] base, long at) {
        long first = UnsafeApi.getLong(base, at);
        int length = 1 + (int) (first & LENGTH_MASK);
        if (length == 1 || length > 1 + MAX_TEXT_LENGTH) {
            throw new MalformedDataException("a client ID has an impossible length");
        }
        word0 = first & MASKS[length + 2 * Long.BYTES];
        word1 = UnsafeApi.getLong(base, at + Long.BYTES) & MASKS[length + Long.BYTES];
        word2 = UnsafeApi.getLong(base, at + 2 * Long.BYTES) & MASKS[length];
        word3 = 0;
        word4 = 0;
        if (length > USUAL_BYTES) {
            word3 = UnsafeApi.getLong(base, at + 3 * Long.BYTES) & MASKS[length - Long.BYTES];
            word4 = UnsafeApi.getLong(base, at + 4 * Long.BYTES) & MASKS[length - 2 * Long.BYTES];
        }
        return length;
    }

    static void skip(ByteReader in) {
        in.skip(1 + (in.peekByte() & LENGTH_MASK));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClientId id
                && ((word0 ^ id.word0)
                                | (word1 ^ id.word1)
                                | (word2 ^ id.word2)
                                | (word3 ^ id.word3)
                                | (word4 ^ id.word4))
                        == 0;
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

    int packedLength() {
        return 1 + (int) (word0 & LENGTH_MASK);
    }

    /** The eight packed bytes from this one on. */
    long bytesAt(int index) {
        int shift = index << 3;
        return word(index >>> 3) >>> shift | word((index >>> 3) + 1) << 1 << ~shift;
    }

    /** Sets up to eight packed bytes that were zero. */
    void addBytes(int index, long bytes) {
        int first = index >>> 3;
        int shift = index << 3;
        setWord(first, word(first) | bytes << shift);
        if (first + 1 < WORDS) {
            setWord(first + 1, word(first + 1) | bytes >>> 1 >>> ~shift);
        }
    }

    private static long maskOf(int bytesLeft) {
        // One shift can't be by all 64.
        int halfBits = Math.max(0, Math.min(Long.BYTES, bytesLeft)) * (Byte.SIZE / 2);
        return ~(-1L << halfBits << halfBits);
    }

    private static long mixIfReached(long hash, long word, int bytesLeft) {
        return hash ^ ((hash ^ mix(hash ^ word)) & (-bytesLeft >> (Integer.SIZE - 1)));
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }

    private static long fold(long left, long right) {
        return left * right ^ Math.multiplyHigh(left, right);
    }
}
