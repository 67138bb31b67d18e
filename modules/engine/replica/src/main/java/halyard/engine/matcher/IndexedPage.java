package halyard.engine.matcher;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.ExcerptWriter;
import halyard.events.SkippedBlocks;
import halyard.shardprotocol.Topic;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;

/**
 * A page of history with the topics of each group, so that it is decoded once however many excerpts are cut from it. Only
 * {@link #cut} runs on the helper thread, and the page is not loaded anew while it has {@link #cutsUnderWay}.
 */
final class IndexedPage {
    static final int NOT_HERE = -1;

    int cutsUnderWay;

    private final ExpandableArrayBuffer blocks = new ExpandableArrayBuffer();
    private long offset;
    private int length;

    /** For each group: where it ends, where its topics end in this list, and those. One that spans blocks counts in each. */
    private final IntArrayList index = new IntArrayList();

    private final IntConsumer addToIndex = index::addInt;
    private final EventReader event = new EventReader();
    private final ExcerptWriter excerpt = new ExcerptWriter();
    private final SkippedBlocks skipped = new SkippedBlocks();

    void load(long pageOffset, DirectBuffer page, int pageLength) {
        offset = pageOffset;
        length = pageLength;
        blocks.putBytes(0, page, 0, length);
        index.clear();
    }

    long offsetOf(int block) {
        return offset + block;
    }

    /** The block at an offset, or if that is negative, the last that starts a group by the position. */
    int find(long position, long historyOffset) {
        boolean byOffset = historyOffset >= 0;
        if (byOffset && (historyOffset < offset || historyOffset >= offset + length)) {
            return NOT_HERE;
        }
        int found = NOT_HERE;
        for (int block = 0; block < length; block += EventBlock.length(blocks, block)) {
            if (byOffset && offsetOf(block) == historyOffset) {
                return block;
            }
            if (!byOffset
                    && !EventBlock.continuesGroup(blocks, block)
                    && EventBlock.position(blocks, block) <= position) {
                found = block;
            }
            if (!byOffset && EventBlock.lastCompletePosition(blocks, block) >= position) {
                return found;
            }
        }
        return NOT_HERE;
    }

    /** Writes excerpts of the blocks from {@code first} that start before an offset, while they fit. Returns their length. */
    int cut(int first, long endOffset, IntPredicate wantsTopic, MutableDirectBuffer into) {
        if (index.isEmpty()) {
            for (int block = 0; block < length; block += EventBlock.length(blocks, block)) {
                indexBlock(block);
            }
        }
        int room = into.capacity() - EventBlock.MAX_LENGTH - 2 * SkippedBlocks.MAX_EXCERPT_LENGTH;
        int written = 0;
        int group = 0;
        while (index.getInt(group) <= first) {
            group = next(group);
        }
        for (int block = first, end; block < length && offsetOf(block) < endOffset && written <= room; block = end) {
            end = block + EventBlock.length(blocks, block);
            boolean isWanted = false;
            int unwanted = 0;
            for (int start = block + EventBlock.HEADER_LENGTH; start < end; group = next(group)) {
                if (!isWanted(group, wantsTopic)) {
                    unwanted++;
                } else {
                    if (!isWanted) {
                        isWanted = true;
                        excerpt.begin(blocks, block);
                    }
                    excerpt.skip(unwanted);
                    unwanted = 0;
                    excerpt.keep(blocks, start, index.getInt(group));
                }
                start = index.getInt(group);
            }
            if (isWanted || !skipped.hasRoomFor(blocks, block)) {
                written += takeSkipped(into, written);
            }
            if (isWanted) {
                written += excerpt.end(into, written);
            } else {
                skipped.add(blocks, block);
            }
        }
        return written + takeSkipped(into, written);
    }

    private int takeSkipped(MutableDirectBuffer into, int at) {
        return skipped.span() == 0 ? 0 : skipped.take(into, at);
    }

    private int next(int group) {
        return index.getInt(group + 1);
    }

    private boolean isWanted(int group, IntPredicate wantsTopic) {
        for (int i = group + 2; i < next(group); i++) {
            if (wantsTopic.test(index.getInt(i))) {
                return true;
            }
        }
        return false;
    }

    /** A group that spans blocks is for all, because a later fill is no use without its action. */
    private void indexBlock(int block) {
        int end = block + EventBlock.length(blocks, block);
        boolean continues = EventBlock.continuesGroup(blocks, block);
        for (event.wrapBlock(blocks, block); event.offset() < end; continues = false) {
            int group = index.size();
            index.addInt(0);
            index.addInt(0);
            do {
                event.next();
                Topic.forEachOf(event, addToIndex);
            } while (!event.endsGroup && event.offset() < end);
            if (continues || !event.endsGroup) {
                index.addInt(Topic.EVERYTHING);
            }
            index.setInt(group, event.offset());
            index.setInt(group + 1, index.size());
        }
    }
}
