package halyard.web.json;

import halyard.events.EventReader;
import halyard.gateway.uplink.GroupReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Catalogue;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.venue.Instrument;
import org.jspecify.annotations.Nullable;

/**
 * Writes orders' events with nothing hidden.
 *
 * @param reader the firm whose sides of trades are written, or {@link #CLEARING} for both sides
 */
public record ClearingEvents(JsonOut out, Catalogue firms, Instrument instrument, int shard, int reader) {
    public static final int CLEARING = -1;

    /** Adds the reader's current event to an array. */
    public void add(GroupReader group) {
        switch (group.event.kind) {
            case ACTION -> step(group.event);
            case CUT -> cut(group.event);
            case FILL -> trade(group);
            case BUST -> bust(group);
            default -> throw new IllegalArgumentException(group.event.kind + " is no event of an order");
        }
        out.end();
    }

    private void trade(GroupReader group) {
        EventReader event = group.event;
        begin("trade", event)
                .tradeId(instrument.id(), event.result.sequence, group.fillIndex())
                .decimal("price", instrument.tick(), event.fill.price)
                .decimal("quantity", instrument.lot(), event.fill.quantity)
                .name("taker_side", event.stepKind == StepKind.UNCROSS ? null : event.result.side);
        OwnFill taker = event.owner == EventReader.NO_OWNER ? group.taker() : group.owner();
        if (beginParty(taker)) {
            takersQuantities(taker, event).end();
        }
        OwnFill maker = group.maker();
        if (beginParty(maker)) {
            openQuantities(maker.openQuantity, event.fill.makerDetails).end();
        }
    }

    private void bust(GroupReader group) {
        MarketControl.Bust trade = group.event.bust();
        begin("bust", group.event)
                .tradeId(trade.instrument(), trade.sequence(), trade.index())
                .decimal("price", instrument.tick(), trade.price())
                .decimal("quantity", instrument.lot(), trade.quantity());
        for (Side side : Side.values()) {
            if (beginParty(group.busted(side))) {
                out.end();
            }
        }
    }

    private void step(EventReader event) {
        Action action = event.action;
        Result result = event.result;
        boolean isVenuesMatch = event.stepKind == StepKind.TRIGGER || event.stepKind == StepKind.UNCROSS;
        begin("order", event)
                .name("kind", isVenuesMatch ? event.stepKind : action.kind)
                .name("outcome", result.outcome)
                .name("cancel_cause", event.cancelCause);
        owner(action.session, action.account)
                .id("client_id", action.clientId)
                .wide("order_id", result.orderId)
                .name("side", sideOf(event));
        request(event);
        openQuantities(result.openQuantity, result.details)
                .decimal("filled_quantity", instrument.lot(), result.filledQuantity);
        Terms.describe(out, result.details.exists ? result.details.terms : action.terms(), instrument);
    }

    private void request(EventReader event) {
        Action action = event.action;
        if (action.hasRef()) {
            out.id("ref_id", action.refId);
        } else {
            out.name("time_in_force", Terms.lifeOf(action));
        }
        if (action.hasPrice() && event.price() != Action.MARKET_PRICE) {
            out.decimal("price", instrument.tick(), event.price());
        }
        if (action.hasQuantity()) {
            out.decimal("quantity", instrument.lot(), event.quantity());
        }
    }

    private void cut(EventReader event) {
        OpenOrder order = event.cut.order;
        boolean stays = order.openQuantity > 0;
        begin("order", event)
                .name("kind", stays ? ActionKind.REDUCE : ActionKind.CANCEL)
                .name("outcome", stays ? Outcome.RESTED : Outcome.CANCELLED)
                .name("cancel_cause", event.cutCause());
        owner(order.session, order.account)
                .text("client_id", null)
                .wide("order_id", order.orderId)
                .name("side", order.side)
                .id("ref_id", order.clientId);
        openQuantities(order.openQuantity, order.details)
                .decimal("filled_quantity", instrument.lot(), order.filledQuantity);
        Terms.describe(out, order.details.terms, instrument);
    }

    private JsonOut begin(String type, EventReader event) {
        return Reports.stamp(out.object().text("type", type), event, instrument, shard);
    }

    /** Returns false, and writes nothing, if the reader may not see it. */
    private boolean beginParty(OwnFill own) {
        if (reader != CLEARING && reader != SessionKey.firm(own.session)) {
            return false;
        }
        out.object(own.side == Side.BUY ? "buyer" : "seller");
        owner(own.session, own.account).id("client_id", own.orderName).wide("order_id", own.orderId);
        return true;
    }

    private JsonOut owner(int session, int account) {
        int firm = SessionKey.firm(session);
        return out.integer("firm_id", firm)
                .text("firm", firms.nameOf(firm))
                .integer("account", account)
                .integer("session", SessionKey.number(session));
    }

    /** An iceberg comes in with a whole peak. Of a buyer in an uncross, the event has only what it ends with. */
    private JsonOut takersQuantities(OwnFill taker, EventReader event) {
        Result step = event.result;
        long peak = step.details.terms.peak;
        if (peak == OrderTerms.NO_PEAK || taker.openQuantity == step.openQuantity) {
            return openQuantities(taker.openQuantity, step.details);
        }
        out.decimal("open_quantity", instrument.lot(), taker.openQuantity);
        long shown = peak - (taker.filledQuantity - step.filledBefore) % peak;
        return event.stepKind == StepKind.UNCROSS
                ? out
                : out.decimal("reserve", instrument.lot(), Math.max(0, taker.openQuantity - shown));
    }

    private JsonOut openQuantities(long open, OrderDetails details) {
        out.decimal("open_quantity", instrument.lot(), open);
        return details.exists && details.terms.peak != OrderTerms.NO_PEAK
                ? out.decimal("reserve", instrument.lot(), open - details.shownOf(open))
                : out;
    }

    private static @Nullable Side sideOf(EventReader event) {
        if (event.action.isQuote()) {
            return event.stepKind == StepKind.BID ? Side.BUY : Side.SELL;
        }
        if (event.action.kind == ActionKind.NEW) {
            return event.action.side;
        }
        return event.result.orderId == 0 ? null : event.result.side;
    }
}
