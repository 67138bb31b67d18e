package halyard.gateway.reports;

import halyard.events.EventBlock;
import org.agrona.DirectBuffer;

/** Consecutive blocks of history in the gateway's memory, from {@code first} to {@code end} in the buffer. */
record Stretch(Place start, DirectBuffer blocks, int first, int end) {
    /** Leaves out the blocks that end by a place's offset. */
    Stretch from(Place place) {
        int block = first;
        long offset = start.offset();
        while (block < end && offset + EventBlock.span(blocks, block) <= place.offset()) {
            offset += EventBlock.span(blocks, block);
            block += EventBlock.length(blocks, block);
        }
        if (block == first) {
            return this;
        }
        Place there = block == end
                ? place
                : new Place(
                        EventBlock.position(blocks, block) - 1,
                        offset,
                        EventBlock.continuesGroup(blocks, block) ? place.group() : null);
        return new Stretch(there, blocks, block, end);
    }

    /** Leaves out the blocks from an offset on. */
    Stretch before(long limit) {
        int block = first;
        for (long offset = start.offset(); block < end && offset < limit; block += EventBlock.length(blocks, block)) {
            offset += EventBlock.span(blocks, block);
        }
        return new Stretch(start, blocks, first, block);
    }

    long endOffset() {
        long offset = start.offset();
        for (int block = first; block < end; block += EventBlock.length(blocks, block)) {
            offset += EventBlock.span(blocks, block);
        }
        return offset;
    }
}
