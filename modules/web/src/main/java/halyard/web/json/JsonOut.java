package halyard.web.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import halyard.orders.ClientId;
import halyard.venue.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Writes one JSON object. Every 64-bit number and decimal goes as a string, which JavaScript can't round. */
public final class JsonOut {
    private static final JsonFactory FACTORY = new JsonFactory();

    private interface Write {
        void run() throws IOException;
    }

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
    private final JsonGenerator json;

    public JsonOut() {
        try {
            json = FACTORY.createGenerator(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        object();
    }

    public static JsonOut of(String type) {
        return new JsonOut().text("type", type);
    }

    public JsonOut text(String name, @Nullable String value) {
        return write(() -> json.writeStringField(name, value));
    }

    public JsonOut name(String name, @Nullable Enum<?> value) {
        return text(name, value == null ? null : Names.of(value));
    }

    public JsonOut id(String name, ClientId id) {
        return text(name, id.isEmpty() ? null : id.toString());
    }

    public JsonOut integer(String name, int value) {
        return write(() -> json.writeNumberField(name, value));
    }

    public JsonOut wide(String name, long value) {
        return text(name, Long.toString(value));
    }

    public JsonOut decimal(String name, Step step, long count) {
        return text(name, step.format(count));
    }

    public JsonOut flag(String name, boolean value) {
        return write(() -> json.writeBooleanField(name, value));
    }

    /** Starts an array, which {@link #end} ends. */
    public JsonOut array(String name) {
        return write(() -> json.writeArrayFieldStart(name));
    }

    /** Starts an object in an array, which {@link #end} ends. */
    public JsonOut object() {
        return write(json::writeStartObject);
    }

    /** Adds a string to an array. */
    public JsonOut item(String value) {
        return write(() -> json.writeString(value));
    }

    public JsonOut end() {
        return write(json.getOutputContext().inArray() ? json::writeEndArray : json::writeEndObject);
    }

    /** Ends whatever is still open. */
    public byte[] finish() {
        write(json::close);
        return bytes.toByteArray();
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
