package halyard.web.market;

import halyard.gateway.base.Position;
import halyard.gateway.feed.PublicBook;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Side;
import halyard.runtime.SharedBudget;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import java.util.List;

/** One instrument's price levels. */
final class BookView extends FeedView {
    /** Also keeps a level's quantity, at 10^12 lots an order, within a long. */
    static final int MAX_ORDERS_IN_ALL_BOOKS = 1_000_000;

    private final Instrument instrument;
    private final SharedBudget.Part budget;
    private PublicBook book = new PublicBook();
    private long snapshotPosition;
    private long updatedPosition = Position.NONE;
    private long sequence;
    private boolean hasSnapshot;

    BookView(GatewayCore core, Instrument instrument, int shard, SharedBudget.Part budget, Runnable onClosed) {
        super(core, shard, onClosed);
        this.instrument = instrument;
        this.budget = budget;
        session.feed.subscribe(0, new int[] {instrument.id()}, List.of(), true);
    }

    JsonOut describe(int levels) {
        JsonOut out = JsonOut.of("depth")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("position", position())
                .wide("sequence", sequence);
        describe(out.array("bids"), Side.BUY, levels);
        describe(out.array("asks"), Side.SELL, levels);
        return out;
    }

    @Override
    long position() {
        return Math.max(snapshotPosition, super.position());
    }

    /** A position can have many updates, so only the feed's own position shows its end. */
    @Override
    boolean isWhole() {
        return hasSnapshot && super.position() >= updatedPosition;
    }

    @Override
    void clear() {
        budget.add(-book.size());
        book = new PublicBook();
        sequence = 0;
    }

    @Override
    public void onSnapshot(ViewPart part) {
        if (part.shard != shard || hasGivenUp()) {
            return;
        }
        if (part.first) {
            clear();
        }
        for (int i = 0; i < part.sequences.size(); i++) {
            sequence = part.sequences.instrument(i) == instrument.id() ? part.sequences.sequence(i) : sequence;
        }
        for (int i = 0; i < part.orderCount; i++) {
            book.add(part.order(i));
        }
        count(part.orderCount);
        snapshotPosition = part.position;
        hasSnapshot = part.last;
        answerWaiting();
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        if (hasGivenUp()) {
            return;
        }
        int before = book.size();
        book.apply(update);
        count(book.size() - before);
        updatedPosition = update.position();
        sequence = update.sequence();
    }

    private void count(int moreOrders) {
        budget.add(moreOrders);
        if (moreOrders > 0 && budget.free() < 0) {
            giveUp();
        }
    }

    private void describe(JsonOut out, Side side, int count) {
        for (PublicBook.Level level : book.bestLevels(side, count)) {
            out.object()
                    .decimal("price", instrument.tick(), level.price())
                    .decimal("quantity", instrument.lot(), level.quantity())
                    .integer("orders", level.orders())
                    .end();
        }
        out.end();
    }
}
