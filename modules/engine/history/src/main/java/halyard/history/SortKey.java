package halyard.history;

import halyard.orders.ClientId;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An ID as 37 bytes that sort by its kind (text, or a UUID's version), then its length, and then its text. Counters,
 * and IDs that begin with a time, rise in that order. Mutable and reused.
 *
 * <p>A <em>bound</em> gives a key in one word, relative to a <em>top</em> that is not below it: how many bytes the two
 * share, and the key's next seven. It stands for all keys that begin so.
 */
final class SortKey {
    static final int WORDS = 5;

    /** The low bits of the last word, which are no part of a key. */
    static final long SPARE_MASK = (1 << 24) - 1;

    /** The bound that stands for the top alone. */
    static final long SAME = (long) (WORDS * Long.BYTES) << 56;

    private static final int BYTES = WORDS * Long.BYTES;
    private static final int BOUND_BYTES = 7;
    private static final long BOUND_MASK = (1L << 56) - 1;
    private static final int UUID = 0x40;
    private static final int RANDOM_UUID = UUID | 4;

    /** With the kind, two bytes of a UUID's time, which change every 50 days. */
    private static final int UUID_ERA_BYTES = 3;

    private static final int FEW_DIGITS = 4;
    private static final int MANY_DIGITS = 8;

    /** Each compares without a sign. One more stays zero. */
    final long[] words = new long[WORDS + 1];

    private final UnsafeBuffer text = new UnsafeBuffer(new byte[BYTES + Long.BYTES]);

    void set(ClientId id) {
        if (id.isUuid()) {
            long first = Long.reverseBytes(id.word(0));
            words[0] = (UUID | ((first >>> 4) & 0xF)) << 56 | (first & BOUND_MASK);
            words[1] = Long.reverseBytes(id.word(1));
            words[2] = Long.reverseBytes(id.word(2));
            words[3] = 0;
            words[4] = 0;
            return;
        }
        int length = id.getText(text, 1);
        for (int i = 0; i < WORDS; i++) {
            words[i] = text.getLong(i * Long.BYTES, ByteOrder.BIG_ENDIAN) & firstBytes(1 + length - i * Long.BYTES);
        }
        words[0] |= (long) length << 56;
    }

    void read(DirectBuffer buffer, int at) {
        for (int i = 0; i < WORDS; i++) {
            words[i] = buffer.getLong(at + i * Long.BYTES);
        }
        words[WORDS - 1] &= ~SPARE_MASK;
    }

    boolean isAbove(SortKey other) {
        int i = firstWordUnlike(other);
        return Long.compareUnsigned(words[i], other.words[i]) > 0;
    }

    int sharedBytes(SortKey other) {
        int i = firstWordUnlike(other);
        return i * Long.BYTES + Long.numberOfLeadingZeros(words[i] ^ other.words[i]) / Byte.SIZE;
    }

    /** Whether the two surely come from one source, so that no other will count up between them. */
    boolean continues(SortKey lower) {
        int shared = sharedBytes(lower);
        int kind = byteAt(0);
        if (shared == 0 || kind >= UUID) {
            return shared >= (kind == RANDOM_UUID ? 1 : UUID_ERA_BYTES);
        }
        int differing = kind + 1 - shared;
        // The first digit of a long number may name its source.
        boolean areDigits = differing <= MANY_DIGITS;
        for (int i = differing <= FEW_DIGITS ? shared : shared - 1; areDigits && i <= kind; i++) {
            areDigits = byteAt(i) >= '0' && byteAt(i) <= '9';
        }
        return areDigits;
    }

    /** This key must be below {@code top}. */
    int bytesSharedWithBound(long bound, SortKey top) {
        int shared = sharedBytes(top);
        return shared != (int) (bound >>> 56)
                ? shared
                : shared + Long.numberOfLeadingZeros(bytesFrom(shared) ^ (bound & BOUND_MASK)) / Byte.SIZE - 1;
    }

    /** A bound that was relative to this key, made relative to a higher one. It can only come to stand for more keys. */
    long moveBound(long bound, SortKey top) {
        int shared = sharedBytes(top);
        int fromThis = (int) (bound >>> 56) - shared;
        if (fromThis <= 0) {
            return bound;
        }
        int bits = Math.min(BOUND_BYTES, fromThis) * Byte.SIZE;
        return (long) shared << 56 | (bytesFrom(shared) & ~(BOUND_MASK >>> bits)) | (bound & BOUND_MASK) >>> bits;
    }

    /** Zero if the bound stands for this key, which must not be above {@code top}. */
    int compareToBound(long bound, SortKey top) {
        int boundShares = (int) (bound >>> 56);
        if (sharedBytes(top) < boundShares) {
            return -1;
        }
        return boundShares == BYTES ? 0 : Long.compare(bytesFrom(boundShares), bound & BOUND_MASK);
    }

    private int firstWordUnlike(SortKey other) {
        int i = 0;
        while (i < WORDS - 1 && words[i] == other.words[i]) {
            i++;
        }
        return i;
    }

    private int byteAt(int index) {
        return (int) (words[index >>> 3] << (index << 3) >>> 56);
    }

    private long bytesFrom(int index) {
        int shift = index << 3;
        return (words[index >>> 3] << shift | words[(index >>> 3) + 1] >>> 1 >>> ~shift) >>> Byte.SIZE;
    }

    private static long firstBytes(int count) {
        int halfBits = Math.max(0, Math.min(Long.BYTES, count)) * (Byte.SIZE / 2); // One shift can't be by all 64.
        return ~(-1L >>> halfBits >>> halfBits);
    }
}
