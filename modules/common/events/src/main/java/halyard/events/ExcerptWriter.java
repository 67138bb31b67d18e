package halyard.events;

import halyard.orders.ByteWriter;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes an excerpt: a block that stands for one of the history's, and lacks some of its groups. It has the same header
 * but for its length, so a reader still learns every position, offset and epoch. Excerpts are never stored.
 */
public final class ExcerptWriter {
    private final EventBlock header = new EventBlock();
    private final UnsafeBuffer excerpt = new UnsafeBuffer(new byte[EventBlock.MAX_LENGTH + Long.BYTES]);
    private final ByteWriter out = new ByteWriter();
    private int length;
    private int skipped;

    /** The block may itself be an excerpt. */
    public void begin(DirectBuffer buffer, int block) {
        excerpt.putBytes(0, buffer, block, EventBlock.HEADER_LENGTH);
        EventBlock.markAsExcerpt(excerpt, EventBlock.span(buffer, block));
        length = EventBlock.HEADER_LENGTH;
    }

    /** Leaves out groups of actions, which must lie wholly in the block. */
    public void skip(int groups) {
        skipped += groups;
    }

    /** Leaves out the whole block, which has only fills of a step that began before it, in a group that goes on. */
    public void skipFills(int count, long quantity) {
        out.wrap(excerpt, length).writeByte(EventKind.SKIP_TAG);
        out.writeVarLong(0);
        out.writeVarLong(count);
        out.writeVarLong(quantity);
        length = out.offset();
    }

    public void keep(DirectBuffer buffer, int start, int end) {
        noteSkipped();
        excerpt.putBytes(length, buffer, start, end - start);
        length += end - start;
    }

    /** Copies the excerpt out, and returns its length, which is at most that of its block. */
    public int end(MutableDirectBuffer into, int at) {
        noteSkipped();
        header.seal(excerpt, length);
        into.putBytes(at, excerpt, 0, length);
        return length;
    }

    private void noteSkipped() {
        if (skipped > 0) {
            out.wrap(excerpt, length).writeByte(EventKind.SKIP_TAG);
            out.writeVarLong(skipped);
            length = out.offset();
            skipped = 0;
        }
    }
}
