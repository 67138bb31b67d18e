package halyard.engine.matcher;

import halyard.book.memory.BookMemory;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Cut;
import halyard.orders.Fill;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A step's fills and cuts, until the step itself is known and has been written. The first few are kept as they are. A sweep's millions are
 * encoded, in pages that are never copied again. All that were added must be taken before any more are.
 */
final class HeldParts {
    private static final int KEPT = 16;
    private static final int PAGE_BYTES = 32 << 10;
    private static final int SLAB_BYTES = 1 << 20;

    /** Within what the budget gives a sweep. Books that were filled under a larger one can make many more fills. */
    private static final int HEAP_BYTES_AN_ORDER = 128;

    private static final int FILL = 0;
    private static final int CUT = 1;

    /** What {@link #takeFill} last found in place of a fill. */
    Cut cut = new Cut();

    private final Fill[] keptFills = new Fill[KEPT];
    private final Cut[] keptCuts = new Cut[KEPT];
    private final boolean[] isCut = new boolean[KEPT];
    private final BookMemory memory;
    private final ArrayDeque<UnsafeBuffer> fullPages = new ArrayDeque<>();
    private final ExpandableArrayBuffer lastPage = new ExpandableArrayBuffer();
    private final ByteWriter out = new ByteWriter().wrap(lastPage, 0);
    private final ByteReader in = new ByteReader();
    private final Fill decoded = new Fill();
    private ByteBuffer slab = ByteBuffer.allocate(0);
    private int keptCount;
    private int keptTaken;
    private int count;

    HeldParts(BookMemory memory) {
        this.memory = memory;
        Arrays.setAll(keptFills, unused -> new Fill());
        Arrays.setAll(keptCuts, unused -> new Cut());
    }

    boolean isEmpty() {
        return count == 0;
    }

    void add(Fill fill) {
        if (keptCount < KEPT) {
            isCut[keptCount] = false;
            keptFills[keptCount++].set(fill);
        } else {
            fill.write(begin(FILL));
        }
        count++;
    }

    void add(Cut made) {
        if (keptCount < KEPT) {
            isCut[keptCount] = true;
            keptCuts[keptCount++].set(made);
        } else {
            made.write(begin(CUT));
        }
        count++;
    }

    /** Takes the oldest part. It is valid until the next call, and null if it is a {@link #cut}. */
    @Nullable
    Fill takeFill() {
        count--;
        if (keptCount == 0) {
            return decode();
        }
        cut = keptCuts[keptTaken];
        Fill fill = isCut[keptTaken] ? null : keptFills[keptTaken];
        if (++keptTaken == keptCount) {
            keptTaken = 0;
            keptCount = 0;
        }
        return fill;
    }

    private ByteWriter begin(int kind) {
        if (out.offset() >= PAGE_BYTES) {
            fullPages.add(newPage(out.offset()));
            fullPages.getLast().putBytes(0, lastPage, 0, out.offset());
            out.wrap(lastPage, 0);
        }
        out.writeByte(kind);
        return out;
    }

    private UnsafeBuffer newPage(int length) {
        if ((long) fullPages.size() * PAGE_BYTES <= memory.orders() * HEAP_BYTES_AN_ORDER) {
            return new UnsafeBuffer(new byte[length]);
        }
        if (slab.remaining() < length) {
            slab = memory.overflow().apply(SLAB_BYTES);
        }
        slab.position(slab.position() + length);
        return new UnsafeBuffer(slab, slab.position() - length, length);
    }

    private @Nullable Fill decode() {
        if (!in.hasMore()) {
            turnPage();
        }
        if (in.readByte() == CUT) {
            cut.read(in);
            return null;
        }
        decoded.read(in);
        return decoded;
    }

    private void turnPage() {
        if (fullPages.isEmpty()) {
            in.wrap(lastPage, 0, out.offset());
            out.wrap(lastPage, 0);
        } else {
            UnsafeBuffer fullPage = fullPages.remove();
            in.wrap(fullPage, 0, fullPage.capacity());
        }
    }
}
