package halyard.web.json;

import halyard.events.EventReader;
import halyard.gateway.directory.Login;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import org.jspecify.annotations.Nullable;

/** Writes what only a request's own firm may see. The caller may add fields before it finishes a message. */
public final class Reports {
    /** Its sender may have named a failed request, and must not take its order for ended. */
    private static final String NO_ORDER_TOUCHED =
            "no order was cancelled or changed; unless ref_id is that of your order's new, that order may still be open";

    private Reports() {}

    public static JsonOut ack(EventReader event, Instrument instrument, int shard, boolean repeat) {
        Action action = event.action;
        Result result = event.result;
        JsonOut out = stamp(JsonOut.of("ack"), event, instrument, shard)
                .integer("account", action.account)
                .id("client_id", action.clientId)
                .id("ref_id", action.refId)
                .name("kind", action.kind)
                .name("outcome", result.outcome)
                .name("cancel_cause", event.cancelCause)
                .wide("order_id", result.orderId)
                .decimal("open_quantity", instrument.lot(), result.openQuantity)
                .decimal("filled_quantity", instrument.lot(), result.filledQuantity)
                .integer("fill_count", result.fillCount)
                .flag("repeat", repeat);
        if (result.outcome == Outcome.RESERVED || result.outcome == Outcome.REFUSED_NO_OPEN_ORDER) {
            out.text("note", NO_ORDER_TOUCHED);
        }
        return action.isQuote()
                ? out.flag("quote", true).name("side", result.side)
                : Terms.describe(out, result.details.terms, instrument);
    }

    public static JsonOut fill(EventReader event, OwnFill own, Instrument instrument, int shard, boolean repeat) {
        return fill(JsonOut.of("fill"), event, own, instrument, shard, repeat);
    }

    /** Adds a fill's fields to an object that has its type. */
    public static JsonOut fill(
            JsonOut out, EventReader event, OwnFill own, Instrument instrument, int shard, boolean repeat) {
        stamp(out, event, instrument, shard)
                .integer("account", own.account)
                .id("client_id", own.orderName)
                .wide("order_id", own.orderId);
        return trade(out, event, own, instrument).flag("maker", own.maker).flag("repeat", repeat);
    }

    /** The part of a fill that its ack doesn't tell. */
    public static JsonOut trade(JsonOut out, EventReader event, OwnFill own, Instrument instrument) {
        return out.tradeId(instrument.id(), event.result.sequence, own.index)
                .integer("fill_index", own.index)
                .name("side", own.side)
                .decimal("price", instrument.tick(), event.fill.price)
                .decimal("quantity", instrument.lot(), event.fill.quantity)
                .decimal("open_quantity", instrument.lot(), own.openQuantity);
    }

    public static JsonOut massCancelled(MassCancelResult result) {
        JsonOut out = JsonOut.of("mass_cancelled")
                .wide("cancelled", result.cancelled())
                .flag("repeat", result.repeat())
                .array("shards");
        for (MassCancelResult.Shard part : result.shards()) {
            out.object()
                    .integer("shard", part.shard())
                    .wide("start_position", part.start())
                    .wide("end_position", part.end())
                    .integer("epoch", part.epoch())
                    .wide("cancelled", part.cancelled())
                    .end();
        }
        return out.end();
    }

    public static JsonOut reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        return JsonOut.of("reject")
                .name("cause", cause)
                .integer("retry_after_ms", retryAfterMs)
                .name("try_site", trySite);
    }

    public static JsonOut invalid(String reason) {
        return JsonOut.of("invalid").text("reason", reason);
    }

    public static JsonOut unknown() {
        return JsonOut.of("unknown").text("reason", "it may or may not have been sequenced; send the same ID again");
    }

    public static JsonOut orderStatus(Requests.OrderName name, long position, OrderStatus status, OpenOrder order) {
        Instrument instrument = name.instrument();
        boolean open = status == OrderStatus.OPEN;
        return Terms.describe(JsonOut.of("order_status"), order.details.terms, instrument)
                .text("instrument", instrument.symbol())
                .integer("account", name.account())
                .id("client_id", name.clientId())
                .wide("position", position)
                .name("status", status)
                .wide("order_id", order.orderId)
                .name("side", open ? order.side : null)
                .text("price", open ? limitOf(order, instrument) : null)
                .decimal("open_quantity", instrument.lot(), order.openQuantity)
                .decimal("filled_quantity", instrument.lot(), order.filledQuantity);
    }

    /** Adds an order to an array. */
    public static void openOrder(JsonOut out, OpenOrder order, Instrument instrument) {
        Terms.describe(out.object(), order.details.terms, instrument)
                .text("instrument", instrument.symbol())
                .integer("account", order.account)
                .integer("session", SessionKey.number(order.session))
                .id("client_id", order.clientId)
                .wide("order_id", order.orderId)
                .name("side", order.side)
                .text("price", limitOf(order, instrument))
                .decimal("open_quantity", instrument.lot(), order.openQuantity)
                .decimal("filled_quantity", instrument.lot(), order.filledQuantity)
                .end();
    }

    public static JsonOut welcome(String type, Venue venue, Site site, Login login) {
        Firm firm = login.firm();
        JsonOut out = JsonOut.of(type)
                .wide("venue_id", venue.id())
                .name("site", site)
                .integer("shard_count", venue.shardCount())
                .text("firm", firm.name())
                .integer("first_account", firm.firstAccount())
                .integer("last_account", firm.lastAccount())
                .name("role", login.role())
                .array("accounts");
        for (AccountRanges.Range range : firm.accounts().ranges()) {
            out.object()
                    .integer("first", range.first())
                    .integer("last", range.last())
                    .end();
        }
        return out.end();
    }

    private static @Nullable String limitOf(OpenOrder order, Instrument instrument) {
        return order.price == Action.MARKET_PRICE ? null : instrument.tick().format(order.price);
    }

    static JsonOut stamp(JsonOut out, EventReader event, Instrument instrument, int shard) {
        return out.text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("position", event.position)
                .integer("era", Era.of(event.epoch))
                .integer("epoch", event.epoch)
                .wide("sequence", event.result.sequence)
                .wide("time_micros", event.timeMicros);
    }
}
