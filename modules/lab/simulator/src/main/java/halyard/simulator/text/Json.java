package halyard.simulator.text;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.orders.Action;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.simulator.SimulationFailure;
import halyard.simulator.text.Request.Answer;
import halyard.simulator.text.Request.Flaw;
import java.io.UncheckedIOException;
import java.util.Locale;

/** What HTTP and WebSocket messages have in common, as docs/http.md describes them. */
final class Json {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private Json() {}

    static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    static JsonNode parse(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String wordFor(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    static ObjectNode of(Request request) {
        Action action = request.action;
        ObjectNode fields = object().put("account", action.account)
                .put("instrument", TextVenue.symbolOf(action.instrument))
                .put("client_id", request.id)
                .put("resubmission", request.isResubmission);
        if (action.hasRef()) {
            fields.put("ref_id", request.namedId);
        } else {
            fields.put("side", wordFor(action.side)).put("time_in_force", wordFor(action.timeInForce));
        }
        putTerms(fields, action.terms());
        if (action.hasQuantity()) {
            fields.put("quantity", request.quantityText());
        }
        if (action.hasPrice()) {
            fields.put("price", action.price == Action.MARKET_PRICE ? "market" : Long.toString(action.price));
        }
        return request.flaw == Flaw.UNKNOWN_FIELD ? fields.put("colour", "red") : fields;
    }

    private static void putTerms(ObjectNode fields, OrderTerms terms) {
        if (terms.hasStop()) {
            fields.put("stop_price", terms.stopPrice);
        }
        if (terms.peak != OrderTerms.NO_PEAK) {
            fields.put("peak", terms.peak);
        }
        if (terms.expiresMicros != OrderTerms.NEVER) {
            fields.put("time_in_force", "gtd").put("expires_micros", terms.expiresMicros);
        }
        if (terms.selfTrade != SelfTradeMode.CANCEL_INCOMING) {
            fields.put("self_trade", wordFor(terms.selfTrade));
        }
    }

    static Answer answerIn(JsonNode message) {
        return switch (message.path("type").asText()) {
            case "ack" ->
                message.path("repeat").asBoolean() && !message.path("original").asBoolean()
                        ? Answer.REPEAT
                        : Answer.ORIGINAL;
            case "reject" -> Answer.REJECTED;
            case "invalid" -> Answer.INVALID;
            case "unknown" -> Answer.IN_DOUBT;
            default -> throw new SimulationFailure("this answers no action: " + message);
        };
    }
}
