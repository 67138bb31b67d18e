package halyard.history;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The pages of a thin run, which indexes old events in half of the space. An entry keeps its whole hash, so new
 * IDs are ruled out as before, but of its place only the stretch of the log. A lookup reads through that stretch.
 *
 * <p>A page's first hash is whole. Each later one is its distance from the last, in a Rice code. The stretch's number
 * follows each. After these pages comes a table of where the first block with an entry starts in each stretch. Slices
 * share theirs, in files of its own.
 */
final class ThinFormat {
    /** Set in a page's count when the next entry didn't fit. */
    static final int FULL = Integer.MIN_VALUE;
    /** In the table, for a stretch without entries. */
    static final char NO_BLOCK = Character.MAX_VALUE;

    static final int MAX_STRETCH_BITS = 15;

    private static final int MAX_BITS_AN_ACCESS = Long.SIZE - Byte.SIZE;

    final int stretchBits;
    final long stretches;
    final long homePages;

    private final long firstStretch;
    private final long firstHash;
    private final int lackedBits;
    private final int hashBits;
    private final int numberBits;
    private final int riceBits;
    private final int pageBytes;

    ThinFormat(Run.Plan plan, int pageBytes) {
        this.pageBytes = pageBytes;
        stretchBits = plan.stretchBits();
        firstStretch = plan.span().start() >>> stretchBits;
        stretches = ((plan.span().end() - 1) >>> stretchBits) - firstStretch + 1;
        numberBits = bitsFor(stretches - 1);
        firstHash = plan.hashes().first();
        lackedBits = plan.kind() == Run.Kind.FORMER ? IdHasher.REST_BITS : 0;
        hashBits = IdHasher.BITS - plan.hashes().depth() - lackedBits;
        riceBits = Math.max(0, hashBits - bitsFor(plan.plannedEntries()));
        long bits = plan.plannedEntries() * (riceBits + 1 + numberBits) + (((1L << hashBits) - 1) >>> riceBits);
        homePages = bits * 20 / ((pageBits() - Long.SIZE) * 19L) + 1;
    }

    long stretchOf(long offset) {
        return (offset >>> stretchBits) - firstStretch;
    }

    long startOf(long stretch) {
        return (firstStretch + stretch) << stretchBits;
    }

    int stretchesPerPage() {
        return (pageBytes - Run.ENTRIES_OFFSET) / Character.BYTES;
    }

    long tablePages() {
        return (stretches - 1) / stretchesPerPage() + 1;
    }

    /** Whether an entry that lies so far above the last fits in a page of which some bits are used. */
    boolean fits(int used, long distance) {
        return used + (distance >>> riceBits) + 1 + riceBits + numberBits <= pageBits();
    }

    /** Adds an entry to a page that began as zeros. Returns the bits that are now used. */
    int write(MutableDirectBuffer buffer, int page, int used, long lastHash, long hash, long stretch) {
        int bit = used;
        if (used == 0) {
            bit = put(buffer, page, bit, hash - firstHash, hashBits);
        } else {
            long distance = hash - lastHash;
            bit = put(buffer, page, bit + (int) (distance >>> riceBits), 1, 1);
            bit = put(buffer, page, bit, distance & ((1L << riceBits) - 1), riceBits);
        }
        return put(buffer, page, bit, stretch, numberBits);
    }

    /** Unpacks an intact page. Each place is the start of a stretch. */
    void read(DirectBuffer buffer, int page, int count, long[] hashes, long[] places) {
        for (int i = 0, bit = 0; i < count; i++) {
            if (i == 0) {
                hashes[0] = firstHash + (get(buffer, page, bit, hashBits) << lackedBits);
                bit += hashBits;
            } else {
                int from = bit;
                long word;
                while ((word = get(buffer, page, bit, Integer.SIZE)) == 0) {
                    bit += Integer.SIZE;
                }
                bit += Long.numberOfTrailingZeros(word);
                long distance = (long) (bit - from) << riceBits | get(buffer, page, bit + 1, riceBits);
                hashes[i] = hashes[i - 1] + (distance << lackedBits);
                bit += 1 + riceBits;
            }
            places[i] = Place.of(startOf(get(buffer, page, bit, numberBits)), 0, Place.STRETCH);
            bit += numberBits;
        }
    }

    /** The last word stays free, so that any bit can be reached with one access of eight bytes. */
    private int pageBits() {
        return (pageBytes - Run.ENTRIES_OFFSET - Long.BYTES) * Byte.SIZE;
    }

    private static int put(MutableDirectBuffer buffer, int page, int bit, long value, int bits) {
        if (bits > MAX_BITS_AN_ACCESS) {
            int middle = put(buffer, page, bit, value & 0xFFFF_FFFFL, Integer.SIZE);
            return put(buffer, page, middle, value >>> Integer.SIZE, bits - Integer.SIZE);
        }
        int at = page + Run.ENTRIES_OFFSET + bit / Byte.SIZE;
        buffer.putLong(at, buffer.getLong(at) | value << (bit % Byte.SIZE));
        return bit + bits;
    }

    private static long get(DirectBuffer buffer, int page, int bit, int bits) {
        return bits <= MAX_BITS_AN_ACCESS
                ? getFew(buffer, page, bit, bits)
                : getFew(buffer, page, bit, Integer.SIZE)
                        | getFew(buffer, page, bit + Integer.SIZE, bits - Integer.SIZE) << Integer.SIZE;
    }

    private static long getFew(DirectBuffer buffer, int page, int bit, int bits) {
        return (buffer.getLong(page + Run.ENTRIES_OFFSET + bit / Byte.SIZE) >>> (bit % Byte.SIZE)) & ((1L << bits) - 1);
    }

    private static int bitsFor(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
