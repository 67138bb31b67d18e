package halyard.web;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.runtime.Address;
import java.net.URI;
import java.net.http.WebSocket;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A WebSocket of the JDK's. In JSON, single quotes stand for double ones. */
final class Stream implements WebSocket.Listener, AutoCloseable {
    private static final List<String> ROUTINE =
            List.of("logon_accepted", "heartbeat", "feed_heartbeat", "market_heartbeat");
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(30);

    final WebSocket socket;
    private final String schema;

    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final StringBuilder partial = new StringBuilder();

    Stream(Address address) {
        this(address, "/v1/stream", "GatewayMessage");
    }

    Stream(Address address, String path, String schema) {
        this.schema = schema;
        socket = Caller.HTTP
                .newWebSocketBuilder()
                .buildAsync(URI.create("ws://" + address + path), this)
                .join();
    }

    void send(String json) {
        Description.check("ClientMessage", Description.json(json));
        sendAnything(json);
    }

    void sendAnything(String text) {
        socket.sendText(text.replace('\'', '"'), true).join();
    }

    JsonNode ask(String json) {
        send(json);
        return next();
    }

    /** The next message that is no heartbeat. */
    JsonNode next() {
        return await(message -> !ROUTINE.contains(message.get("type").asText()));
    }

    /** Skips to a heartbeat in which every shard is like that. */
    JsonNode awaitHeartbeat(Predicate<JsonNode> shard) {
        return await(
                message -> message.path("shards").valueStream().filter(shard).count() == TestVenue.SHARDS);
    }

    JsonNode await(Predicate<JsonNode> wanted) {
        long deadlineNs = System.nanoTime() + PATIENCE_NS;
        try {
            while (true) {
                String text = messages.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
                JsonNode message = Description.parse(Objects.requireNonNull(text, "no such message came"));
                Description.check(schema, message);
                if (wanted.test(message)) {
                    return message;
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence data, boolean last) {
        partial.append(data);
        if (last) {
            messages.add(partial.toString());
            partial.setLength(0);
        }
        from.request(1);
        return null;
    }

    @Override
    public void close() {
        socket.abort();
    }
}
