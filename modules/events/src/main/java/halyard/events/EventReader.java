package halyard.events;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Fill;
import halyard.orders.Result;
import org.agrona.DirectBuffer;

/** Walks the events of one block, or of part of a group. Its fields hold the latest event of each kind. */
public final class EventReader {
    public final Action action = new Action();
    public final Result result = new Result();
    public final Fill fill = new Fill();

    public EventKind kind = EventKind.EPOCH_START;
    public long position;
    public int epoch;
    public long timeMicros;
    /** Whether this event is the last of its position's group. */
    public boolean endsGroup;
    /** The number of the ack, or of the taker's fill, among the reports of the action's session on this shard. */
    public long reportNumber;
    /** The number of the fill among the reports of the maker's session on this shard. */
    public long makerReportNumber;

    private final ByteReader in = new ByteReader();

    /** Starts on a block. {@link #action} and {@link #result} are kept, for a group that continues here. */
    public EventReader wrapBlock(DirectBuffer buffer, int block) {
        epoch = EventBlock.epoch(buffer, block);
        timeMicros = EventBlock.timeMicros(buffer, block);
        int length = EventBlock.length(buffer, block) - EventBlock.HEADER_LENGTH;
        return wrapEvents(buffer, block + EventBlock.HEADER_LENGTH, length, EventBlock.position(buffer, block));
    }

    /** Starts on whole events without a header, the first of them at {@code firstPosition}. */
    public EventReader wrapEvents(DirectBuffer buffer, int offset, int length, long firstPosition) {
        in.wrap(buffer, offset, length);
        position = firstPosition;
        endsGroup = false;
        return this;
    }

    /** Where the next event starts in the buffer. */
    public int offset() {
        return in.offset();
    }

    /** Reads the next event, or returns false at the end. */
    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        if (endsGroup) {
            position++;
        }
        int tag = in.peekByte();
        if (tag == EventKind.EPOCH_START_TAG) {
            in.readByte();
            kind = EventKind.EPOCH_START;
            endsGroup = true;
        } else if (tag == EventKind.FILL_TAG || tag == EventKind.LAST_FILL_TAG) {
            in.readByte();
            kind = EventKind.FILL;
            fill.read(in);
            reportNumber = in.readVarLong();
            makerReportNumber = in.readVarLong();
            endsGroup = tag == EventKind.LAST_FILL_TAG;
        } else {
            kind = EventKind.ACTION;
            action.read(in);
            result.read(in);
            reportNumber = in.readVarLong();
            endsGroup = result.fillCount == 0;
        }
        return true;
    }
}
