package halyard.events;

import halyard.orders.BookChange;
import halyard.orders.FeedNotice;
import halyard.orders.Fill;
import halyard.orders.KeptPrice;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TradeId;
import org.jspecify.annotations.Nullable;

/** What the public may know of an event: never an account, a client ID, a parked stop, a reserve or a call's end. */
public final class PublicEvents {
    /** Takes the changes to the visible book, in order. */
    public interface Book {
        /** The order joins the back of its level. */
        void add(long orderId, Side side, long price, long quantity, long priority);

        void remove(long orderId, Side side);

        /** The order keeps its place. */
        void resize(long orderId, Side side, long quantity);

        /** A resting order trades at most what it shows, and leaves if that is all. */
        void trade(long orderId, Side side, long price, long quantity);
    }

    private PublicEvents() {}

    /** Whether the event is part of a step, and so of the update of a sequence number. */
    public static boolean isSequenced(EventReader event) {
        return event.kind != EventKind.CONTROL && event.kind != EventKind.EPOCH_START;
    }

    /** The event must be {@linkplain #isSequenced sequenced}. */
    public static void apply(EventReader event, Book book) {
        Result result = event.result;
        boolean isMoved = result.change == BookChange.MOVED;
        if (event.kind == EventKind.FILL) {
            applyFill(event.fill, result.side.opposite(), book);
        } else if (event.kind == EventKind.CUT) {
            applyCut(event.cut.order, book);
        } else if (isMoved || result.change == BookChange.REMOVED) {
            book.remove(result.orderId, result.side);
        } else if (result.change == BookChange.RESIZED) {
            book.resize(result.orderId, result.side, result.details.shownOf(result.openQuantity));
        }
        if (event.endsStep && (isMoved || result.change == BookChange.ADDED)) {
            long price = result.details.exists ? result.details.price : event.action.price;
            long priority = result.details.exists ? result.details.priority : result.sequence;
            book.add(result.orderId, result.side, price, result.details.shownOf(result.openQuantity), priority);
        }
    }

    /** Null unless the event is a bust, a correction of the last price or a public notice. */
    public static @Nullable FeedNotice noticeOf(EventReader event) {
        if (event.kind == EventKind.BUST) {
            MarketControl.Bust bust = event.bust();
            var trade = new TradeId(bust.instrument(), bust.sequence(), bust.index());
            return notice(
                    event,
                    bust.instrument(),
                    event.result.sequence,
                    new FeedNotice.Bust(trade, bust.price(), bust.quantity()));
        }
        if (event.kind == EventKind.CONTROL
                && event.control instanceof MarketControl.CorrectPrice price
                && price.kept() == KeptPrice.LAST) {
            return notice(event, price.instrument(), 0, new FeedNotice.CorrectedLastPrice(price.right()));
        }
        if (event.kind != EventKind.CONTROL || !(event.control instanceof Notice told)) {
            return null;
        }
        if (told instanceof Notice.OfficialPrice official) {
            var price = new FeedNotice.OfficialPrice(official.kind(), official.price(), official.volume());
            return new FeedNotice(
                    event.position, event.epoch, official.timeMicros(), told.instrument(), told.sequence(), price);
        }
        FeedNotice.News news = newsOf(told);
        return news == null ? null : notice(event, told.instrument(), told.sequence(), news);
    }

    private static FeedNotice.@Nullable News newsOf(Notice notice) {
        if (notice instanceof Notice.Indicative now) {
            return new FeedNotice.Indicative(now.price(), now.demand(), now.supply(), now.bid(), now.offer());
        }
        return notice instanceof Notice.Delisting ? new FeedNotice.Delisting() : null;
    }

    private static FeedNotice notice(EventReader event, int instrument, long sequence, FeedNotice.News news) {
        return new FeedNotice(event.position, event.epoch, event.timeMicros, instrument, sequence, news);
    }

    private static void applyFill(Fill fill, Side side, Book book) {
        OrderDetails maker = fill.makerDetails;
        // An uncross may take more than is shown. Showing just that much first keeps every subscriber's book right.
        if (maker.exists && maker.shownBefore == 0) {
            book.add(fill.makerOrderId, side, fill.price, fill.quantity, 0);
        } else if (maker.exists && maker.shownBefore < fill.quantity) {
            book.resize(fill.makerOrderId, side, fill.quantity);
        }
        book.trade(fill.makerOrderId, side, fill.price, fill.quantity);
        if (maker.exists && maker.shownBefore <= fill.quantity && maker.shownOf(fill.makerOpenQuantity) > 0) {
            book.add(fill.makerOrderId, side, maker.price, maker.shownOf(fill.makerOpenQuantity), maker.priority);
        }
    }

    private static void applyCut(OpenOrder order, Book book) {
        if (order.openQuantity == 0) {
            book.remove(order.orderId, order.side);
        } else {
            book.resize(order.orderId, order.side, order.details.shownOf(order.openQuantity));
        }
    }
}
