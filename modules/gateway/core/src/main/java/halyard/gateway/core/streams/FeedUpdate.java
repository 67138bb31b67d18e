package halyard.gateway.core.streams;

import halyard.events.EventReader;
import halyard.events.PublicEvents;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.List;

/** The public events of one sequence number, or part of them. Mutable and reused. */
public final class FeedUpdate implements PublicEvents.Book {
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

    @Override
    public void add(long orderId, Side side, long price, long quantity) {
        append(Kind.ADD, orderId, side, price, quantity);
    }

    @Override
    public void remove(long orderId, Side side) {
        append(Kind.REMOVE, orderId, side, 0, 0);
    }

    @Override
    public void resize(long orderId, Side side, long quantity) {
        append(Kind.RESIZE, orderId, side, 0, quantity);
    }

    @Override
    public void trade(long orderId, Side side, long price, long quantity) {
        append(Kind.TRADE, orderId, side, price, quantity);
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

    private void append(Kind kind, long orderId, Side side, long price, long quantity) {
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
