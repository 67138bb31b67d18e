package halyard.dialects.web;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.dialects.GatewayHealth;
import halyard.dialects.Listing;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.load.dialect.Dialect;
import halyard.orders.Action;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A session's actions as HTTP requests, over a pool of connections that each carry one at a time. When all are busy it
 * pipelines, and opens another. One more connection polls the gateway, in place of heartbeats.
 */
final class HttpConversation implements Conversation {
    private static final int MAX_CONNECTIONS = 32;
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    /** Well within the gateway's limit for idle connections. */
    private static final long REFRESH_NS = 20_000_000_000L;

    private static final long POLL = -2;
    private static final byte[] NOTHING = {};

    private final Dialect.Logon logon;
    private final Answers answers;
    private final Translator translator;
    private final String host;
    private final String authorization;
    private final GatewayHealth health;
    private final Connection watcher;
    private final List<Connection> pool = new ArrayList<>();
    /** The last to be used is the next, as in most clients' pools. */
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();

    private final Set<Connection> written = new LinkedHashSet<>();
    private @Nullable Connection opening;
    private boolean isAccepted;
    private int turn;

    HttpConversation(Dialect.Logon logon, Answers answers, Listing listing) {
        this.logon = logon;
        this.answers = answers;
        translator = new Translator(listing, answers);
        host = logon.address().toString();
        authorization = "Bearer " + logon.key();
        health = GatewayHealth.of(logon);
        watcher = new Connection();
        opening = new Connection();
    }

    @Override
    public void submit(long request, Action action, boolean resubmission) {
        if (idle.isEmpty() && opening == null && pool.size() < MAX_CONNECTIONS) {
            opening = new Connection();
        }
        turn = (turn + 1) % pool.size();
        Connection connection = idle.isEmpty() ? pool.get(turn) : idle.removeLast();
        byte[] body = translator
                .write(JsonOut.start(), action, resubmission)
                .integer("session", logon.session())
                .finish();
        String path = action.hasRef() ? "/v1/orders/" + Names.of(action.kind) : "/v1/orders";
        connection.send(request, HttpMethod.POST, path, body);
        written.add(connection);
    }

    @Override
    public void ping() {
        refreshIdle();
    }

    private void refreshIdle() {
        while (!idle.isEmpty() && logon.loop().nanoTime() - idle.element().sentNs > REFRESH_NS) {
            idle.remove().poll();
        }
    }

    @Override
    public void flush() {
        refreshIdle();
        written.forEach(Connection::flush);
        written.clear();
    }

    @Override
    public int backlog() {
        boolean pipelines = idle.isEmpty() && !pool.isEmpty();
        return watcher.backlog()
                + (pipelines ? pool.get((turn + 1) % pool.size()).backlog() : 0);
    }

    @Override
    public void close() {
        watcher.close();
        if (opening != null) {
            opening.close();
        }
        pool.forEach(Connection::close);
    }

    private final class Connection extends Line {
        private final LongArrayQueue requests = new LongArrayQueue();

        private long sentNs;

        Connection() {
            super(HttpConversation.this.logon, HttpConversation.this.answers);
            dial(new HttpRequestEncoder(), new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));
        }

        @Override
        void onOpen() {
            poll();
        }

        @Override
        void onMessage(Object message) {
            var response = (FullHttpResponse) message;
            if (response.decoderResult().isFailure()) {
                answers.broken();
                return;
            }
            long request = requests.pollLong();
            JsonNode body = Translator.parse(response.content());
            if (equals(opening)) {
                opening = null;
                pool.add(this);
            }
            if (requests.isEmpty() && !equals(watcher)) {
                idle.add(this);
            }
            if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
                answers.ended(CloseCode.BAD_KEY, body.required("reason").asText());
            } else if (request == POLL) {
                onPolled(body);
            } else if (response.status().equals(HttpResponseStatus.OK)) {
                translator.onAck(body, 0);
                body.required("fills").forEach(trade -> translator.onFill(body, trade, 0));
            } else {
                translator.onRefusal(body, request);
            }
        }

        void poll() {
            send(POLL, HttpMethod.GET, "/v1/venue", NOTHING);
            flush();
        }

        void send(long number, HttpMethod method, String path, byte[] body) {
            FullHttpRequest request =
                    new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
            request.headers()
                    .add(HttpHeaderNames.HOST, host)
                    .add(HttpHeaderNames.AUTHORIZATION, authorization)
                    .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
            requests.addLong(number);
            sentNs = logon.loop().nanoTime();
            write(request);
        }

        private void onPolled(JsonNode venue) {
            if (!venue.has("shards")) {
                answers.ended(CloseCode.UNAVAILABLE, venue.toString());
                return;
            }
            if (!isAccepted && !pool.isEmpty() && watcher.sentNs != 0) {
                isAccepted = true;
                answers.accepted("");
                health.watch(watcher.channel(), answers, watcher::poll);
            }
            if (isAccepted) {
                health.onAnswer(
                        answers,
                        shard -> Translator.flag(venue.required("shards").required(shard), "reachable"));
            }
        }
    }
}
