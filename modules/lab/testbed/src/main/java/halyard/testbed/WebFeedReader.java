package halyard.testbed;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.client.FeedEventKind;
import halyard.client.MarketUpdate;
import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the order-level feed from WebSockets, and keeps its cursors as docs/protocol.md says. */
final class WebFeedReader {
    final FollowedBooks books = new FollowedBooks();

    private final String key;
    private final Map<String, Instrument> instruments;
    private final int shardCount;
    private final Map<Integer, Long> cursors = new TreeMap<>();
    private final Map<Integer, List<JsonNode>> snapshots = new HashMap<>();
    private final Map<Integer, List<MarketUpdate.Event>> unfinished = new HashMap<>();
    /** By shard: the one position whose updates may come again. */
    private Map<Integer, Long> resumedAfter = Map.of();

    WebFeedReader(String key, List<Instrument> followed, int shardCount) {
        this.key = key;
        this.shardCount = shardCount;
        instruments = followed.stream().collect(Collectors.toMap(Instrument::symbol, instrument -> instrument));
    }

    List<Map<String, ?>> greeting() {
        unfinished.clear();
        resumedAfter = Map.copyOf(cursors);
        List<?> places = cursors.entrySet().stream()
                .map(cursor -> Map.of("shard", cursor.getKey(), "position", cursor.getValue()))
                .toList();
        return List.of(
                Map.of("type", "logon", "key", key),
                Map.of("type", "subscribe", "instruments", instruments.keySet(), "cursors", places));
    }

    /** Returns whether to stay. */
    boolean onMessage(JsonNode message) {
        int shard = message.path("shard").asInt();
        switch (message.get("type").asText()) {
            case "snapshot" -> onSnapshot(shard, message);
            case "update" -> onUpdate(shard, message);
            case "heartbeat" ->
                message.get("shards")
                        .forEach(each -> advance(
                                each.get("shard").asInt(),
                                each.get("feed_position").asLong()));
            case "reject", "invalid", "close" -> {
                return false;
            }
            default -> {}
        }
        return true;
    }

    private void onSnapshot(int shard, JsonNode part) {
        List<JsonNode> parts = snapshots.compute(
                shard,
                (same, earlier) -> earlier == null || part.get("first").asBoolean() ? new ArrayList<>() : earlier);
        parts.add(part);
        if (!part.get("last").asBoolean()) {
            return;
        }
        cursors.put(shard, part.get("position").asLong());
        for (Instrument instrument : instruments.values()) {
            if (Sharding.shardOf(instrument.id(), shardCount) == shard) {
                books.onSnapshot(
                        instrument.symbol(),
                        entriesOf(parts, "sequences", instrument)
                                .mapToLong(entry -> entry.get("sequence").asLong())
                                .sum(),
                        entriesOf(parts, "orders", instrument)
                                .sorted(Comparator.comparingLong(
                                        order -> order.get("priority").asLong()))
                                .map(order -> eventOf(FeedEventKind.ADD, order, instrument))
                                .map(add ->
                                        new FollowedBooks.Order(add.side(), add.price(), add.quantity(), add.orderId()))
                                .toList());
            }
        }
    }

    private void onUpdate(int shard, JsonNode part) {
        Instrument instrument =
                Objects.requireNonNull(instruments.get(part.get("instrument").asText()));
        List<MarketUpdate.Event> events = unfinished.computeIfAbsent(shard, absent -> new ArrayList<>());
        part.get("events")
                .forEach(event -> events.add(eventOf(
                        FeedEventKind.valueOf(event.get("kind").asText().toUpperCase(Locale.ROOT)),
                        event,
                        instrument)));
        if (!part.get("last").asBoolean()) {
            return;
        }
        unfinished.remove(shard);
        long position = part.get("position").asLong();
        long sequence = part.get("sequence").asLong();
        advance(shard, position - 1);
        if (position != resumedAfter.getOrDefault(shard, -1L) + 1 || sequence > books.sequenceOf(instrument.symbol())) {
            books.onUpdate(new MarketUpdate(
                    instrument.symbol(),
                    part.get("epoch").asInt(),
                    sequence,
                    part.get("time_micros").asLong(),
                    events));
        }
    }

    private void advance(int shard, long position) {
        cursors.computeIfPresent(shard, (same, earlier) -> Math.max(earlier, position));
    }

    private static Stream<JsonNode> entriesOf(List<JsonNode> parts, String name, Instrument instrument) {
        return parts.stream()
                .flatMap(part -> part.get(name).valueStream())
                .filter(entry -> entry.get("instrument").asText().equals(instrument.symbol()));
    }

    private static MarketUpdate.Event eventOf(FeedEventKind kind, JsonNode event, Instrument instrument) {
        return new MarketUpdate.Event(
                kind,
                event.get("order_id").asLong(),
                Side.valueOf(event.get("side").asText().toUpperCase(Locale.ROOT)),
                instrument.lot().count(event.path("quantity").asText("0")),
                instrument.tick().count(event.path("price").asText("0")));
    }
}
