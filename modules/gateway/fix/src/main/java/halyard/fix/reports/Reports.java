package halyard.fix.reports;

import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.fix.session.SharedCaches;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.orders.Name;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Side;
import org.jspecify.annotations.Nullable;

/**
 * Turns acks and fills into the steps of an order's life. The venue's ack says how an action ended, and its fills
 * follow. FIX says first that the order is new or replaced, then each fill, and last that its rest is cancelled.
 */
public final class Reports {
    private final SessionContext context;
    private final SharedCaches sharedCaches;
    private final Orders orders;
    private final ReportWriter writer;
    /** By shard, the order of the repeat that is being sent. A repeat tells of the past, so it changes no open order. */
    private final @Nullable Order[] repeated;

    public Reports(SessionContext context, Orders orders, ReportWriter writer) {
        sharedCaches = context.server().sharedCaches;
        this.orders = orders;
        this.writer = writer;
        this.context = context;
        repeated = new Order[context.shardCount()];
    }

    public void onAck(EventReader event, boolean repeat) {
        Action action = event.action;
        Result result = event.result;
        if (action.kind == ActionKind.NEW) {
            onNew(event, repeat);
            return;
        }
        Name name = sharedCaches.name(action.account, action.instrument, action.refId);
        Order known = repeat ? null : orders.open(name);

        if (result.outcome.isRefusal() || result.outcome == Outcome.RESERVED) {
            Order named = result.openQuantity > 0 ? null : orders.anyNamed(name);
            onRefused(event, named);
            return;
        }
        long filled = result.fillCount == 0 ? result.filledQuantity : result.filledBefore;
        Order otherView = known == null ? orders.anyNamed(name) : null;
        Order order = known != null ? known : adopt(name, result.orderId, result.side, event, repeat);
        if (otherView != null) {
            order.takeFillsFrom(otherView, filled);
        }
        order.follow(result.trail, filled);
        ClientId previousId = order.latestId;
        if (result.orderPrice != 0) {
            order.price = result.orderPrice;
            order.quantity = filled + result.openQuantity + result.cancelledQuantity;
        }
        if (result.outcome == Outcome.CANCELLED) {
            order.end(Order.CANCELLED, result.filledQuantity);
            writer.ack(event, order, ReportWriter.CANCELLED, action.isByVenue() ? null : previousId);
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
        Order order = repeat ? repeated[context.shardOf(name.instrument)] : orders.open(name);
        if (order == null) {
            order = adopt(name, own.orderId, own.side, event, repeat);
        }
        if (own.maker) {
            order.follow(event.fill.makerTrail, event.fill.makerFilledQuantity - event.fill.quantity);
        } else if (own.index == 0 && event.action.hasRef()) {
            // The order's own session has had no ack, if the replace was another's.
            order.follow(event.result.trail, event.result.filledBefore);
            order.latestId = event.action.isByVenue() ? order.latestId : event.action.clientId.copy();
        }
        order.price = own.maker ? event.fill.makerPrice() : event.action.price;
        order.setQuantities(
                own.maker ? event.fill.makerFilledQuantity : event.action.quantity - own.openQuantity,
                own.openQuantity);
        order.addFill(event.fill.price, event.fill.quantity);
        writer.fill(event, order, own);
        afterStep(event, order, !own.maker && own.index == event.result.fillCount - 1, repeat);
    }

    private void onNew(EventReader event, boolean repeat) {
        Action action = event.action;
        Name name = sharedCaches.name(action.account, action.instrument, action.clientId);
        Order order = adopt(name, event.result.orderId, action.side, event, repeat);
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
        if (endsItsAction && order.open > 0 && event.result.outcome != Outcome.RESTED) {
            order.end(Order.CANCELLED, event.result.filledQuantity);
            writer.restCancelled(event, order);
        }
        if (order.open == 0 && !repeat) {
            orders.finish(order);
        }
    }

    private Order adopt(Name name, long id, Side side, EventReader event, boolean repeat) {
        var order =
                new Order(sharedCaches.name(name.account, name.instrument, name.id.copy()), id, side, event.position);
        if (repeat) {
            repeated[context.shardOf(name.instrument)] = order;
        } else {
            orders.add(order);
        }
        return order;
    }
}
