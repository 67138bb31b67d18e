package halyard.fix.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.gateway.orders.Name;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.StepKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns acks and fills into the steps of an order's life. The venue's ack says how an action ended, and its fills
 * follow. FIX says first that the order is new or replaced, then each fill, and last that its rest is cancelled.
 * A report is made from the events of its own step alone, so it is the same for every reader, at any time.
 */
public final class Reports {
    private final SessionContext context;
    private final SharedCaches sharedCaches;
    private final Orders orders;
    private final ReportWriter writer;
    /** By shard, the order of the step whose fills are being sent. */
    private final @Nullable Order[] takers;
    /** The same for a repeat, which may come between two blocks of one step. */
    private final @Nullable Order[] repeatedTakers;

    public Reports(SessionContext context, Orders orders, ReportWriter writer) {
        sharedCaches = orders.sharedCaches;
        this.orders = orders;
        this.writer = writer;
        this.context = context;
        takers = new Order[context.shardCount()];
        repeatedTakers = new Order[context.shardCount()];
    }

    static boolean isRefusedAmendment(EventReader event) {
        Outcome outcome = event.result.outcome;
        return event.kind == EventKind.ACTION
                && event.action.hasRef()
                && (outcome.isRefusal() || outcome == Outcome.RESERVED);
    }

    /** The first ID of the order of an ack or a cut, or of one side of a fill or a bust. */
    static Name nameOf(EventReader event, @Nullable OwnFill own, SharedCaches names) {
        Action action = event.action;
        if (own != null) {
            return names.name(own.account, action.instrument, own.orderName.copy());
        }
        return event.kind == EventKind.CUT
                ? names.name(event.cut.order.account, action.instrument, event.cut.order.clientId.copy())
                : names.name(
                        action.account, action.instrument, (action.hasRef() ? action.refId : action.clientId).copy());
    }

    /** For a report that lacks nothing, or has been completed by {@link HeldReports}, which found {@code order}. */
    public void send(EventReader event, @Nullable OwnFill own, @Nullable Order order) {
        if (own != null && event.kind == EventKind.BUST) {
            onBust(event, own, order);
        } else if (own != null && own.maker) {
            onMakerFill(event, own);
        } else if (own != null) {
            onTakerFill(event, own);
        } else if (event.kind == EventKind.CUT) {
            onCut(event);
        } else if (isRefusedAmendment(event)) {
            writer.refusedAmendment(event, order);
        } else if (event.action.hasRef()) {
            onAmendment(event);
        } else if (!event.action.isQuote()) { // The mass quote's own ack tells of a side.
            onNew(event);
        }
    }

    private void onNew(EventReader event) {
        Action action = event.action;
        var order = new Order(nameOf(event, null, sharedCaches), event.result.orderId, action.side);
        order.takeTerms(action.terms());
        order.timeInForce = action.timeInForce;
        order.price = action.price;
        order.setQuantities(0, action.quantity);
        boolean refused = event.result.outcome.isRefusal();
        if (refused) {
            order.end(Order.REJECTED, 0);
        }
        writer.ack(event, order, refused ? ReportWriter.REJECTED : ReportWriter.NEW, null);
        if (!isRepeat()) {
            orders.onNew(order);
        }
        afterPart(event, order, event.result.fillCount == 0);
    }

    private void onAmendment(EventReader event) {
        Action action = event.action;
        Result result = event.result;
        Order order = orderBeforeStep(event);
        long filled = result.fillCount == 0 ? result.filledQuantity : result.filledBefore;
        ClientId previousId = order.latestId;
        if (describesItsOrder(result)) {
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
        }
        if (order.open > 0 && !isRepeat()) {
            orders.onAmended(order);
        }
        afterPart(event, order, result.fillCount == 0);
    }

    /** Of a cancel or reduce. An order with no limit has a price of 0, and details. */
    static boolean describesItsOrder(Result result) {
        return result.orderPrice != 0 || result.cancelledQuantity != 0 || result.details.exists;
    }

    private void onVenueCancel(EventReader event, Order order) {
        boolean expired = event.cancelCause == CancelCause.EXPIRY;
        order.end(expired ? Order.EXPIRED : Order.CANCELLED, event.result.filledQuantity);
        writer.ack(event, order, expired ? ReportWriter.EXPIRED : ReportWriter.CANCELLED, null);
        if (event.cancelCause == CancelCause.PROTECTION) {
            writer.quoteRemoved(order);
        }
    }

    /** The first fill begins anew, since an uncross has no ack, and that of another session's replace went there. */
    private void onTakerFill(EventReader event, OwnFill own) {
        Order[] byShard = isRepeat() ? repeatedTakers : takers;
        int shard = context.shardOf(event.action.instrument);
        if (own.index == 0) {
            Order first = orderBeforeStep(event);
            first.latestId = event.action.isByVenue() ? first.latestId : event.action.clientId.copy();
            first.price = event.price();
            first.quantity = event.quantity();
            byShard[shard] = first;
        }
        Order order = Objects.requireNonNull(byShard[shard]);
        long quantity = event.fill.quantity;
        if (order.terms.selfTrade == SelfTradeMode.DECREMENT
                && own.filledQuantity + own.openQuantity < order.quantity) {
            order.setQuantities(own.filledQuantity - quantity, own.openQuantity + quantity);
            writer.decremented(event, order, own.index);
        }
        fill(event, order, own);
        afterPart(event, order, own.index == event.result.fillCount - 1);
    }

    private void onMakerFill(EventReader event, OwnFill own) {
        var order = new Order(nameOf(event, own, sharedCaches), own.orderId, own.side);
        order.takeTerms(event.fill.makerDetails.terms);
        order.follow(event.fill.makerTrail);
        order.price = event.fill.makerPrice();
        fill(event, order, own);
        afterPart(event, order, false);
    }

    private void fill(EventReader event, Order order, OwnFill own) {
        order.setQuantities(own.filledQuantity, own.openQuantity);
        order.value.add(event.fill.price, event.fill.quantity);
        writer.fill(event, order, own);
    }

    /** A side that its own session's next quote has replaced gets no report. */
    private void onCut(EventReader event) {
        OpenOrder after = event.cut.order;
        if (event.cutCause() == CancelCause.REQUOTE && after.session == event.action.session) {
            return;
        }
        Order order = Order.asQueried(nameOf(event, null, sharedCaches), after.side, OrderStatus.OPEN, after);
        if (after.openQuantity == 0) {
            order.quantity += event.cut.quantity;
            order.end(Order.CANCELLED, after.filledQuantity);
        }
        writer.cut(event, order);
        afterPart(event, order, false);
    }

    private void onBust(EventReader event, OwnFill own, @Nullable Order found) {
        Name name = nameOf(event, own, sharedCaches);
        OpenOrder open = event.bustedOrders == null ? null : event.bustedOrders.of(own.side);
        Order order = found == null && open != null ? Order.asQueried(name, own.side, OrderStatus.OPEN, open) : found;
        if (order == null || order.id != own.orderId) {
            order = new Order(name, own.orderId, own.side);
            order.status = Order.CALCULATED;
        }
        writer.bust(event, order, own);
        // Before level 7 a bust didn't always have one, and the client would take it as news, behind its order's end.
        if (event.bustedOrders != null && order.quantity != Order.UNKNOWN) {
            writer.restatedByBust(event, order, own);
        }
    }

    private Order orderBeforeStep(EventReader event) {
        Result result = event.result;
        var order = new Order(nameOf(event, null, sharedCaches), result.orderId, result.side);
        order.takeTerms(result.details.terms);
        order.follow(result.trail);
        return order;
    }

    private void afterPart(EventReader event, Order order, boolean endsItsStep) {
        Result result = event.result;
        if (endsItsStep && order.open > 0 && result.outcome != Outcome.RESTED && result.outcome != Outcome.PARKED) {
            order.end(Order.CANCELLED, result.filledQuantity);
            writer.restCancelled(event, order);
        } else if (endsItsStep && order.open > result.openQuantity) {
            order.setQuantities(result.filledQuantity, result.openQuantity);
            writer.decremented(event, order, result.fillCount);
        }
        if (order.open == 0 && !isRepeat() && !order.terms.quote) {
            orders.onEnded(order, !event.predatesLevel7);
        }
    }

    private boolean isRepeat() {
        return writer.delivery == ReportWriter.Delivery.REPEAT;
    }
}
