package halyard.web.json;

import halyard.events.EventReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.venue.Instrument;

/** Writes the venue's own changes to an order. */
public final class Restatements {
    public enum Reason {
        TRIGGER,
        SELF_TRADE,
        REQUOTE
    }

    private Restatements() {}

    public static JsonOut trigger(EventReader event, Instrument instrument, int shard) {
        Result result = event.result;
        return Reports.stamp(JsonOut.of("restated"), event, instrument, shard)
                .name("reason", Reason.TRIGGER)
                .integer("account", event.action.account)
                .id("client_id", event.action.refId)
                .wide("order_id", result.orderId)
                .name("outcome", result.outcome)
                .decimal("open_quantity", instrument.lot(), result.openQuantity)
                .decimal("filled_quantity", instrument.lot(), result.filledQuantity)
                .integer("fill_count", result.fillCount)
                .flag("repeat", false);
    }

    /** One that leaves nothing open is a cancel like the venue's others. */
    public static JsonOut cut(EventReader event, Instrument instrument, int shard) {
        OpenOrder order = event.cut.order;
        boolean stays = order.openQuantity > 0;
        JsonOut out = stays
                ? JsonOut.of("restated")
                        .name("reason", event.action.isQuote() ? Reason.REQUOTE : Reason.SELF_TRADE)
                        .id("client_id", order.clientId)
                : JsonOut.of("ack")
                        .id("client_id", new ClientId())
                        .id("ref_id", order.clientId)
                        .name("kind", ActionKind.CANCEL)
                        .name("cancel_cause", event.cutCause());
        return Reports.stamp(out, event, instrument, shard)
                .integer("account", order.account)
                .wide("order_id", order.orderId)
                .name("outcome", stays ? Outcome.RESTED : Outcome.CANCELLED)
                .decimal("open_quantity", instrument.lot(), order.openQuantity)
                .decimal("filled_quantity", instrument.lot(), order.filledQuantity)
                .integer("fill_count", 0)
                .flag("repeat", false);
    }

    /** Adds a bust's fields to an object that has its type. */
    public static JsonOut bust(JsonOut out, EventReader event, OwnFill own, Instrument instrument, int shard) {
        MarketControl.Bust trade = event.bust();
        return Reports.stamp(out, event, instrument, shard)
                .integer("account", own.account)
                .id("client_id", own.orderName)
                .wide("order_id", own.orderId)
                .tradeId(trade.instrument(), trade.sequence(), trade.index())
                .wide("trade_sequence", trade.sequence())
                .integer("fill_index", trade.index())
                .name("side", own.side)
                .decimal("price", instrument.tick(), trade.price())
                .decimal("quantity", instrument.lot(), trade.quantity())
                .flag("maker", own.maker)
                .flag("repeat", false);
    }
}
