package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.Hashing;
import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.resting.RestingOrders;
import halyard.orders.BustedOrders;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.Bust;
import halyard.orders.Notice;
import halyard.orders.OpenOrder;
import halyard.orders.Side;
import halyard.orders.Trail;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Undoes trades, and remembers which, so that none is undone twice. */
final class Busts {
    private record Trade(int instrument, long sequence, int index) {}

    private final RestingOrders resting;
    private final Steps steps;
    private final Trail trail = new Trail();

    /** The sequence number that each one's bust took. */
    private final Map<Trade, Long> busted = new LinkedHashMap<>();

    private long hash;

    Busts(RestingOrders resting, Steps steps) {
        this.resting = resting;
        this.steps = steps;
    }

    void bust(long book, Bust bust, int featureLevel) {
        var trade = new Trade(bust.instrument(), bust.sequence(), bust.index());
        Long first = busted.get(trade);
        if (first != null) {
            steps.listener.onNotice(new Notice.RepeatedBust(bust.instrument(), Book.sequence(book), first));
        } else if (bust.sequence() > Book.sequence(book)
                || hasFilledLess(bust, bust.buyer())
                || hasFilledLess(bust, bust.seller())
                || bust.buyer().orderId() == bust.seller().orderId()) {
            steps.decline(bust.instrument(), Notice.Reason.NO_SUCH_TRADE);
        } else {
            undo(book, bust, bust.buyer(), Side.BUY);
            undo(book, bust, bust.seller(), Side.SELL);
            long sequence = resting.advanceSequence(bust.instrument(), book, 1);
            remember(trade, sequence);
            BustedOrders orders = featureLevel >= FeatureLevel.DESCRIBED_BUSTS
                    ? new BustedOrders(describe(bust, bust.buyer()), describe(bust, bust.seller()))
                    : null;
            steps.listener.onBust(bust, sequence, orders);
        }
    }

    long hash() {
        return hash;
    }

    void write(ByteWriter out) {
        out.writeVarLong(busted.size());
        busted.forEach((trade, sequence) -> {
            out.writeVarLong(trade.instrument);
            out.writeVarLong(trade.sequence);
            out.writeVarLong(trade.index);
            out.writeVarLong(sequence);
        });
    }

    void read(ByteReader in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            remember(new Trade(in.readVarInt(), in.readVarLong(), in.readVarInt()), in.readVarLong());
        }
    }

    private boolean hasFilledLess(Bust bust, MarketControl.Party party) {
        int order = find(bust, party);
        return order != NONE && Order.filledQuantity(resting.table().at(order)) < bust.quantity();
    }

    /** What an order has open stays, so its total falls too. */
    private void undo(long book, Bust bust, MarketControl.Party party, Side side) {
        int order = find(bust, party);
        if (order != NONE) {
            long at = resting.table().at(order);
            resting.trails().read(at, trail);
            resting.resize(
                    resting.ladderOf(book, at),
                    order,
                    at,
                    Order.openQuantity(at),
                    Order.filledQuantity(at) - bust.quantity(),
                    resting.terms().reserve(at));
            trail.value.subtract(bust.price(), bust.quantity());
            resting.trails().extend(at, trail.latestId, trail.value);
        }
        resting.exposures().undoTrade(bust, party, side);
    }

    private @Nullable OpenOrder describe(Bust bust, MarketControl.Party party) {
        int order = find(bust, party);
        if (order == NONE) {
            return null;
        }
        var state = new OpenOrder();
        resting.read(order, state);
        return state;
    }

    private int find(Bust bust, MarketControl.Party party) {
        return resting.index().findOrderOrQuote(party.account(), bust.instrument(), party.id(), party.orderId());
    }

    private void remember(Trade trade, long sequence) {
        busted.put(trade, sequence);
        hash += Hashing.hash(Hashing.hash(Hashing.hash(trade.instrument) + trade.sequence) + trade.index)
                * (2 * sequence + 1);
    }
}
