package halyard.engine.matcher;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.ExcerptWriter;
import halyard.events.SkippedBlocks;
import halyard.shardprotocol.Topic;
import java.util.Arrays;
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

    /** Of all groups, in order. A group that spans blocks counts as one in each. */
    private int[] topics = new int[1024];

    private int topicCount;

    // Each of these has one more entry than there are groups or blocks, for the end of the last.
    private final IntArrayList firstTopicOfGroup = new IntArrayList();
    private final IntArrayList firstGroupOfBlock = new IntArrayList();

    private final IntArrayList groupEnds = new IntArrayList();
    private final IntConsumer addTopic = this::addTopic;
    private final EventReader event = new EventReader();
    private final ExcerptWriter excerpt = new ExcerptWriter();
    private final SkippedBlocks skipped = new SkippedBlocks();

    void load(long pageOffset, DirectBuffer page, int pageLength) {
        offset = pageOffset;
        length = pageLength;
        blocks.putBytes(0, page, 0, length);
        firstGroupOfBlock.clear();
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
        if (firstGroupOfBlock.isEmpty()) {
            index();
        }
        int room = into.capacity() - EventBlock.MAX_LENGTH - 2 * SkippedBlocks.MAX_EXCERPT_LENGTH;
        int written = 0;
        int number = 0;
        int block = 0;
        for (; block < first; block += EventBlock.length(blocks, block)) {
            number++;
        }
        for (; block < length && offsetOf(block) < endOffset && written <= room; number++) {
            int firstGroup = firstGroupOfBlock.getInt(number);
            int endGroup = firstGroupOfBlock.getInt(number + 1);
            boolean isWanted = isAnyWanted(firstGroup, endGroup, wantsTopic);
            if (isWanted || !skipped.hasRoomFor(blocks, block)) {
                written += takeSkipped(into, written);
            }
            if (isWanted) {
                gatherWanted(block, firstGroup, endGroup, wantsTopic);
                written += excerpt.end(into, written);
            } else {
                skipped.add(blocks, block);
            }
            block += EventBlock.length(blocks, block);
        }
        return written + takeSkipped(into, written);
    }

    private void gatherWanted(int block, int firstGroup, int endGroup, IntPredicate wantsTopic) {
        excerpt.begin(blocks, block);
        int unwanted = 0;
        int start = block + EventBlock.HEADER_LENGTH;
        for (int group = firstGroup; group < endGroup; group++) {
            if (isAnyWanted(group, group + 1, wantsTopic)) {
                excerpt.skip(unwanted);
                unwanted = 0;
                excerpt.keep(blocks, start, groupEnds.getInt(group));
            } else {
                unwanted++;
            }
            start = groupEnds.getInt(group);
        }
    }

    private int takeSkipped(MutableDirectBuffer into, int at) {
        return skipped.span() == 0 ? 0 : skipped.take(into, at);
    }

    private boolean isAnyWanted(int firstGroup, int endGroup, IntPredicate wantsTopic) {
        for (int i = firstTopicOfGroup.getInt(firstGroup), end = firstTopicOfGroup.getInt(endGroup); i < end; i++) {
            if (wantsTopic.test(topics[i])) {
                return true;
            }
        }
        return false;
    }

    private void index() {
        topicCount = 0;
        groupEnds.clear();
        firstTopicOfGroup.clear();
        firstTopicOfGroup.addInt(0);
        firstGroupOfBlock.addInt(0);
        for (int block = 0; block < length; block += EventBlock.length(blocks, block)) {
            indexBlock(block);
            firstGroupOfBlock.addInt(groupEnds.size());
        }
    }

    /** A group that spans blocks is for all, because a later fill is no use without its action. */
    private void indexBlock(int block) {
        int end = block + EventBlock.length(blocks, block);
        boolean continues = EventBlock.continuesGroup(blocks, block);
        for (event.wrapBlock(blocks, block); event.offset() < end; continues = false) {
            do {
                event.next();
                Topic.forEachOf(event, addTopic);
            } while (!event.endsGroup && event.offset() < end);
            if (continues || !event.endsGroup) {
                addTopic(Topic.EVERYTHING);
            }
            groupEnds.addInt(event.offset());
            firstTopicOfGroup.addInt(topicCount);
        }
    }

    private void addTopic(int topic) {
        if (topicCount == topics.length) {
            topics = Arrays.copyOf(topics, 2 * topicCount);
        }
        topics[topicCount++] = topic;
    }
}
