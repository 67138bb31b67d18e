package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.Outcome;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** The matching rules. They only read the book, so a caller may ask what an action would do. */
public final class MatchingRules {
    private final ReferenceBook book;
    private final @Nullable RestingOrder obstacle;
    private final long maxTrades;
    private final Band band;

    public MatchingRules(ReferenceBook book) {
        this(book, null, Long.MAX_VALUE);
    }

    /**
     * For a caller that tests a claim about an action.
     *
     * @param obstacle a resting order to be taken for one of the acting account's
     * @param maxTrades a ruling that needs more is cut short at one more, and is of no other use
     */
    public MatchingRules(ReferenceBook book, @Nullable RestingOrder obstacle, long maxTrades) {
        this(book, obstacle, maxTrades, Band.ANY);
    }

    private MatchingRules(ReferenceBook book, @Nullable RestingOrder obstacle, long maxTrades, Band band) {
        this.book = book;
        this.obstacle = obstacle;
        this.maxTrades = maxTrades;
        this.band = band;
    }

    public MatchingRules within(Band prices) {
        return new MatchingRules(book, obstacle, maxTrades, prices);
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
        boolean postOnly = action.timeInForce == TimeInForce.POST || action.timeInForce == TimeInForce.DAY_POST;
        long limit = action.price == Action.MARKET_PRICE ? band.endFor(action.side) : action.price;
        var order = new RestingOrder(sequence, sequence, owner, action.side, postOnly, limit, action.quantity, 0);
        if (action.reservation) {
            return Ruling.withoutTrades(Outcome.CANCELLED_ON_ARRIVAL, BookChange.NONE, order.withOpen(0));
        }
        if (refusal != null) {
            return Ruling.withoutTrades(refusal, BookChange.NONE, order.withOpen(0));
        }
        if (postOnly && wouldCross(order)) {
            return Ruling.withoutTrades(Outcome.REFUSED_WOULD_CROSS, BookChange.NONE, order.withOpen(0));
        }
        if (wouldTradeOutsideBand(order)) {
            return Ruling.withoutTrades(Outcome.REFUSED_PRICE_BAND, BookChange.NONE, order.withOpen(0));
        }
        if (action.timeInForce == TimeInForce.FOK && !book.canFill(order, obstacle)) {
            return Ruling.withoutTrades(Outcome.CANCELLED_UNFILLED, BookChange.NONE, order.withOpen(0));
        }
        boolean mayRest = action.price != Action.MARKET_PRICE
                && (postOnly || action.timeInForce == TimeInForce.GTC || action.timeInForce == TimeInForce.DAY);
        return match(order, mayRest, BookChange.ADDED, BookChange.NONE);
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
        if (wouldTradeOutsideBand(moved)) {
            return Ruling.withoutTrades(Outcome.REFUSED_PRICE_BAND, BookChange.NONE, order);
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
            if (!taker.crosses(maker) || trades.size() > maxTrades) {
                break;
            }
            if (maker.owner().account() == taker.owner().account() || maker.equals(obstacle)) {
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

    private boolean wouldTradeOutsideBand(RestingOrder order) {
        RestingOrder best = book.best(order.side().opposite());
        return best != null && order.crosses(best) && !band.holds(best.price());
    }

    private boolean wouldCross(RestingOrder order) {
        RestingOrder best = book.best(order.side().opposite());
        return best != null && order.crosses(best);
    }
}
