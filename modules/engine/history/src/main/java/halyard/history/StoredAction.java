package halyard.history;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** An action's whole group of events, for {@link EventReader#wrapEvents}. Mutable and reused. */
public final class StoredAction {
    /** The events, from offset 0. It grows as needed. */
    public final MutableDirectBuffer events = new ExpandableArrayBuffer();

    public int length;
    public long position;
    public int epoch;
    public long timeMicros;

    /** While only a part has been read: the block with which the group goes on. */
    long nextOffset;

    void set(StoredAction other) {
        length = 0;
        add(other.events, 0, other.length);
        position = other.position;
        nextOffset = other.nextOffset;
        epoch = other.epoch;
        timeMicros = other.timeMicros;
    }

    void add(DirectBuffer buffer, int offset, int count) {
        events.putBytes(length, buffer, offset, count);
        length += count;
    }
}
