package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.BookChange;
import halyard.orders.OrderTerms;
import halyard.referencebook.ReferenceBook;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works out the events that the feed must show for a ruling. */
final class ShownEvents {
    private final List<FeedEvent> events = new ArrayList<>(2);
    private final ReferenceBook book;

    /** Icebergs as the ruling's earlier trades left them. */
    private @Nullable Map<Long, RestingOrder> traded;

    private ShownEvents(ReferenceBook book) {
        this.book = book;
    }

    /** The book is as it was before the ruling. */
    static List<FeedEvent> of(Ruling ruling, ReferenceBook book) {
        var shown = new ShownEvents(book);
        RestingOrder order = ruling.order();
        BookChange change = ruling.change();
        if (order != null && change != BookChange.NONE && change != BookChange.ADDED) {
            shown.shrink(change == BookChange.RESIZED ? order : order.withOpen(0));
        }
        int trades = 0;
        for (Ruling.Cut cut : ruling.cuts()) {
            while (trades < cut.tradesBefore()) {
                shown.trade(ruling.trades().get(trades++));
            }
            shown.shrink(cut.order());
        }
        while (trades < ruling.trades().size()) {
            shown.trade(ruling.trades().get(trades++));
        }
        if (order != null && (change == BookChange.ADDED || change == BookChange.MOVED)) {
            shown.add(FeedEventCode.ADD, order, order.price(), order.shown());
        }
        return shown.events;
    }

    private void shrink(RestingOrder order) {
        add(order.open() == 0 ? FeedEventCode.REMOVE : FeedEventCode.RESIZE, order, 0, order.shown());
    }

    private void trade(Ruling.Trade trade) {
        RestingOrder maker = trade.maker();
        long shownBefore = shownBefore(maker);
        if (shownBefore == 0) {
            add(FeedEventCode.ADD, maker, trade.price(), trade.quantity());
        } else if (shownBefore < trade.quantity()) {
            add(FeedEventCode.RESIZE, maker, 0, trade.quantity());
        }
        add(FeedEventCode.TRADE, maker, trade.price(), trade.quantity());
        if (shownBefore <= trade.quantity() && maker.isPublic()) {
            add(FeedEventCode.ADD, maker, maker.price(), maker.shown());
        }
    }

    /** Of an order that hides nothing, it is as good as endless. */
    private long shownBefore(RestingOrder after) {
        if (after.instructions().peak() == OrderTerms.NO_PEAK) {
            return after.isMarket() ? 0 : Long.MAX_VALUE;
        }
        traded = traded == null ? new HashMap<>() : traded;
        return Objects.requireNonNullElseGet(
                        traded.put(after.id(), after), () -> Objects.requireNonNull(book.find(after.id())))
                .shown();
    }

    private void add(FeedEventCode kind, RestingOrder order, long price, long quantity) {
        events.add(new FeedEvent(kind, order.id(), order.side(), price, quantity));
    }
}
