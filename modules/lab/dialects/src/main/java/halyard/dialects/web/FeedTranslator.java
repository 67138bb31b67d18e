package halyard.dialects.web;

import static halyard.dialects.web.Translator.choice;
import static halyard.dialects.web.Translator.integer;
import static halyard.dialects.web.Translator.steps;
import static halyard.dialects.web.Translator.wide;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.clientprotocol.sbe.FeedHeartbeatEncoder;
import halyard.clientprotocol.sbe.FeedUpdateEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SnapshotPartEncoder;
import halyard.clientprotocol.sbe.SubscribedEncoder;
import halyard.dialects.Listing;
import halyard.load.dialect.Answers;
import halyard.venue.Instrument;
import java.util.List;

/** Takes a WebSocket's feed and heartbeats to a load's client. */
final class FeedTranslator {
    private final Listing listing;
    private final Answers answers;
    private final FeedUpdateEncoder update = new FeedUpdateEncoder();

    FeedTranslator(Listing listing, Answers answers) {
        this.listing = listing;
        this.answers = answers;
    }

    void onSubscribed(long request) {
        answers.send(answers.begin(new SubscribedEncoder()).request(request));
    }

    void onHeartbeat(JsonNode message) {
        HeartbeatEncoder out = answers.begin(new HeartbeatEncoder())
                .silenceMs(integer(message, "silence_ms"))
                .clockNs(HeartbeatEncoder.clockNsNullValue());
        var shards = out.shardsCount(message.required("shards").size());
        for (JsonNode shard : message.required("shards")) {
            shards.next()
                    .shard(integer(shard, "shard"))
                    .reportPosition(wide(shard, "report_position"))
                    .reportNumber(wide(shard, "report_number"))
                    .feedPosition(shard.required("feed_position").isNull() ? -1 : wide(shard, "feed_position"))
                    .reachable(bool(shard, "reachable"))
                    .era(integer(shard, "era"));
        }
        answers.send(out);
    }

    void onIdle(JsonNode message) {
        FeedHeartbeatEncoder out = answers.begin(new FeedHeartbeatEncoder());
        List<JsonNode> idle = known(message, "sequences");
        var instruments = out.instrumentsCount(idle.size());
        for (JsonNode entry : idle) {
            instruments
                    .next()
                    .instrument(listing.bySymbol(Translator.symbol(entry)).id())
                    .sequence(wide(entry, "sequence"));
        }
        answers.send(out);
    }

    void onSnapshot(JsonNode message) {
        SnapshotPartEncoder out = answers.begin(new SnapshotPartEncoder())
                .position(wide(message, "position"))
                .shard(integer(message, "shard"))
                .first(bool(message, "first"))
                .last(bool(message, "last"))
                .era(integer(message, "era"));
        List<JsonNode> books = known(message, "sequences");
        var sequences = out.sequencesCount(books.size());
        for (JsonNode entry : books) {
            sequences
                    .next()
                    .instrument(listing.bySymbol(Translator.symbol(entry)).id())
                    .sequence(wide(entry, "sequence"));
        }
        List<JsonNode> resting = known(message, "orders");
        var orders = out.ordersCount(resting.size());
        for (JsonNode order : resting) {
            Instrument instrument = listing.bySymbol(Translator.symbol(order));
            orders.next()
                    .orderId(wide(order, "order_id"))
                    .priority(wide(order, "priority"))
                    .price(steps(order, "price", instrument.tick()))
                    .quantity(steps(order, "quantity", instrument.lot()))
                    .instrument(instrument.id())
                    .side(choice(order, "side", SideCode.class));
        }
        answers.send(out);
    }

    void onUpdate(JsonNode message) {
        if (!listing.has(Translator.symbol(message))) {
            return;
        }
        Instrument instrument = listing.bySymbol(Translator.symbol(message));
        var events = answers.begin(update)
                .position(wide(message, "position"))
                .sequence(wide(message, "sequence"))
                .timeMicros(wide(message, "time_micros"))
                .epoch(integer(message, "epoch"))
                .instrument(instrument.id())
                .last(bool(message, "last"))
                .eventsCount(message.required("events").size());
        for (JsonNode event : message.required("events")) {
            events.next()
                    .orderId(wide(event, "order_id"))
                    .price(event.has("price") ? steps(event, "price", instrument.tick()) : 0)
                    .quantity(event.has("quantity") ? steps(event, "quantity", instrument.lot()) : 0)
                    .kind(choice(event, "kind", FeedEventCode.class))
                    .side(choice(event, "side", SideCode.class));
        }
        answers.send(update);
    }

    private List<JsonNode> known(JsonNode message, String array) {
        return message.required(array)
                .valueStream()
                .filter(each -> listing.has(Translator.symbol(each)))
                .toList();
    }

    private static Bool bool(JsonNode message, String name) {
        return Translator.flag(message, name) ? Bool.YES : Bool.NO;
    }
}
