package halyard.simulator.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.simulator.SimulationFailure;
import halyard.venue.Service;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The client's side of one HTTP connection, on which it pipelines. */
final class HttpPipeline extends Connection {
    private final Codec responses = new Codec(new HttpResponseDecoder(), new HttpObjectAggregator(1 << 24));
    private final ArrayDeque<Consumer<JsonNode>> askers = new ArrayDeque<>();
    private final Consumer<JsonNode> onAck;

    HttpPipeline(TextVenue venue, String client, int session, Consumer<JsonNode> onAck) {
        super(venue, client, session, venue.anyPort(Service.HTTP));
        this.onAck = onAck;
    }

    @Override
    boolean isLoggedOn() {
        return true;
    }

    @Override
    void write(Request request) {
        String path = request.action.hasRef() ? "/v1/orders/" + Json.wordFor(request.action.kind) : "/v1/orders";
        ask("POST " + path, Json.of(request).put("session", session).toString(), answer -> {
            onAnswer(request, Json.answerIn(answer));
            if (answer.has("outcome")) {
                if (!answer.path("client_id").asText().equals(request.id)) {
                    throw new SimulationFailure(request + " had another's answer: " + answer);
                }
                venue.sent.onAcked(request.id, venue.world.nowNs());
                onAck.accept(answer);
            }
        });
    }

    /** If the connection breaks first, {@code then} hears nothing. */
    void ask(String methodAndPath, String body, Consumer<JsonNode> then) {
        log("> " + methodAndPath + " " + body);
        askers.add(then);
        send((methodAndPath + " HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer " + venue.key
                        + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8));
    }

    @Override
    void onBytes(byte[] bytes) {
        responses.feed(bytes);
        while (!isClosed() && responses.nextDecoded() instanceof FullHttpResponse response) {
            String body = response.content().toString(UTF_8);
            int status = response.status().code();
            log("< " + status + " " + body);
            JsonNode answer = Json.parse(body);
            if (!fits(status, answer.path("type").asText())) {
                throw new SimulationFailure(this + " had status " + status + " with " + body);
            }
            askers.remove().accept(answer);
            age();
        }
    }

    private static boolean fits(int status, String type) {
        return switch (type) {
            case "invalid" -> status == 400;
            case "reject" -> status == 429 || status == 503;
            case "unknown" -> status == 504;
            default -> status == 200;
        };
    }
}
