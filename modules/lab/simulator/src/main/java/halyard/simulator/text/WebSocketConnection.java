package halyard.simulator.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.gateway.base.Caller;
import halyard.runtime.Link;
import halyard.simulator.SimulationFailure;
import halyard.venue.Service;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;

/** The client's side of one WebSocket. */
final class WebSocketConnection extends Connection {
    private static final String UPGRADE = """
            GET /v1/stream HTTP/1.1\r
            Host: gateway\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """;
    private static final String END_OF_HEAD = "\r\n\r\n";

    private final WebSocketClient client;
    private final JsonNode logon;
    private final Codec frames =
            new Codec(new WebSocket13FrameEncoder(true), new WebSocket13FrameDecoder(false, false, 1 << 20));
    private boolean upgraded;
    private boolean isAccepted;

    WebSocketConnection(WebSocketClient client, int session, JsonNode logon) {
        super(client.venue, client.name, session, client.nextPort(Service.HTTP));
        this.client = client;
        this.logon = logon;
    }

    @Override
    public void onOpen(Link link) {
        send(UPGRADE.getBytes(ISO_8859_1));
    }

    /** Requests may follow a logon at once. */
    @Override
    boolean isLoggedOn() {
        return upgraded;
    }

    @Override
    boolean followsChains() {
        return logon.has("generation") || isAccepted;
    }

    @Override
    void write(Request request) {
        transmit(Json.of(request).put("type", Json.wordFor(request.action.kind)).put("request", request.number));
    }

    void ping() {
        send(frames.encode(new TextWebSocketFrame("{\"type\":\"ping\"}")));
    }

    @Override
    void onBytes(byte[] bytes) {
        frames.feed(upgraded ? bytes : takeUpgrade(new String(bytes, ISO_8859_1)));
        for (Object frame; !isClosed() && (frame = frames.nextDecoded()) != null; age()) {
            if (frame instanceof TextWebSocketFrame message) {
                String text = message.text();
                log("< " + text);
                onMessage(Json.parse(text));
            } else if (frame instanceof PingWebSocketFrame ping) {
                send(frames.encode(new PongWebSocketFrame(ping.content())));
            }
        }
    }

    /** Returns what came behind it. */
    private byte[] takeUpgrade(String input) {
        if (!input.startsWith("HTTP/1.1 101") || !input.contains(END_OF_HEAD)) {
            throw new SimulationFailure(this + " was not upgraded: " + input);
        }
        upgraded = true;
        transmit(logon);
        return input.substring(input.indexOf(END_OF_HEAD) + END_OF_HEAD.length())
                .getBytes(ISO_8859_1);
    }

    private void onMessage(JsonNode message) {
        switch (message.path("type").asText()) {
            case "logon_accepted" ->
                onAccepted(client.onLogonAccepted(message.path("first_logon").asText()));
            case "heartbeat" -> message.path("shards").forEach(client::onHeartbeat);
            case "fill", "restated", "bust" -> client.onReport(message);
            case "ack" -> onAck(message);
            case "later_generation" ->
                client.onLaterGeneration(message.path("generation").asLong());
            case "close" -> onClose(message);
            default -> {
                Request request = requestOf(message);
                request.isCalledAmbiguous = message.path("reason").asText().contains(Caller.AMBIGUOUS);
                onAnswer(request, Json.answerIn(message));
            }
        }
    }

    private void onAccepted(String firstLogon) {
        isAccepted = true;
        if (logon.path("defers_start").asBoolean()) {
            transmit(Json.object().put("type", "start_from").put("first_logon", firstLogon));
        }
    }

    private void onAck(JsonNode ack) {
        client.onReport(ack);
        String id = ack.path("client_id").asText();
        venue.sent.onAcked(id, venue.world.nowNs());
        if (ack.hasNonNull("request")) {
            Request request = requestOf(ack);
            if (!request.id.equals(id)) {
                throw new SimulationFailure(request + " had another's answer: " + ack);
            }
            onAnswer(request, Json.answerIn(ack));
        }
    }

    private void onClose(JsonNode message) {
        if (!message.path("cause").asText().matches("unavailable|silent|too_slow|superseded")) {
            throw new SimulationFailure(this + " was refused: " + message);
        }
        if (message.path("reason").asText().contains("no position to start from")) {
            rejectUnanswered();
        }
        close();
    }

    private Request requestOf(JsonNode answer) {
        if (!answer.hasNonNull("request")) {
            throw new SimulationFailure(this + " had an answer to no request: " + answer);
        }
        return venue.sent.all().get(answer.path("request").asInt());
    }

    private void transmit(JsonNode message) {
        String text = message.toString();
        log("> " + text);
        send(frames.encode(new TextWebSocketFrame(text)));
    }
}
