package halyard.gateway.reports;

import halyard.events.PublicEvents;
import halyard.orders.Side;
import java.util.Arrays;

/** Gathers a step's public events into a {@link FeedUpdate}. */
public final class UpdateBuilder implements PublicEvents.Book {
    private final FeedUpdate update = new FeedUpdate();
    private final Encodings encodings = Encodings.ofOne();
    private long[] words = new long[FeedUpdate.HEAD_WORDS + FeedUpdate.EVENT_WORDS];
    private int end = FeedUpdate.HEAD_WORDS;
    private int fillIndex;

    /** For the next trade. It can't count them, since a scan may start in the middle of a step. */
    void setFillIndex(int index) {
        fillIndex = index;
    }

    @Override
    public void add(long orderId, Side side, long price, long quantity, long priority) {
        append(FeedUpdate.Kind.ADD, orderId, side, price, quantity, priority);
    }

    @Override
    public void remove(long orderId, Side side) {
        append(FeedUpdate.Kind.REMOVE, orderId, side, 0, 0, 0);
    }

    @Override
    public void resize(long orderId, Side side, long quantity) {
        append(FeedUpdate.Kind.RESIZE, orderId, side, 0, quantity, 0);
    }

    @Override
    public void trade(long orderId, Side side, long price, long quantity) {
        append(FeedUpdate.Kind.TRADE, orderId, side, price, quantity, fillIndex);
    }

    /** Takes the events that have gathered. The update is valid until the next call. */
    public FeedUpdate finish(long position, int epoch, long timeMicros, int instrument, long sequence, boolean isLast) {
        words[0] = position;
        words[1] = sequence;
        words[2] = timeMicros;
        words[3] = (long) epoch << 32 | (long) instrument << 1 | (isLast ? 1 : 0);
        encodings.clear();
        update.wrap(words, 0, end, encodings, 0);
        end = FeedUpdate.HEAD_WORDS;
        return update;
    }

    private void append(FeedUpdate.Kind kind, long orderId, Side side, long price, long quantity, long priority) {
        if (end + FeedUpdate.EVENT_WORDS > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        words[end++] = orderId;
        words[end++] = price;
        words[end++] = quantity;
        words[end++] = priority << 3 | (long) kind.ordinal() << 1 | side.ordinal();
    }
}
