package halyard.dialects.web;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import halyard.client.Ack;
import halyard.client.FillReport;
import halyard.dialects.Listing;
import halyard.load.dialect.Answers;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import halyard.web.json.Requests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** A load's side of the JSON that HTTP and WebSocket share. An answer that it can't read throws, and ends the run. */
final class Translator {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Listing listing;
    private final Answers answers;
    private final Ack ack = new Ack();
    private final FillReport fill = new FillReport();

    Translator(Listing listing, Answers answers) {
        this.listing = listing;
        this.answers = answers;
    }

    static JsonNode parse(ByteBuf json) {
        try {
            return JSON.readTree(ByteBufUtil.getBytes(json));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String symbol(JsonNode message) {
        return message.required("instrument").asText();
    }

    static long wide(JsonNode message, String name) {
        return Long.parseLong(message.required(name).textValue());
    }

    static int integer(JsonNode message, String name) {
        return message.required(name).intValue();
    }

    static boolean flag(JsonNode message, String name) {
        return message.required(name).booleanValue();
    }

    static long steps(JsonNode message, String name, Step step) {
        return step.count(message.required(name).textValue());
    }

    static <E extends Enum<E>> E choice(JsonNode message, String name, Class<E> type) {
        JsonNode value = message.required(name);
        return Objects.requireNonNull(Names.find(type, value.asText()), message::toString);
    }

    JsonOut write(JsonOut out, Action action, boolean resubmission) {
        return Requests.write(out, action, listing.byId(action.instrument), resubmission);
    }

    /** Report number 0 marks what is outside the session's stream. */
    void onAck(JsonNode message, long reportNumber) {
        Instrument instrument = listing.bySymbol(symbol(message));
        ack.position = wide(message, "position");
        ack.reportNumber = reportNumber;
        ack.repeat = reportNumber == 0;
        ack.epoch = integer(message, "epoch");
        ack.sequence = wide(message, "sequence");
        ack.timeMicros = wide(message, "time_micros");
        ack.account = integer(message, "account");
        ack.instrument = instrument.id();
        ack.kind = choice(message, "kind", ActionKind.class);
        ack.clientId.setText(message.required("client_id").asText(""));
        ack.refId.setText(message.required("ref_id").asText(""));
        ack.outcome = choice(message, "outcome", Outcome.class);
        ack.orderId = wide(message, "order_id");
        ack.openQuantity = steps(message, "open_quantity", instrument.lot());
        ack.filledQuantity = steps(message, "filled_quantity", instrument.lot());
        ack.fillCount = integer(message, "fill_count");
        ack.cancelCause = choice(message, "cancel_cause", CancelCause.class);
        answers.ack(ack);
    }

    /** Over HTTP, {@code head} is the ack that holds the trade. Over a WebSocket they are one message. */
    void onFill(JsonNode head, JsonNode trade, long reportNumber) {
        Instrument instrument = listing.bySymbol(symbol(head));
        fill.position = wide(head, "position");
        fill.reportNumber = reportNumber;
        fill.repeat = reportNumber == 0;
        fill.epoch = integer(head, "epoch");
        fill.sequence = wide(head, "sequence");
        fill.timeMicros = wide(head, "time_micros");
        fill.account = integer(head, "account");
        fill.instrument = instrument.id();
        fill.clientId.setText(head.required(head.hasNonNull("ref_id") ? "ref_id" : "client_id")
                .asText());
        fill.orderId = wide(head, "order_id");
        fill.maker = head.path("maker").booleanValue();
        fill.fillIndex = integer(trade, "fill_index");
        fill.side = choice(trade, "side", Side.class);
        fill.price = steps(trade, "price", instrument.tick());
        fill.quantity = steps(trade, "quantity", instrument.lot());
        fill.openQuantity = steps(trade, "open_quantity", instrument.lot());
        answers.fill(fill);
    }

    /** Takes any answer to an attempt but an ack. */
    void onRefusal(JsonNode message, long request) {
        switch (message.required("type").asText()) {
            case "reject" ->
                answers.reject(
                        request,
                        choice(message, "cause", RejectCause.class),
                        integer(message, "retry_after_ms"),
                        message.hasNonNull("try_site") ? choice(message, "try_site", Site.class) : null);
            case "invalid" ->
                answers.invalid(request, message.required("reason").asText());
            case "unknown" -> answers.unknown(request);
            default -> throw new IllegalStateException("a gateway sent " + message);
        }
    }
}
