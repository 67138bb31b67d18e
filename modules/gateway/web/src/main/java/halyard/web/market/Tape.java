package halyard.web.market;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Cursor;
import halyard.gateway.core.streams.FeedUpdate;
import halyard.orders.Side;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** The latest trades of each instrument of one shard. A gateway stores none, so it starts by reading back a stretch. */
final class Tape extends FeedView {
    static final int TRADES_KEPT = 100;

    private static final long LOOK_BACK_POSITIONS = 500_000;

    private record Trade(long sequence, int index, long timeMicros, long price, long quantity, Side takerSide) {}

    private final int[] instruments;
    /** Newest first. */
    private final Int2ObjectHashMap<ArrayDeque<Trade>> trades = new Int2ObjectHashMap<>();

    private long afterPosition;
    /** Where the shard was when the reading began. */
    private long startPosition = Session.NO_POSITION;

    private boolean insideUpdate;

    Tape(GatewayCore core, int shard, int[] instruments, Runnable onClosed) {
        super(core, shard, onClosed);
        this.instruments = instruments;
        Arrays.stream(instruments).forEach(instrument -> trades.put(instrument, new ArrayDeque<>(0)));
    }

    boolean follows(Instrument instrument) {
        return trades.containsKey(instrument.id());
    }

    JsonOut describe(Instrument instrument, int limit) {
        JsonOut out = JsonOut.of("trades")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("after_position", afterPosition)
                .wide("position", position())
                .array("trades");
        Iterator<Trade> newest = trades.get(instrument.id()).iterator();
        for (int i = 0; i < limit && newest.hasNext(); i++) {
            Trade trade = newest.next();
            out.object()
                    .wide("sequence", trade.sequence)
                    .integer("fill_index", trade.index)
                    .wide("time_micros", trade.timeMicros)
                    .decimal("price", instrument.tick(), trade.price)
                    .decimal("quantity", instrument.lot(), trade.quantity)
                    .name("taker_side", trade.takerSide)
                    .end();
        }
        return out.end();
    }

    @Override
    void prepare() {
        if (startPosition == Session.NO_POSITION && session.reportPosition(shard) != Session.NO_POSITION) {
            startPosition = session.reportPosition(shard);
            afterPosition = Math.max(0, startPosition - LOOK_BACK_POSITIONS);
            var cursor = new Cursor(shard, afterPosition, 0, core.era(shard), afterPosition);
            session.subscribe(0, instruments, List.of(cursor), false);
        }
    }

    @Override
    boolean isWhole() {
        return startPosition != Session.NO_POSITION && position() >= startPosition && !insideUpdate;
    }

    @Override
    void clear() {
        trades.values().forEach(ArrayDeque::clear);
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        insideUpdate = !update.last;
        for (int i = 0; i < update.eventCount; i++) {
            if (update.event(i).kind == FeedUpdate.Kind.TRADE) {
                add(update, update.event(i));
            }
        }
    }

    private void add(FeedUpdate update, FeedUpdate.Event event) {
        ArrayDeque<Trade> latest = trades.get(update.instrument);
        Trade previous = latest.peekFirst();
        int index = previous != null && previous.sequence == update.sequence ? previous.index + 1 : 0;
        if (latest.size() == TRADES_KEPT) {
            latest.removeLast();
        }
        latest.addFirst(new Trade(
                update.sequence, index, update.timeMicros, event.price, event.quantity, event.side.opposite()));
    }
}
