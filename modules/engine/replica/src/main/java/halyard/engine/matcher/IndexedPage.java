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

/**
 * A page of history with the topics of each group, so that it is decoded once however many excerpts are cut from it. Only
 * {@link #index} and {@link #cut} run on its helper thread, and it is not loaded anew while it has {@link #jobsUnderWay}.
 */
final class IndexedPage {
    static final int NOT_HERE = -1;

    /** Unlike Agrona's list, it can be searched by halves. */
    private static final class Ints {
        int[] values = new int[1024];
        int size;

        void add(int value) {
            if (size == values.length) {
                values = Arrays.copyOf(values, 2 * size);
            }
            values[size++] = value;
        }

        /** The index of the last that is not above a value, or -1. They must be in order. */
        int floor(int value) {
            int found = Arrays.binarySearch(values, 0, size, value);
            int last = found >= 0 ? found : -found - 2;
            while (last + 1 < size && values[last + 1] == value) {
                last++;
            }
            return last;
        }
    }

    int jobsUnderWay;
    /** Which helper thread has it. */
    int helper;
    /** It was read ahead, and nobody has asked for it yet. */
    boolean isUnasked;

    private final ExpandableArrayBuffer blocks = new ExpandableArrayBuffer();
    private long offset;
    private int length;

    /** Of all groups, in order. A group that spans blocks counts as one in each. */
    private final Ints topics = new Ints();

    private final Ints groupEnds = new Ints();

    // Each of these has one more entry than there are groups or blocks, for the end of the last.
    private final Ints firstTopicOfGroup = new Ints();
    private final Ints firstGroupOfBlock = new Ints();
    private final Ints blockStarts = new Ints();

    private final IntConsumer addTopic = topics::add;
    private final EventReader event = new EventReader();
    private final ExcerptWriter excerpt = new ExcerptWriter();
    private final SkippedBlocks skipped = new SkippedBlocks();

    void load(long pageOffset, DirectBuffer page, int pageLength) {
        offset = pageOffset;
        length = pageLength;
        blocks.putBytes(0, page, 0, length);
        blockStarts.size = 0;
    }

    long offsetOf(int block) {
        return offset + block;
    }

    long endOffset() {
        return offset + length;
    }

    boolean includes(long historyOffset) {
        return historyOffset >= offset && historyOffset < endOffset();
    }

    /** The block at an offset, or if that is negative, the last that starts a group by the position. */
    int find(long position, long historyOffset) {
        boolean byOffset = historyOffset >= 0;
        if (byOffset && !includes(historyOffset)) {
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
        index();
        int room = into.capacity() - EventBlock.MAX_LENGTH - SkippedBlocks.MAX_EXCERPT_LENGTH;
        int[] starts = blockStarts.values;
        int end = blockStarts.floor((int) Math.max(-1, Math.min(length, endOffset - offset) - 1)) + 1;
        int written = 0;
        int number = blockStarts.floor(first);
        for (int wanted = -1; number < end && written <= room; ) {
            if (wanted < number) {
                wanted = firstWantedBlock(number, end, wantsTopic);
            }
            if (wanted == number) {
                gatherWanted(number++, wantsTopic);
                written += excerpt.end(into, written);
            } else {
                int next = Math.min(wanted, blockStarts.floor(starts[number] + EventBlock.MAX_SPAN));
                skipped.add(blocks, starts[number], starts[next - 1], starts[next] - starts[number]);
                written += skipped.take(into, written);
                number = next;
            }
        }
        return written;
    }

    /** Unless that is done. */
    void index() {
        if (blockStarts.size > 0) {
            return;
        }
        topics.size = groupEnds.size = firstTopicOfGroup.size = firstGroupOfBlock.size = 0;
        firstTopicOfGroup.add(0);
        for (int block = 0; block < length; block += EventBlock.length(blocks, block)) {
            blockStarts.add(block);
            firstGroupOfBlock.add(groupEnds.size);
            indexBlock(block);
        }
        blockStarts.add(length);
        firstGroupOfBlock.add(groupEnds.size);
    }

    /** By their numbers in the page. It is {@code end} if there is none. */
    private int firstWantedBlock(int first, int end, IntPredicate wantsTopic) {
        int topic = firstWantedTopic(firstGroupOfBlock.values[first], firstGroupOfBlock.values[end], wantsTopic);
        return topic < 0 ? end : firstGroupOfBlock.floor(firstTopicOfGroup.floor(topic));
    }

    /** Its index, or -1. */
    private int firstWantedTopic(int firstGroup, int endGroup, IntPredicate wantsTopic) {
        for (int i = firstTopicOfGroup.values[firstGroup], end = firstTopicOfGroup.values[endGroup]; i < end; i++) {
            if (wantsTopic.test(topics.values[i])) {
                return i;
            }
        }
        return -1;
    }

    private void gatherWanted(int number, IntPredicate wantsTopic) {
        excerpt.begin(blocks, blockStarts.values[number]);
        int unwanted = 0;
        int start = blockStarts.values[number] + EventBlock.HEADER_LENGTH;
        for (int group = firstGroupOfBlock.values[number]; group < firstGroupOfBlock.values[number + 1]; group++) {
            if (firstWantedTopic(group, group + 1, wantsTopic) >= 0) {
                excerpt.skip(unwanted);
                unwanted = 0;
                excerpt.keep(blocks, start, groupEnds.values[group]);
            } else {
                unwanted++;
            }
            start = groupEnds.values[group];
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
                topics.add(Topic.EVERYTHING);
            }
            groupEnds.add(event.offset());
            firstTopicOfGroup.add(topics.size);
        }
    }
}
