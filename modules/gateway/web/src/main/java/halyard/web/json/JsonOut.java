package halyard.web.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.io.SerializedString;
import halyard.orders.ClientId;
import halyard.venue.Step;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one JSON object, and is reused once that is finished. Every 64-bit number and decimal goes as a string, which
 * JavaScript can't round.
 */
public final class JsonOut {
    private static final JsonFactory FACTORY =
            new JsonFactoryBuilder().rootValueSeparator((String) null).build();
    private static final int MAX_SPARES = 4;
    private static final int MAX_SPARE_BYTES = 1 << 20;
    private static final FastThreadLocal<ArrayDeque<JsonOut>> SPARES = new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<JsonOut> initialValue() {
            return new ArrayDeque<>();
        }
    };

    /** Of fields and enums, and so never a client's text. */
    private static final Map<String, SerializedString> ENCODED_NAMES = new ConcurrentHashMap<>();

    private interface Write {
        void run() throws IOException;
    }

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    private final byte[] scratch = new byte[64];
    private final UnsafeBuffer scratchView = new UnsafeBuffer(scratch);
    private final JsonGenerator json;

    private JsonOut() {
        try {
            json = FACTORY.createGenerator(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static JsonOut start() {
        JsonOut spare = SPARES.get().pollLast();
        return (spare == null ? new JsonOut() : spare).object();
    }

    public static JsonOut of(String type) {
        return start().text("type", type);
    }

    public JsonOut text(String name, @Nullable String value) {
        return field(name).write(() -> json.writeString(value));
    }

    public JsonOut name(String name, @Nullable Enum<?> value) {
        return value == null ? text(name, null) : field(name).write(() -> json.writeString(encoded(Names.of(value))));
    }

    public JsonOut id(String name, ClientId id) {
        return id.isEmpty() ? text(name, null) : field(name).writeScratch(id.getText(scratchView, 0));
    }

    public JsonOut integer(String name, int value) {
        return field(name).write(() -> json.writeNumber(value));
    }

    public JsonOut wide(String name, long value) {
        return field(name).writeScratch(NumberOutput.outputLong(value, scratch, 0));
    }

    public JsonOut decimal(String name, Step step, long count) {
        return step.equals(Step.ONE) ? wide(name, count) : text(name, step.format(count));
    }

    /** Writes what {@link halyard.orders.TradeId} does, without garbage. */
    public JsonOut tradeId(int instrument, long sequence, int fillIndex) {
        int end = NumberOutput.outputInt(instrument, scratch, 0);
        scratch[end] = '-';
        end = NumberOutput.outputLong(sequence, scratch, end + 1);
        scratch[end] = '-';
        return field("trade_id").writeScratch(NumberOutput.outputInt(fillIndex, scratch, end + 1));
    }

    public JsonOut flag(String name, boolean value) {
        return field(name).write(() -> json.writeBoolean(value));
    }

    /** Starts an array, which {@link #end} ends. */
    public JsonOut array(String name) {
        return field(name).write(() -> json.writeStartArray());
    }

    /** Starts an object in an array, which {@link #end} ends. */
    public JsonOut object() {
        return write(() -> json.writeStartObject());
    }

    /** Starts an object, which {@link #end} ends. */
    public JsonOut object(String name) {
        return field(name).object();
    }

    /** Starts an array in an array, which {@link #end} ends. */
    public JsonOut array() {
        return write(() -> json.writeStartArray());
    }

    public JsonOut item(int value) {
        return write(() -> json.writeNumber(value));
    }

    /** Adds a string to an array. */
    public JsonOut item(String value) {
        return write(() -> json.writeString(value));
    }

    public JsonOut end() {
        return json.getOutputContext().inArray() ? write(json::writeEndArray) : write(json::writeEndObject);
    }

    /** Ends whatever is still open. This object must not be used again. */
    public byte[] finish() {
        do {
            end();
        } while (!json.getOutputContext().inRoot());
        write(json::flush);
        byte[] whole = bytes.toByteArray();
        bytes.reset();
        if (whole.length <= MAX_SPARE_BYTES && SPARES.get().size() < MAX_SPARES) {
            SPARES.get().add(this);
        }
        return whole;
    }

    private static SerializedString encoded(String name) {
        SerializedString known = ENCODED_NAMES.get(name);
        return known != null ? known : ENCODED_NAMES.computeIfAbsent(name, SerializedString::new);
    }

    private JsonOut field(String name) {
        return write(() -> json.writeFieldName(encoded(name)));
    }

    private JsonOut writeScratch(int length) {
        return write(() -> json.writeUTF8String(scratch, 0, length));
    }

    private JsonOut write(Write step) {
        try {
            step.run();
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
