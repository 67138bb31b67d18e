package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.orders.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A feed update, or one part of a long one. */
final class SeenUpdate extends Sighting {
    private static final FeedEventCode[] KINDS = {
        FeedEventCode.ADD, FeedEventCode.REMOVE, FeedEventCode.RESIZE, FeedEventCode.TRADE
    };
    private static final int FIELDS = 4;

    boolean last;
    /** For each event: kind and side, order ID, price and quantity. */
    private long[] fields = new long[FIELDS];

    private int length;

    void read(FeedUpdateDecoder update) {
        stamp.set(update.instrument(), update.sequence(), update.position(), update.epoch(), update.timeMicros());
        last = update.lastRaw() != 0;
        FeedUpdateDecoder.EventsDecoder events = update.events();
        resize(events.count() * FIELDS);
        for (int i = 0; i < length; i += FIELDS) {
            events.next();
            fields[i] = ByteReader.constant(KINDS, events.kindRaw()).ordinal() * 2L
                    | ByteReader.constant(Wire.SIDES, events.sideRaw()).ordinal();
            fields[i + 1] = events.orderId();
            fields[i + 2] = events.price();
            fields[i + 3] = events.quantity();
        }
    }

    @Override
    void codeBody(Coder coder) {
        int shape = coder.integer((length / FIELDS) << 1 | (last ? 1 : 0));
        last = (shape & 1) != 0;
        resize((shape >>> 1) * FIELDS);
        for (int i = 0; i < length; i += FIELDS) {
            fields[i] = coder.number(fields[i]);
            fields[i + 1] = coder.near(stamp.sequence, fields[i + 1]);
            fields[i + 2] = coder.number(fields[i + 2]);
            fields[i + 3] = coder.number(fields[i + 3]);
        }
    }

    /** Adds a later part of the same update. */
    void append(SeenUpdate part) {
        int start = length;
        resize(length + part.length);
        System.arraycopy(part.fields, 0, fields, start, part.length);
    }

    List<FeedEvent> events() {
        var events = new ArrayList<FeedEvent>(length / FIELDS);
        for (int i = 0; i < length; i += FIELDS) {
            int code = (int) fields[i];
            events.add(
                    new FeedEvent(KINDS[code >> 1], fields[i + 1], Wire.SIDES[code & 1], fields[i + 2], fields[i + 3]));
        }
        return events;
    }

    /** The fullest first. Subscribers' versions of an update come in no set order, and a verdict must not depend on it. */
    static int compare(SeenUpdate one, SeenUpdate other) {
        return one.length != other.length
                ? Integer.compare(other.length, one.length)
                : Arrays.compare(one.fields, 0, one.length, other.fields, 0, other.length);
    }

    boolean sameEventsAs(SeenUpdate other) {
        return Arrays.equals(fields, 0, length, other.fields, 0, other.length);
    }

    @Override
    boolean showsTrade() {
        return events().stream().anyMatch(event -> event.kind() == FeedEventCode.TRADE);
    }

    @Override
    public String toString() {
        return "the feed update at " + stamp + " " + events();
    }

    private void resize(int newLength) {
        if (newLength > fields.length) {
            fields = Arrays.copyOf(fields, Math.max(newLength, 2 * fields.length));
        }
        length = newLength;
    }
}
