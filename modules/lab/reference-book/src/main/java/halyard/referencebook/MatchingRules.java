package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.Outcome;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The matching rules. They only read the book, so a caller may ask what an action would do. */
public final class MatchingRules {
    private final ReferenceBook book;
    private final Predicate<RestingOrder> isOwn;

    /** {@code isOwn} says whether a resting order belongs to the acting account. */
    public MatchingRules(ReferenceBook book, Predicate<RestingOrder> isOwn) {
        this.book = book;
        this.isOwn = isOwn;
    }

    /** Rules on an action. {@code named} is the open order that its ref ID names, if there is one. */
    public Ruling decide(Action action, long sequence, @Nullable RestingOrder named) {
        return decide(action, sequence, named, null);
    }

    /** The same, when an operator's settings may call for a refusal. A reservation or a missing order goes first. */
    public Ruling decide(Action action, long sequence, @Nullable RestingOrder named, @Nullable Outcome refusal) {
        if (action.kind == ActionKind.NEW) {
            return place(action, sequence, refusal);
        }
        if (action.kind == ActionKind.CANCEL && action.reservation) {
            return Ruling.withoutTrades(Outcome.RESERVED, BookChange.NONE, null);
        }
        if (named == null) {
            return Ruling.withoutTrades(Outcome.REFUSED_NO_OPEN_ORDER, BookChange.NONE, null);
        }
        if (refusal != null) {
            return Ruling.withoutTrades(refusal, BookChange.NONE, named);
        }
        if (action.kind == ActionKind.REPLACE) {
            return replace(named, action, sequence);
        }
        return shrink(named, action.kind == ActionKind.CANCEL ? 0 : named.open() - action.quantity);
    }

    private Ruling place(Action action, long sequence, @Nullable Outcome refusal) {
        var owner = new RestingOrder.Owner(action.account, action.session, action.clientId.copy());
        boolean postOnly = action.timeInForce == TimeInForce.POST;
        var order =
                new RestingOrder(sequence, sequence, owner, action.side, postOnly, action.price, action.quantity, 0);
        if (action.reservation) {
            return Ruling.withoutTrades(Outcome.CANCELLED_ON_ARRIVAL, BookChange.NONE, order.withOpen(0));
        }
        if (refusal != null) {
            return Ruling.withoutTrades(refusal, BookChange.NONE, order.withOpen(0));
        }
        if (postOnly && wouldCross(order)) {
            return Ruling.withoutTrades(Outcome.REFUSED_WOULD_CROSS, BookChange.NONE, order.withOpen(0));
        }
        boolean mayRest = action.price != Action.MARKET_PRICE && (postOnly || action.timeInForce == TimeInForce.GTC);
        Ruling ruling = match(order, mayRest, BookChange.ADDED, BookChange.NONE);
        if (action.timeInForce == TimeInForce.FOK && ruling.outcome() != Outcome.TRADED) {
            return Ruling.withoutTrades(Outcome.CANCELLED_UNFILLED, BookChange.NONE, order.withOpen(0));
        }
        return ruling;
    }

    private Ruling replace(RestingOrder order, Action action, long sequence) {
        long open = action.quantity - order.filled();
        if (open <= 0 || (action.price == order.price() && open <= order.open())) {
            return shrink(order, open);
        }
        RestingOrder moved = order.movedTo(sequence, action.price, open);
        if (order.postOnly() && wouldCross(moved)) {
            return Ruling.withoutTrades(Outcome.REFUSED_WOULD_CROSS, BookChange.NONE, order);
        }
        return match(moved, true, BookChange.MOVED, BookChange.REMOVED);
    }

    private static Ruling shrink(RestingOrder order, long open) {
        return open > 0
                ? Ruling.withoutTrades(Outcome.RESTED, BookChange.RESIZED, order.withOpen(open))
                : Ruling.withoutTrades(Outcome.CANCELLED, BookChange.REMOVED, order.withOpen(0));
    }

    private Ruling match(RestingOrder incoming, boolean mayRest, BookChange ifItRests, BookChange ifItEnds) {
        var trades = new ArrayList<Ruling.Trade>();
        RestingOrder taker = incoming;
        for (RestingOrder maker : book.queue(taker.side().opposite())) {
            if (!taker.crosses(maker)) {
                break;
            }
            if (isOwn.test(maker)) {
                return new Ruling(Outcome.CANCELLED_SELF_TRADE, ifItEnds, taker.withOpen(0), trades);
            }
            long quantity = Math.min(taker.open(), maker.open());
            taker = taker.afterFill(quantity);
            trades.add(new Ruling.Trade(maker.afterFill(quantity), quantity, taker.open()));
            if (taker.open() == 0) {
                return new Ruling(Outcome.TRADED, ifItEnds, taker, trades);
            }
        }
        return mayRest
                ? new Ruling(Outcome.RESTED, ifItRests, taker, trades)
                : new Ruling(Outcome.CANCELLED_UNFILLED, ifItEnds, taker.withOpen(0), trades);
    }

    private boolean wouldCross(RestingOrder order) {
        RestingOrder best = book.best(order.side().opposite());
        return best != null && order.crosses(best);
    }
}
