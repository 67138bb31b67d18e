package halyard.fix.reports;

import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.Result;

/** An order as its latest event left it. Each of its trades describes it in full, so reading can start at any. */
final class PastOrder {
    final OpenOrder state = new OpenOrder();

    PastOrder(long orderId) {
        state.orderId = orderId;
    }

    /** For a step that changed it. */
    void onStep(EventReader event) {
        Action action = event.action;
        Result result = event.result;
        state.side = result.side;
        state.price = action.hasPrice() ? event.price() : state.price;
        state.openQuantity = result.openQuantity;
        state.filledQuantity = result.filledQuantity;
        state.trail.latestId.set(action.isByVenue() ? result.trail.latestId : action.clientId);
        state.trail.value.set(result.value);
        state.details.set(result.details);
    }

    void onMakerFill(EventReader event) {
        Fill fill = event.fill;
        state.side = event.result.side.opposite();
        state.price = fill.makerPrice();
        state.openQuantity = fill.makerOpenQuantity;
        state.filledQuantity = fill.makerFilledQuantity;
        state.trail.set(fill.makerTrail);
        state.trail.value.add(fill.price, fill.quantity);
        state.details.set(fill.makerDetails);
    }

    /** A cut changes nothing else. */
    void onCut(OpenOrder after) {
        state.openQuantity = after.openQuantity;
    }

    void onBust(MarketControl.Bust trade) {
        state.filledQuantity -= trade.quantity();
        state.trail.value.subtract(trade.price(), trade.quantity());
    }
}
