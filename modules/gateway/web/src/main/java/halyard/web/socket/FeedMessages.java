package halyard.web.socket;

import halyard.gateway.base.Position;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.Encodings;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.Era;
import halyard.orders.OpenOrder;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import org.jspecify.annotations.Nullable;

/** Writes the public feed and heartbeats. No account or client ID passes through here. */
final class FeedMessages {
    interface Listing {
        @Nullable
        Instrument byId(int id);
    }

    private FeedMessages() {}

    /** Writes an update for all of its subscribers. */
    static byte[] update(FeedUpdate update, Instrument instrument, int shard) {
        return update.keep(Encodings.Format.JSON, encode(update, instrument, shard));
    }

    static JsonOut snapshot(ViewPart part, Listing listing) {
        JsonOut out = JsonOut.of("snapshot")
                .integer("shard", part.shard)
                .wide("position", part.position)
                .integer("era", part.era)
                .flag("first", part.first)
                .flag("last", part.last);
        sequences(out, part.sequences, listing).array("orders");
        for (int i = 0; i < part.orderCount; i++) {
            OpenOrder order = part.order(i);
            Instrument instrument = listing.byId(order.instrument);
            if (instrument != null) {
                out.object()
                        .text("instrument", instrument.symbol())
                        .wide("order_id", order.orderId)
                        .wide("priority", order.priority)
                        .name("side", order.side)
                        .decimal("price", instrument.tick(), order.price)
                        .decimal("quantity", instrument.lot(), order.openQuantity)
                        .end();
            }
        }
        return out;
    }

    static JsonOut idle(Sequences idle, Listing listing) {
        return sequences(JsonOut.of("feed_heartbeat"), idle, listing);
    }

    static JsonOut heartbeat(Session session, GatewayCore core, int shardCount, long silenceNs, long clockNs) {
        JsonOut out = JsonOut.of("heartbeat")
                .integer("silence_ms", (int) (silenceNs / 1_000_000))
                .wide("clock_ns", clockNs)
                .array("shards");
        for (int shard = 0; shard < shardCount; shard++) {
            long feedPosition = session.feed.position(shard);
            if (session.reports.position(shard) != Position.NONE) {
                out.object()
                        .integer("shard", shard)
                        .integer("era", core.era(shard))
                        .flag("reachable", core.canReach(shard))
                        .flag("guarded", session.tenure.isGuardedOn(shard))
                        .wide("report_position", session.reports.position(shard))
                        .wide("report_number", session.reports.number(shard))
                        .text("feed_position", feedPosition == Position.NONE ? null : Long.toString(feedPosition))
                        .end();
            }
        }
        return out;
    }

    private static byte[] encode(FeedUpdate update, Instrument instrument, int shard) {
        JsonOut out = JsonOut.of("update")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("position", update.position())
                .integer("era", Era.of(update.epoch()))
                .integer("epoch", update.epoch())
                .wide("sequence", update.sequence())
                .wide("time_micros", update.timeMicros())
                .flag("last", update.isLast())
                .array("events");
        for (int i = 0; i < update.eventCount(); i++) {
            out.object()
                    .name("kind", update.kind(i))
                    .wide("order_id", update.orderId(i))
                    .name("side", update.side(i));
            if (update.kind(i) == FeedUpdate.Kind.ADD || update.kind(i) == FeedUpdate.Kind.TRADE) {
                out.decimal("price", instrument.tick(), update.price(i));
            }
            if (update.kind(i) == FeedUpdate.Kind.TRADE) {
                out.tradeId(instrument.id(), update.sequence(), update.fillIndex(i));
            }
            if (update.kind(i) != FeedUpdate.Kind.REMOVE) {
                out.decimal("quantity", instrument.lot(), update.quantity(i));
            }
            out.end();
        }
        return out.finish();
    }

    private static JsonOut sequences(JsonOut out, Sequences sequences, Listing listing) {
        out.array("sequences");
        for (int i = 0; i < sequences.size(); i++) {
            Instrument instrument = listing.byId(sequences.instrument(i));
            if (instrument != null) {
                out.object()
                        .text("instrument", instrument.symbol())
                        .wide("sequence", sequences.sequence(i))
                        .end();
            }
        }
        return out.end();
    }
}
