package halyard.client;

import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.orders.Side;
import org.agrona.collections.LongArrayList;

/** All the events of one sequence number, perhaps none. Reused: valid only during the callback. */
public final class FeedUpdate {
    private static final int WORDS = 4;

    public long position;
    public int epoch;
    public int instrument;
    public long sequence;
    public long timeMicros;

    private final LongArrayList events = new LongArrayList();

    public int eventCount() {
        return events.size() / WORDS;
    }

    public FeedEventKind kind(int event) {
        return Wire.eventKind((int) events.getLong(event * WORDS) >> 1);
    }

    public Side side(int event) {
        return Wire.side((int) events.getLong(event * WORDS) & 1);
    }

    public long orderId(int event) {
        return events.getLong(event * WORDS + 1);
    }

    /** 0 for a remove or a resize. */
    public long price(int event) {
        return events.getLong(event * WORDS + 2);
    }

    public long quantity(int event) {
        return events.getLong(event * WORDS + 3);
    }

    void addPart(FeedUpdateDecoder in) {
        position = Wire.positive(in.position());
        epoch = in.epoch();
        instrument = in.instrument();
        sequence = Wire.positive(in.sequence());
        timeMicros = in.timeMicros();
        FeedUpdateDecoder.EventsDecoder event = in.events();
        while (event.hasNext()) {
            event.next();
            events.addLong(Wire.eventKind(event.kindRaw()).ordinal() * 2L
                    + Wire.side(event.sideRaw()).ordinal());
            events.addLong(event.orderId());
            events.addLong(event.price());
            events.addLong(event.quantity());
        }
    }

    void clear() {
        events.clear();
    }
}
