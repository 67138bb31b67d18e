package halyard.fix.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Trail;
import org.jspecify.annotations.Nullable;

/** An order as the history has it, for the events of earlier feature levels that leave some of that out. */
final class PastOrder {
    /** What an event leaves out. */
    enum Lack {
        NOTHING,
        /** It has no latest ID, which until all trails were restored didn't mean that the order had no amendment. */
        PERHAPS_AN_ID,
        MORE
    }

    final OpenOrder state = new OpenOrder();

    PastOrder(long orderId) {
        state.orderId = orderId;
        state.cancelledQuantity = 0;
        state.trail.value.setUnknown();
    }

    /** For an ack, a cut or a fill. A taker's later fills go on from its first, and orders with terms are newer than trails. */
    static Lack lackOf(EventReader event, @Nullable OwnFill own, boolean mayLackAnId) {
        if (event.kind == EventKind.CUT) {
            return lackOf(mayLackAnId, event.cut.order.trail, event.cut.order.details);
        }
        if (own != null && own.maker) {
            return lackOf(mayLackAnId, event.fill.makerTrail, event.fill.makerDetails);
        }
        if (!event.action.hasRef() || event.result.orderId == 0 || (own != null && own.index > 0)) {
            return Lack.NOTHING;
        }
        return lacksPrice(event) ? Lack.MORE : lackOf(mayLackAnId, event.result.trail, event.result.details);
    }

    private static Lack lackOf(boolean mayLackAnId, Trail trail, OrderDetails details) {
        if (!trail.value.isKnown()) {
            return Lack.MORE;
        }
        return mayLackAnId && trail.latestId.isEmpty() && details.terms.isPlain() ? Lack.PERHAPS_AN_ID : Lack.NOTHING;
    }

    private static boolean lacksPrice(EventReader event) {
        Outcome outcome = event.result.outcome;
        return event.kind == EventKind.ACTION
                && (outcome == Outcome.CANCELLED || (event.action.kind == ActionKind.REDUCE && !outcome.isRefusal()))
                && !Reports.describesItsOrder(event.result);
    }

    /** Gives an ack, a cut or a fill what it lacks. This is its order just before it. */
    void complete(EventReader event, @Nullable OwnFill own) {
        if (event.kind == EventKind.CUT) {
            complete(event.cut.order.trail);
        } else {
            complete(own != null && own.maker ? event.fill.makerTrail : event.result.trail);
        }
        if (lacksPrice(event) && state.price != 0) {
            event.result.orderPrice = state.price;
            event.result.cancelledQuantity = event.result.openQuantity == 0 ? state.openQuantity : 0;
        }
    }

    /** The same for what the venue has said of an order that has ended. */
    void complete(OpenOrder ending) {
        complete(ending.trail);
        ending.hasExpired |= state.hasExpired;
        if (ending.cancelledQuantity == OpenOrder.UNDESCRIBED && state.price != 0) {
            ending.price = state.price;
            ending.cancelledQuantity = state.cancelledQuantity;
        }
    }

    private void complete(Trail trail) {
        if (trail.latestId.isEmpty()) {
            trail.latestId.set(state.trail.latestId);
        }
        if (!trail.value.isKnown()) {
            trail.value.set(state.trail.value);
        }
    }

    boolean hasEndedUntraded() {
        return state.openQuantity == 0 && state.filledQuantity == 0;
    }

    PastOrder copy() {
        var copy = new PastOrder(state.orderId);
        copy.state.side = state.side;
        copy.state.price = state.price;
        copy.state.openQuantity = state.openQuantity;
        copy.state.filledQuantity = state.filledQuantity;
        copy.state.cancelledQuantity = state.cancelledQuantity;
        copy.state.hasExpired = state.hasExpired;
        copy.state.trail.set(state.trail);
        copy.state.details.set(state.details);
        return copy;
    }

    /** For a step that changed it. Its fills follow. */
    void onStep(EventReader event) {
        Action action = event.action;
        Result result = event.result;
        boolean isCancelled = result.outcome == Outcome.CANCELLED;
        boolean isPriced = action.hasPrice() && !isCancelled;
        state.side = result.side;
        state.price = isPriced ? event.price() : state.price;
        long total = isPriced ? event.quantity() : state.filledQuantity + state.openQuantity;
        state.cancelledQuantity = result.openQuantity > 0 ? 0 : total - result.filledQuantity;
        state.openQuantity = result.openQuantity;
        state.filledQuantity = result.filledQuantity;
        state.hasExpired = event.cancelCause == CancelCause.EXPIRY;
        state.details.set(result.details);
        follow(result.trail);
        if (!action.isByVenue() && !isCancelled) {
            state.trail.latestId.set(action.clientId);
        }
    }

    /** An uncross has no ack, so the first fill stands for its step. */
    void onTakerFill(EventReader event, int index) {
        if (index == 0) {
            onStep(event);
        }
        state.trail.value.add(event.fill.price, event.fill.quantity);
    }

    void onMakerFill(EventReader event) {
        Fill fill = event.fill;
        state.side = event.result.side.opposite();
        state.price = fill.makerPrice();
        state.openQuantity = fill.makerOpenQuantity;
        state.filledQuantity = fill.makerFilledQuantity;
        state.details.set(fill.makerDetails);
        follow(fill.makerTrail);
        state.trail.value.add(fill.price, fill.quantity);
    }

    void onCut(Cut cut) {
        state.openQuantity = cut.order.openQuantity;
        state.cancelledQuantity = state.openQuantity > 0 ? 0 : cut.quantity;
    }

    void onBust(MarketControl.Bust trade) {
        state.filledQuantity -= trade.quantity();
        state.trail.value.subtract(trade.price(), trade.quantity());
    }

    private void follow(Trail trail) {
        if (!trail.latestId.isEmpty()) {
            state.trail.latestId.set(trail.latestId);
        }
        if (trail.value.isKnown()) {
            state.trail.value.set(trail.value);
        }
    }
}
