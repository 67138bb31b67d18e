package halyard.gateway.uplink;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.MalformedDataException;
import halyard.orders.Notice;
import halyard.orders.StepKind;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Gathers the events of one action, so that no client gets a part of a malformed repeat. */
public final class RepeatedGroup {
    /** It answers the attempt that was sequenced, and not a later one with its ID. */
    public boolean isOriginal;

    /** Of the attempt that it answers. */
    public long request;

    /** Of a replica's repeat: the generation that held the attempt's session when it was sent. */
    public long holder;

    private final ExpandableArrayBuffer bytes;
    private final GroupReader group = new GroupReader();
    private final EventReader event = group.event;
    private long position;
    private int length;
    private int eventCount;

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
        eventCount = 0;
    }

    /** Adds whole events. Returns whether the group is now complete, or throws if they are malformed. */
    public boolean append(DirectBuffer events, int offset, int count) {
        boolean first = length == 0;
        bytes.putBytes(length, events, offset, count);
        event.wrapEvents(bytes, length, count, position);
        length += count;
        for (boolean ended = false; event.next(); ended = event.endsGroup, first = false) {
            eventCount++;
            if (first && event.endedMassCancel() != null) {
                continue;
            }
            if (ended || !(first ? event.kind == EventKind.ACTION : continuesAnswer())) {
                throw new MalformedDataException("a repeat is not one action and its fills");
            }
            if (event.kind == EventKind.ACTION) {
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

    /** Those after the first, which are mostly fills. */
    public int laterEvents() {
        return eventCount - 1;
    }

    /** One that outlasts the next {@link #begin}. */
    public RepeatedGroup copy() {
        var copy = new RepeatedGroup(length);
        copy.begin(position, event.epoch, event.timeMicros);
        copy.bytes.putBytes(0, bytes, 0, length);
        copy.length = length;
        copy.eventCount = eventCount;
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

    /** A bid that begins a call has the notice of that before its offer. */
    private boolean continuesAnswer() {
        return switch (event.kind) {
            case FILL, CUT -> true;
            case ACTION -> event.stepKind == StepKind.OFFER && event.action.isQuote();
            case CONTROL -> event.stepKind == StepKind.BID && event.control instanceof Notice;
            case EPOCH_START, BUST -> false;
        };
    }
}
