package halyard.events;

import halyard.orders.ByteWriter;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Consecutive blocks of one epoch that hold nothing for some reader. One empty excerpt stands for them all. */
public final class SkippedBlocks {
    public static final int MAX_EXCERPT_LENGTH = EventBlock.HEADER_LENGTH + 2 * Long.BYTES;

    private final EventBlock header = new EventBlock();
    private final UnsafeBuffer excerpt = new UnsafeBuffer(new byte[MAX_EXCERPT_LENGTH]);
    private final ByteWriter out = new ByteWriter();
    private int span;
    private long lastPosition;

    /** How much of the history they are. */
    public int span() {
        return span;
    }

    public boolean hasRoomFor(DirectBuffer buffer, int block) {
        return span + EventBlock.span(buffer, block) <= EventBlock.MAX_SPAN;
    }

    /** The block must have only whole groups of actions. */
    public void add(DirectBuffer buffer, int block) {
        add(buffer, block, block, EventBlock.span(buffer, block));
    }

    /** The same for all from one block to another, which are so much of the history. */
    public void add(DirectBuffer buffer, int firstBlock, int lastBlock, int theirSpan) {
        if (span == 0) {
            excerpt.putBytes(0, buffer, firstBlock, EventBlock.HEADER_LENGTH);
        }
        span += theirSpan;
        lastPosition = EventBlock.lastCompletePosition(buffer, lastBlock);
    }

    /** Writes their excerpt and forgets them. Returns its length. */
    public int take(MutableDirectBuffer into, int at) {
        int groups = (int) (lastPosition - EventBlock.position(excerpt, 0) + 1);
        out.wrap(excerpt, EventBlock.HEADER_LENGTH).writeByte(EventKind.SKIP_TAG);
        out.writeVarLong(groups);
        EventBlock.markAsExcerpt(excerpt, span);
        header.seal(excerpt, out.offset(), groups, false);
        into.putBytes(at, excerpt, 0, out.offset());
        span = 0;
        return out.offset();
    }
}
