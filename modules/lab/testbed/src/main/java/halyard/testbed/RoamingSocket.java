package halyard.testbed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import halyard.admin.Wait;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A WebSocket of JSON that moves to the next node when its own closes or falls silent. Its listener is called by one thread at a time. */
final class RoamingSocket implements AutoCloseable {
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final long SILENCE_MS = 1500;
    private static final Duration RETRY = Duration.ofMillis(50);

    private final List<URI> nodes;
    private final Supplier<List<Map<String, ?>>> greeting;
    private final Predicate<JsonNode> listener;
    private volatile boolean isClosed;

    /** The greeting is sent on each connection. The listener returns whether to stay. */
    RoamingSocket(List<URI> nodes, Supplier<List<Map<String, ?>>> greeting, Predicate<JsonNode> listener) {
        this.nodes = nodes;
        this.greeting = greeting;
        this.listener = listener;
        var thread = new Thread(this::roam, "roaming-socket");
        thread.setDaemon(true);
        thread.start();
    }

    static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void roam() {
        for (int next = 0; !isClosed; next++) {
            try {
                visit(nodes.get(next % nodes.size()));
            } catch (CompletionException refused) {
                Wait.sleep(RETRY);
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private void visit(URI node) throws InterruptedException {
        var inbox = new Inbox();
        WebSocket socket = HTTP.newWebSocketBuilder()
                .connectTimeout(Duration.ofMillis(SILENCE_MS))
                .buildAsync(node, inbox)
                .join();
        try {
            for (Map<String, ?> message : greeting.get()) {
                socket.sendText(JSON.valueToTree(message).toString(), true).join();
            }
            String text;
            do {
                text = inbox.messages.poll(SILENCE_MS, TimeUnit.MILLISECONDS);
            } while (!isClosed && text != null && !text.isEmpty() && listener.test(parse(text)));
        } finally {
            socket.abort();
        }
    }

    private static final class Inbox implements WebSocket.Listener {
        /** An empty one is the end. */
        final BlockingQueue<String> messages = new LinkedBlockingQueue<>();

        private final StringBuilder partial = new StringBuilder();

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
        public @Nullable CompletionStage<?> onClose(WebSocket from, int status, String reason) {
            messages.add("");
            return null;
        }

        @Override
        public void onError(WebSocket from, Throwable error) {
            messages.add("");
        }
    }
}
