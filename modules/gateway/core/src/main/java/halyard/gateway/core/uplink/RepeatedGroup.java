package halyard.gateway.core.uplink;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.core.GroupReader;
import halyard.orders.MalformedDataException;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Gathers the events of one action, so that no client gets a part of a malformed repeat. */
public final class RepeatedGroup {
    /** It answers the attempt that was sequenced, and not a later one with its ID. */
    public boolean isOriginal;

    /** Of the attempt that it answers. */
    public long request;

    private final ExpandableArrayBuffer bytes;
    private final GroupReader group = new GroupReader();
    private final EventReader event = group.event;
    private long position;
    private int length;

    public RepeatedGroup() {
        this(ExpandableArrayBuffer.INITIAL_CAPACITY);
    }

    private RepeatedGroup(int capacity) {
        bytes = new ExpandableArrayBuffer(capacity);
    }

    public void begin(long position, int epoch, long timeMicros) {
        this.position = position;
        event.epoch = epoch;
        event.timeMicros = timeMicros;
        length = 0;
    }

    /** Adds whole events. Returns whether the group is now complete, or throws if they are malformed. */
    public boolean append(DirectBuffer events, int offset, int count) {
        boolean first = length == 0;
        bytes.putBytes(length, events, offset, count);
        event.wrapEvents(bytes, length, count, position);
        length += count;
        for (boolean ended = false; event.next(); ended = event.endsGroup, first = false) {
            if (first && event.endedMassCancel() != null) {
                continue;
            }
            if (ended || event.kind != (first ? EventKind.ACTION : EventKind.FILL)) {
                throw new MalformedDataException("a repeat is not one action and its fills");
            }
            if (first) {
                AnswerCheck.requireText(event.action.clientId);
            }
            if (first && event.action.hasRef()) {
                AnswerCheck.requireText(event.action.refId);
            }
        }
        return event.endsGroup;
    }

    /** The group's action. */
    public EventReader first() {
        event.wrapEvents(bytes, 0, length, position).next();
        return event;
    }

    public int length() {
        return length;
    }

    /** One that outlasts the next {@link #begin}. */
    public RepeatedGroup copy() {
        var copy = new RepeatedGroup(length);
        copy.begin(position, event.epoch, event.timeMicros);
        copy.bytes.putBytes(0, bytes, 0, length);
        copy.length = length;
        copy.isOriginal = isOriginal;
        copy.request = request;
        return copy;
    }

    /** Makes the action the next event to send. */
    public void rewind() {
        event.wrapEvents(bytes, 0, length, position);
    }

    /** Reads the next event, which there must be. */
    public GroupReader next() {
        group.next();
        return group;
    }

    public boolean hasMore() {
        return event.offset() < length;
    }
}
