package halyard.gateway.core.streams;

import halyard.events.EventBlock;
import org.agrona.DirectBuffer;

/** Consecutive blocks of history in the gateway's memory, from {@code first} to {@code end} in the buffer. */
record Stretch(Place start, DirectBuffer blocks, int first, int end) {
    /** Leaves out the blocks before a place, if that says how to go on from there. */
    Stretch from(Place place) {
        int block = first;
        long offset = start.offset();
        for (; block < end && offset < place.offset(); block += EventBlock.length(blocks, block)) {
            offset += EventBlock.span(blocks, block);
        }
        if (block == first || block == end || offset != place.offset()) {
            return this;
        }
        boolean continues = EventBlock.continuesGroup(blocks, block);
        var there = new Place(EventBlock.position(blocks, block) - 1, offset, continues ? place.group() : null);
        return continues && place.group() == null ? this : new Stretch(there, blocks, block, end);
    }

    /** Leaves out the blocks from an offset on. */
    Stretch before(long limit) {
        int block = first;
        for (long offset = start.offset(); block < end && offset < limit; block += EventBlock.length(blocks, block)) {
            offset += EventBlock.span(blocks, block);
        }
        return new Stretch(start, blocks, first, block);
    }

    /** The position and offset after its last block, with no group. */
    Place finish() {
        long position = start.position();
        long offset = start.offset();
        for (int block = first; block < end; block += EventBlock.length(blocks, block)) {
            position = EventBlock.lastCompletePosition(blocks, block);
            offset += EventBlock.span(blocks, block);
        }
        return new Place(position, offset, null);
    }
}
