package halyard.dialects.web;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.client.Cursors;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.dialects.Listing;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.load.dialect.Dialect;
import halyard.orders.Action;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.net.URI;
import java.util.List;

/** A session over a WebSocket, with its reports and its feed. */
final class SocketConversation extends Line implements Conversation {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private final Listing listing;
    private final Translator translator;
    private final FeedTranslator feed;
    private final WebSocketClientHandshaker handshake;
    /** The gateway's clock less the loop's, at the least. */
    SocketConversation(Dialect.Logon logon, Answers answers, Listing listing) {
        super(logon, answers);
        this.listing = listing;
        translator = new Translator(listing, answers);
        feed = new FeedTranslator(listing, answers);
        handshake = WebSocketClientHandshakerFactory.newHandshaker(
                URI.create("ws://" + logon.address() + "/v1/stream"),
                WebSocketVersion.V13,
                null,
                false,
                EmptyHttpHeaders.INSTANCE,
                MAX_MESSAGE_BYTES);
        dial(new HttpClientCodec(), new HttpObjectAggregator(MAX_MESSAGE_BYTES));
    }

    @Override
    public void submit(long request, Action action, boolean resubmission) {
        send(translator.write(
                JsonOut.of(Names.of(action.kind)).wide("request", onWire(request)), action, resubmission));
    }

    @Override
    public void subscribe(long request, List<Integer> instruments, boolean snapshot, List<Cursors.Shard> cursors) {
        JsonOut out = JsonOut.of("subscribe")
                .wide("request", onWire(request))
                .flag("snapshot", snapshot)
                .array("instruments");
        instruments.forEach(id -> out.item(listing.byId(id).symbol()));
        send(withCursors(out.end(), cursors));
    }

    @Override
    public void startFrom(String firstLogon) {
        send(JsonOut.of("start_from").text("first_logon", firstLogon));
    }

    @Override
    public void ping() {
        send(JsonOut.of("ping"));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
    void onOpen() {
        handshake.handshake(channel());
    }

    @Override
    void onMessage(Object message) {
        if (message instanceof TextWebSocketFrame text) {
            onText(Translator.parse(text.content()));
        } else if (message instanceof FullHttpResponse response
                && response.decoderResult().isSuccess()) {
            handshake.finishHandshake(channel(), response);
            JsonOut out = JsonOut.of("logon")
                    .text("key", logon.key())
                    .integer("session", logon.session())
                    .flag("defers_start", logon.defersStart());
            // The handshake takes its HTTP codec out in a task of its own, which must come first.
            channel().eventLoop().execute(() -> {
                send(withCursors(out, logon.cursors()));
                flush();
            });
        }
    }

    private void onText(JsonNode message) {
        switch (message.required("type").asText()) {
            case "ack" -> translator.onAck(message, reportNumber(message));
            case "fill" -> translator.onFill(message, message, reportNumber(message));
            case "update" -> feed.onUpdate(message);
            case "heartbeat" -> feed.onHeartbeat(message);
            case "feed_heartbeat" -> feed.onIdle(message);
            case "snapshot" -> feed.onSnapshot(message);
            case "subscribed" -> feed.onSubscribed(request(message));
            case "logon_accepted" ->
                answers.accepted(message.required("first_logon").asText());
            case "close" ->
                answers.ended(
                        Translator.choice(message, "cause", CloseCode.class),
                        message.required("reason").asText());
            default -> translator.onRefusal(message, request(message));
        }
    }

    private void send(JsonOut message) {
        write(new TextWebSocketFrame(Unpooled.wrappedBuffer(message.finish())));
    }

    private static long reportNumber(JsonNode report) {
        long number = Translator.wide(report, "report_number");
        if (Translator.flag(report, "repeat") != (number == 0)) {
            throw new IllegalStateException("a gateway sent " + report);
        }
        return number;
    }

    /** The client library's numbers have a sign, which goes in the lowest bit. */
    private static long onWire(long request) {
        return request < 0 ? -2 * request + 1 : 2 * request;
    }

    private static long request(JsonNode answer) {
        long number = Translator.wide(answer, "request");
        return number % 2 == 1 ? -(number / 2) : number / 2;
    }

    private static JsonOut withCursors(JsonOut out, List<Cursors.Shard> cursors) {
        out.array("cursors");
        for (Cursors.Shard cursor : cursors) {
            out.object()
                    .integer("shard", cursor.shard())
                    .wide("position", cursor.position())
                    .wide("report_number", cursor.number())
                    .integer("era", cursor.era())
                    .wide("seen", cursor.seen())
                    .end();
        }
        return out.end();
    }
}
