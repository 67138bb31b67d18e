package halyard.gateway.core.streams;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.BookChange;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.List;

/** The public events of one sequence number, or part of them. Mutable and reused. */
public final class FeedUpdate {
    public enum Kind {
        ADD,
        REMOVE,
        RESIZE,
        TRADE
    }

    /** One change to the visible book. A trade names the resting order. */
    public static final class Event {
        public Kind kind = Kind.ADD;
        public long orderId;
        public Side side = Side.BUY;
        public long price;
        public long quantity;
    }

    /** Changes whenever the contents do, so that an adapter can encode once for all of its subscribers. */
    public long version;

    public long position;
    public long sequence;
    public long timeMicros;
    public int epoch;
    public int instrument;
    public boolean last;
    public int eventCount;

    private final List<Event> events = new ArrayList<>();

    public Event event(int index) {
        return events.get(index);
    }

    /** Adds what the public may know of the reader's current event. */
    void add(EventReader reader) {
        Result result = reader.result;
        if (reader.kind == EventKind.FILL) {
            Fill fill = reader.fill;
            add(Kind.TRADE, fill.makerOrderId, result.side.opposite(), fill.price, fill.quantity);
        } else if (result.change == BookChange.REMOVED || result.change == BookChange.MOVED) {
            add(Kind.REMOVE, result.orderId, result.side, 0, 0);
        } else if (result.change == BookChange.RESIZED) {
            add(Kind.RESIZE, result.orderId, result.side, 0, result.openQuantity);
        }
        if (reader.endsStep && (result.change == BookChange.ADDED || result.change == BookChange.MOVED)) {
            add(Kind.ADD, result.orderId, result.side, reader.action.price, result.openQuantity);
        }
    }

    void seal(EventReader reader) {
        version++;
        position = reader.position;
        sequence = reader.result.sequence;
        timeMicros = reader.timeMicros;
        epoch = reader.epoch;
        instrument = reader.action.instrument;
        last = reader.endsStep;
    }

    private void add(Kind kind, long orderId, Side side, long price, long quantity) {
        if (eventCount == events.size()) {
            events.add(new Event());
        }
        Event event = events.get(eventCount++);
        event.kind = kind;
        event.orderId = orderId;
        event.side = side;
        event.price = price;
        event.quantity = quantity;
    }
}
