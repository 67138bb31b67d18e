package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.Action;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.referencebook.RestingOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells whether a step that the rules don't give may be due to an order whose terms the record doesn't have. */
record HiddenOrders(KnownBook book, Step step, SeenAck ack) {
    static boolean mayExplain(KnownBook book, Step step, @Nullable List<FeedEvent> feed) {
        var hidden = new HiddenOrders(book, step, step.acked.get(0).ack());
        return !book.isWhole
                && (hidden.namesOne() || hidden.meetsOne(feed))
                && step.acked.get(0).candidates().stream().anyMatch(terms -> hidden.keepsTo(terms, feed));
    }

    private boolean namesOne() {
        if (ack.outcome == Outcome.REFUSED_NO_OPEN_ORDER) {
            return book.mayBeAnonymousQuote(step.refSequence); // No amendment reaches a quote.
        }
        if (!(ack.hasRef() || ack.isOfQuote()) || ack.orderId == 0 || ack.orderId >= step.sequence) {
            return false;
        }
        RestingOrder order = book.find(ack.orderId);
        return order == null
                ? step.refSequence == 0 || book.hasLostSightOf(ack.orderId)
                : KnownBook.isAnonymous(order) || (order.filled() > 0 && order.id() <= book.lastUnknownTradeBusted);
    }

    private boolean meetsOne(@Nullable List<FeedEvent> feed) {
        if (feed == null || ack.outcome == Outcome.CANCELLED_SELF_TRADE) {
            return book.orders.firstOf(Side.BUY, KnownBook.NOBODY.account()) != null
                    || book.orders.firstOf(Side.SELL, KnownBook.NOBODY.account()) != null;
        }
        return feed.stream()
                .map(event -> book.find(event.orderId()))
                .anyMatch(order -> order != null && KnownBook.isAnonymous(order));
    }

    /** Whatever a new order meets, it trades within its limit, and the feed shows the rest as it was sent. */
    private boolean keepsTo(Terms terms, @Nullable List<FeedEvent> feed) {
        if (ack.hasRef() || ack.isOfQuote()) {
            return feed == null || leavesAsAcked(terms, feed);
        }
        var order = new Action();
        terms.restore(ack, order);
        OrderTerms asked = order.terms();
        boolean keepsAll = ack.outcome == Outcome.RESTED && asked.selfTrade == SelfTradeMode.CANCEL_INCOMING;
        long missing = order.quantity - ack.openQuantity - ack.filledQuantity;
        if (missing < 0 || (keepsAll && missing > 0)) {
            return false;
        }
        if (feed == null) {
            return true;
        }
        List<FeedEvent> trades = feed.stream()
                .filter(event -> event.kind() == FeedEventCode.TRADE)
                .toList();
        long shown = asked.peak == OrderTerms.NO_PEAK
                ? ack.openQuantity
                : Math.min(asked.peak - ack.filledQuantity % asked.peak, ack.openQuantity);
        var added = new FeedEvent(FeedEventCode.ADD, step.sequence, order.side, order.price, shown);
        return trades.stream().mapToLong(FeedEvent::quantity).sum() == ack.filledQuantity
                && trades.stream().allMatch(trade -> accepts(order, trade.price()))
                && eventsOfItsOrder(feed).equals(shown == 0 ? List.of() : List.of(added));
    }

    /** The feed shows no more of an amended order than is open, and a move goes to the price that was sent. */
    private boolean leavesAsAcked(Terms terms, List<FeedEvent> feed) {
        RestingOrder before = book.find(ack.orderId);
        long shown = before != null && before.isPublic() ? before.shown() : 0;
        boolean mustShow = shown > 0 && ack.openQuantity > 0;
        for (FeedEvent event : eventsOfItsOrder(feed)) {
            if (event.kind() == FeedEventCode.ADD && ack.form == SeenAck.Form.PLAIN && event.price() != terms.price()) {
                return false;
            }
            shown = event.quantity();
        }
        return shown <= ack.openQuantity && (shown > 0 || !mustShow);
    }

    private List<FeedEvent> eventsOfItsOrder(List<FeedEvent> feed) {
        return feed.stream().filter(event -> event.orderId() == ack.orderId).toList();
    }

    private static boolean accepts(Action order, long price) {
        return order.price == Action.MARKET_PRICE
                || (order.side == Side.BUY ? price <= order.price : price >= order.price);
    }
}
