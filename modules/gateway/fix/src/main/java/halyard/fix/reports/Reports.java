package halyard.fix.reports;

import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.fix.session.SharedCaches;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.orders.Name;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.StepKind;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns acks and fills into the steps of an order's life. The venue's ack says how an action ended, and its fills
 * follow. FIX says first that the order is new or replaced, then each fill, and last that its rest is cancelled.
 */
public final class Reports {
    private static final int MAX_TRADED_QUOTES = 1024;

    private record QuoteSide(int instrument, long orderId) {}

    private final SessionContext context;
    private final SharedCaches sharedCaches;
    private final Orders orders;
    private final ReportWriter writer;
    /** By shard, the order of the repeat that is being sent. A repeat tells of the past, so it changes no open order. */
    private final @Nullable Order[] repeated;
    /** By shard, the order of the latest step. A full cache may drop it between its fills, which don't describe it again. */
    private final @Nullable Order[] takers;

    /** The latest sides of quotes that have traded, in case of a bust. Any other event of a side describes it in full. */
    private final Map<QuoteSide, Order> tradedQuotes = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<QuoteSide, Order> eldest) {
            return size() > MAX_TRADED_QUOTES;
        }
    };

    public Reports(SessionContext context, Orders orders, ReportWriter writer) {
        sharedCaches = context.server().sharedCaches;
        this.orders = orders;
        this.writer = writer;
        this.context = context;
        repeated = new Order[context.shardCount()];
        takers = new Order[context.shardCount()];
    }

    public void onAck(EventReader event, boolean repeat) {
        Action action = event.action;
        Result result = event.result;
        if (action.isQuote()) {
            onQuoteSide(event);
            return;
        }
        if (action.kind == ActionKind.NEW) {
            onNew(event, repeat);
            return;
        }
        Name name = sharedCaches.name(action.account, action.instrument, action.refId);
        OrderTerms terms = result.details.terms;
        Order known = repeat ? null : find(name, result.orderId, terms);

        if (result.outcome.isRefusal() || result.outcome == Outcome.RESERVED) {
            Order named = result.openQuantity > 0 ? null : orders.anyNamed(name);
            onRefused(event, named);
            return;
        }
        long filled = result.fillCount == 0 ? result.filledQuantity : result.filledBefore;
        Order otherView = known == null && !result.trail.value.isKnown() ? orders.anyNamed(name) : null;
        Order order = known != null ? known : adopt(name, result.orderId, result.side, terms, event, repeat);
        if (otherView != null) {
            order.takeFillsFrom(otherView, filled);
        }
        order.follow(result.trail, filled);
        ClientId previousId = order.latestId;
        if (result.orderPrice != 0
                || result.cancelledQuantity != 0
                || (result.details.exists && action.kind == ActionKind.REDUCE)) {
            order.price = result.orderPrice;
            order.quantity = filled + result.openQuantity + result.cancelledQuantity;
        }
        if (event.stepKind == StepKind.TRIGGER) {
            order.price = action.price;
            order.setQuantities(filled, action.quantity - filled);
            writer.ack(event, order, ReportWriter.RESTATED, null);
        } else if (action.isByVenue()) {
            onVenueCancel(event, order);
        } else if (result.outcome == Outcome.CANCELLED) {
            order.end(Order.CANCELLED, result.filledQuantity);
            writer.ack(event, order, ReportWriter.CANCELLED, previousId);
        } else {
            order.latestId = action.clientId.copy();
            boolean replace = action.kind == ActionKind.REPLACE;
            order.price = replace ? action.price : order.price;
            order.setQuantities(filled, replace ? action.quantity - filled : result.openQuantity);
            writer.ack(event, order, ReportWriter.REPLACED, previousId);
            if (!repeat) {
                order.onAmended();
                orders.rename(order);
            }
        }
        afterStep(event, order, result.fillCount == 0, repeat);
    }

    /** {@code order} is the one that the amendment names or was meant for, if that says more than the event does. */
    public void onRefused(EventReader event, @Nullable Order order) {
        Action action = event.action;
        if (order == null) {
            Order meant = event.result.orderId == 0 ? orders.elsewhere(action, action.refId) : null;
            writer.refusedAmendment(event, null, meant);
        } else if (order.name.account == action.account && order.name.instrument == action.instrument) {
            writer.refusedAmendment(event, order, null);
        } else {
            writer.refusedAmendment(event, null, order);
        }
    }

    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        Name name = sharedCaches.name(own.account, event.action.instrument, own.orderName);
        OrderTerms terms = (own.maker ? event.fill.makerDetails : event.result.details).terms;
        Order order = repeat ? repeated[context.shardOf(name.instrument)] : find(name, own.orderId, terms);
        if (order == null && !repeat && !own.maker) {
            Order taker = takers[context.shardOf(name.instrument)];
            order = taker != null && taker.id == own.orderId && taker.name.equals(name) ? taker : null;
        }
        if (order == null) {
            order = adopt(name, own.orderId, own.side, terms, event, repeat);
        }
        if (own.maker) {
            order.follow(event.fill.makerTrail, event.fill.makerFilledQuantity - event.fill.quantity);
        } else if (own.index == 0 && event.action.hasRef()) {
            // The order's own session has had no ack, if the replace was another's.
            order.follow(event.result.trail, event.result.filledBefore);
            order.latestId = event.action.isByVenue() ? order.latestId : event.action.clientId.copy();
            order.quantity = event.action.quantity;
        }
        order.price = own.maker ? event.fill.makerPrice() : event.price();
        if (!own.maker
                && terms.selfTrade == SelfTradeMode.DECREMENT
                && own.filledQuantity + own.openQuantity < order.quantity) {
            order.setQuantities(own.filledQuantity - event.fill.quantity, own.openQuantity + event.fill.quantity);
            writer.decremented(event, order, own.index);
        }
        order.setQuantities(own.filledQuantity, own.openQuantity);
        order.addFill(event.fill.price, event.fill.quantity);
        writer.fill(event, order, own);
        afterStep(event, order, !own.maker && own.index == event.result.fillCount - 1, repeat);
    }

    /** A side that its own session's next quote has replaced gets no report. */
    public void onCut(EventReader event) {
        OpenOrder after = event.cut.order;
        boolean isOwnRequote = event.cutCause() == CancelCause.REQUOTE && after.session == event.action.session;
        if (isOwnRequote && tradedQuotes.isEmpty()) {
            return;
        }
        Name name = sharedCaches.name(after.account, after.instrument, after.clientId);
        Order known = find(name, after.orderId, after.details.terms);
        if (known == null && isOwnRequote) {
            return;
        }
        Order order = known != null ? known : adopt(name, after.orderId, after.side, after.details.terms, event, false);
        order.follow(after.trail, after.filledQuantity);
        order.price = after.price;
        order.setQuantities(after.filledQuantity, after.openQuantity > 0 ? after.openQuantity : event.cut.quantity);
        if (after.openQuantity == 0) {
            order.end(Order.CANCELLED, after.filledQuantity);
        }
        if (!isOwnRequote) {
            writer.cut(event, order);
        }
        afterStep(event, order, false, false);
    }

    /** {@code queried} is the venue's answer about an order that the event doesn't have. */
    public void onBust(EventReader event, OwnFill own, @Nullable Order queried) {
        Name name = sharedCaches.name(own.account, event.action.instrument, own.orderName.copy());
        Order known = undoFill(event, name, own.orderId);
        OpenOrder open = event.bustedOrders == null ? null : event.bustedOrders.of(own.side);
        Order order = open == null ? queried : Order.asQueried(name, own.side, OrderStatus.OPEN, open, event.position);
        // Before level 7, the venue can only say how the order is now.
        if (known != null && event.bustedOrders == null && (queried == null || !isOutdated(known, queried))) {
            order = known;
        }
        if (order == null || order.id != own.orderId) {
            order = new Order(name, own.orderId, own.side, event.position);
            order.status = Order.CALCULATED;
        }
        writer.bust(event, order, own);
        // What only this connection knows must not decide it, or a replay would have a new ExecID.
        if ((queried != null ? queried : order).quantity != Order.UNKNOWN && order.quantity != Order.UNKNOWN) {
            writer.restatedByBust(event, order, own);
        }
    }

    /** For a bust from before level 7, whose order has been found in the history. */
    public void onRecalledBust(EventReader event, OwnFill own, Order recalled, Order queried) {
        undoFill(event, recalled.name, own.orderId);
        writer.bust(event, recalled, own);
        // Before level 7 such an order got no restatement, so the client might take one as news.
        if (queried.status != Order.CANCELLED && queried.status != Order.EXPIRED) {
            writer.restatedByBust(event, recalled, own);
        }
    }

    /** Returns the order, if the session's reports have followed it. */
    private @Nullable Order undoFill(EventReader bust, Name name, long orderId) {
        Order known = tradedQuotes.getOrDefault(new QuoteSide(name.instrument, orderId), orders.open(name));
        if (known == null || known.isInherited) {
            return null;
        }
        known.undoFill(bust.bust().price(), bust.bust().quantity());
        return known;
    }

    /** A session's reports don't show another's cancel or amendment. Its own later amendment looks the same, and also gets the present state. */
    private static boolean isOutdated(Order known, Order present) {
        boolean isCancelled =
                present.filled <= known.filled && present.status == Order.CANCELLED && known.status != Order.CANCELLED;
        return present.id == known.id && (isCancelled || (known.open > 0 && !present.latestId.equals(known.latestId)));
    }

    private void onVenueCancel(EventReader event, Order order) {
        boolean expired = event.cancelCause == CancelCause.EXPIRY;
        order.end(expired ? Order.EXPIRED : Order.CANCELLED, event.result.filledQuantity);
        writer.ack(event, order, expired ? ReportWriter.EXPIRED : ReportWriter.CANCELLED, null);
        if (event.cancelCause == CancelCause.PROTECTION) {
            writer.quoteRemoved(order);
        }
    }

    /** The mass quote's own ack tells of it. A side that has kept its place has the new ID and size. */
    private void onQuoteSide(EventReader event) {
        Result result = event.result;
        Order kept = tradedQuotes.isEmpty()
                ? null
                : tradedQuotes.get(new QuoteSide(event.action.instrument, result.orderId));
        if (kept != null && result.outcome == Outcome.RESTED) {
            kept.latestId = event.action.clientId.copy();
            kept.setQuantities(result.filledQuantity, result.openQuantity);
        }
    }

    private void onNew(EventReader event, boolean repeat) {
        Action action = event.action;
        Name name = sharedCaches.name(action.account, action.instrument, action.clientId);
        Order order = adopt(name, event.result.orderId, action.side, action.terms(), event, repeat);
        order.timeInForce = action.timeInForce;
        order.price = action.price;
        order.setQuantities(0, action.quantity);
        boolean refused = event.result.outcome.isRefusal();
        if (refused) {
            order.end(Order.REJECTED, 0);
        }
        writer.ack(event, order, refused ? ReportWriter.REJECTED : ReportWriter.NEW, null);
        afterStep(event, order, event.result.fillCount == 0, repeat);
    }

    private void afterStep(EventReader event, Order order, boolean endsItsAction, boolean repeat) {
        Result result = event.result;
        if (!repeat && order.id == result.orderId) {
            takers[context.shardOf(order.name.instrument)] = endsItsAction ? null : order;
        }
        if (endsItsAction && order.open > 0 && result.outcome != Outcome.RESTED && result.outcome != Outcome.PARKED) {
            order.end(Order.CANCELLED, result.filledQuantity);
            writer.restCancelled(event, order);
        } else if (endsItsAction && order.open > result.openQuantity) {
            order.setQuantities(result.filledQuantity, result.openQuantity);
            writer.decremented(event, order, result.fillCount);
        }
        if (order.open == 0 && !repeat && !order.terms.quote) {
            orders.finish(order);
        }
    }

    /** An open order, with its terms brought up to date. */
    private @Nullable Order find(Name name, long id, OrderTerms terms) {
        Order order = terms.quote ? tradedQuotes.get(new QuoteSide(name.instrument, id)) : orders.open(name);
        if (order != null) {
            order.takeTerms(terms);
        }
        return order;
    }

    private Order adopt(Name name, long id, Side side, OrderTerms terms, EventReader event, boolean repeat) {
        var order =
                new Order(sharedCaches.name(name.account, name.instrument, name.id.copy()), id, side, event.position);
        order.takeTerms(terms);
        if (repeat) {
            repeated[context.shardOf(name.instrument)] = order;
        } else if (terms.quote) {
            tradedQuotes.put(new QuoteSide(name.instrument, id), order);
        } else {
            orders.add(order);
        }
        return order;
    }
}
