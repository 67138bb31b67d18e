package halyard.web.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import halyard.orders.ClientId;
import halyard.venue.Step;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one JSON object, and is reused once that is finished. Every 64-bit number and decimal goes as a string, which
 * JavaScript can't round. Names are the program's own, and need no escapes. Jackson writes any value that does.
 */
public final class JsonOut {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final int MAX_SPARES = 4;
    private static final int MAX_SPARE_BYTES = 1 << 20;

    /** For any number, decimal or ID, and the punctuation around it. */
    private static final int VALUE_BYTES = 64;

    private static final FastThreadLocal<ArrayDeque<JsonOut>> SPARES = new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<JsonOut> initialValue() {
            return new ArrayDeque<>();
        }
    };

    private byte[] bytes = new byte[512];
    private final UnsafeBuffer view = new UnsafeBuffer(bytes);
    private int length;
    private int depth;

    /** A bit for each level that is open, from the innermost up. It is set for an array. */
    private long arrays;

    private JsonOut() {}

    public static JsonOut start() {
        JsonOut spare = SPARES.get().pollLast();
        return (spare == null ? new JsonOut() : spare).open('{');
    }

    public static JsonOut of(String type) {
        return start().text("type", type);
    }

    public JsonOut text(String name, @Nullable String value) {
        return value == null ? field(name).put("null") : field(name).putString(value);
    }

    public JsonOut name(String name, @Nullable Enum<?> value) {
        return value == null
                ? text(name, null)
                : field(name).put('"').put(Names.of(value)).put('"');
    }

    public JsonOut id(String name, ClientId id) {
        if (id.isEmpty()) {
            return text(name, null);
        }
        field(name);
        int start = length + 1;
        int end = start + id.getText(view, start);
        for (int at = start; at < end; at++) {
            if (!isPlain(bytes[at])) {
                return putEscaped(id.toString());
            }
        }
        return put('"').moveTo(end).put('"');
    }

    public JsonOut integer(String name, int value) {
        return field(name).putNumber(value);
    }

    public JsonOut wide(String name, long value) {
        return field(name).put('"').putNumber(value).put('"');
    }

    public JsonOut decimal(String name, Step step, long count) {
        field(name).put('"');
        return moveTo(length + step.write(count, view, length)).put('"');
    }

    /** Writes what {@link halyard.orders.TradeId} does, without garbage. */
    public JsonOut tradeId(int instrument, long sequence, int fillIndex) {
        field("trade_id").put('"').putNumber(instrument).put('-').putNumber(sequence);
        return put('-').putNumber(fillIndex).put('"');
    }

    public JsonOut flag(String name, boolean value) {
        return field(name).put(value ? "true" : "false");
    }

    /** Starts an array, which {@link #end} ends. */
    public JsonOut array(String name) {
        return field(name).open('[');
    }

    /** Starts an object in an array, which {@link #end} ends. */
    public JsonOut object() {
        return next(0).open('{');
    }

    /** Starts an object, which {@link #end} ends. */
    public JsonOut object(String name) {
        return field(name).open('{');
    }

    /** Starts an array in an array, which {@link #end} ends. */
    public JsonOut array() {
        return next(0).open('[');
    }

    public JsonOut item(int value) {
        return next(0).putNumber(value);
    }

    /** Adds a string to an array. */
    public JsonOut item(String value) {
        return next(0).putString(value);
    }

    public JsonOut end() {
        if (depth == 0) {
            throw new IllegalStateException("nothing is open");
        }
        makeRoom(0);
        put((arrays & 1) == 0 ? '}' : ']');
        arrays >>>= 1;
        depth--;
        return this;
    }

    /** Ends whatever is still open. This object must not be used again. */
    public byte[] finish() {
        endAll();
        byte[] whole = Arrays.copyOf(bytes, length);
        recycle();
        return whole;
    }

    /** The same without a copy. The bytes are valid only during the call. */
    public void finish(ObjIntConsumer<byte[]> bytesAndLength) {
        endAll();
        bytesAndLength.accept(bytes, length);
        recycle();
    }

    private void endAll() {
        do {
            end();
        } while (depth > 0);
    }

    private void recycle() {
        length = 0;
        if (bytes.length <= MAX_SPARE_BYTES && SPARES.get().size() < MAX_SPARES) {
            SPARES.get().add(this);
        }
    }

    private JsonOut open(char bracket) {
        arrays = arrays << 1 | (bracket == '[' ? 1 : 0);
        depth++;
        return put(bracket);
    }

    private JsonOut field(String name) {
        return next(name.length()).put('"').put(name).put('"').put(':');
    }

    private JsonOut next(int nameLength) {
        makeRoom(nameLength);
        return bytes[length - 1] == '{' || bytes[length - 1] == '[' ? this : put(',');
    }

    private void makeRoom(int more) {
        if (length + more + VALUE_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + more + VALUE_BYTES));
            view.wrap(bytes);
        }
    }

    private JsonOut putString(String value) {
        for (int at = 0; at < value.length(); at++) {
            if (!isPlain(value.charAt(at))) {
                return putEscaped(value);
            }
        }
        makeRoom(value.length());
        return put('"').put(value).put('"');
    }

    private JsonOut putEscaped(String value) {
        var escaped = new ByteArrayOutputStream();
        try (JsonGenerator json = FACTORY.createGenerator(escaped)) {
            json.writeString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        makeRoom(escaped.size());
        view.putBytes(length, escaped.toByteArray());
        return moveTo(length + escaped.size());
    }

    private JsonOut putNumber(long value) {
        return moveTo(NumberOutput.outputLong(value, bytes, length));
    }

    @SuppressWarnings("deprecation") // No other method copies ASCII without garbage.
    private JsonOut put(String ascii) {
        ascii.getBytes(0, ascii.length(), bytes, length);
        return moveTo(length + ascii.length());
    }

    private JsonOut put(char ascii) {
        bytes[length++] = (byte) ascii;
        return this;
    }

    private JsonOut moveTo(int end) {
        length = end;
        return this;
    }

    private static boolean isPlain(int character) {
        return character >= ' ' && character <= '~' && character != '"' && character != '\\';
    }
}
