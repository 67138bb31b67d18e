package halyard.web.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import halyard.venue.Step;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request's fields, as the text that was sent, so that no number passes through a double. Every method throws
 * {@link BadRequest}. A field that nothing reads is an error, since a misspelt one would change what an order means.
 */
public final class Fields {
    private static final int MAX_NAME_LENGTH = 64;
    private static final int MAX_DIGITS = 48;
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]{1,9})?");
    private static final String NOT_UTF_8 = "JSON must be in UTF-8";
    // Strangers choose the names, and the parser keeps a table of those that it has seen.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(MAX_NAME_LENGTH)
                    .build())
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();
    private static final Map<String, Field> BY_NAME =
            Arrays.stream(Field.values()).collect(Collectors.toMap(Field::toString, field -> field));
    private static final Set<Field> FLAGS = EnumSet.of(
            Field.DEFERS_START,
            Field.RESTATEMENTS,
            Field.OWN_SESSION,
            Field.RESUBMISSION,
            Field.SNAPSHOT,
            Field.STARTS_LATE,
            Field.STATUS,
            Field.WANTS_GENERATION,
            Field.SHARES_SESSION);

    private final @Nullable String[] values = new String[BY_NAME.size()];
    private final Set<Field> unread = EnumSet.noneOf(Field.class);
    private List<Fields> cursors = List.of();
    private List<Fields> quotes = List.of();
    private List<String> channels = List.of();
    private List<String> instruments = List.of();
    private List<String> earlierIds = List.of();
    /** Kept for {@link #requireAllRead}, so that the answer can still name the request. */
    private @Nullable String problem;

    private Fields() {}

    public static Fields ofJson(byte[] json) {
        // The parser would read an overlong sequence as an ASCII character, and so take one ID for another.
        if (!isUtf8(json)) {
            throw new BadRequest(NOT_UTF_8);
        }
        try (JsonParser parser = FACTORY.createParser(json)) {
            parser.nextToken();
            Fields fields = readObject(parser, true);
            if (parser.nextToken() != null) {
                throw new BadRequest("send one JSON object at a time");
            }
            return fields;
        } catch (JsonProcessingException e) {
            throw new BadRequest("this is not JSON: " + e.getOriginalMessage());
        } catch (IOException | IndexOutOfBoundsException | IllegalStateException e) {
            throw new BadRequest(NOT_UTF_8);
        }
    }

    /** Nearly all requests are ASCII, which is far quicker to tell. */
    public static boolean isUtf8(byte[] text) {
        int bits = 0;
        for (byte next : text) {
            bits |= next;
        }
        return bits >= 0 || ByteBufUtil.isText(Unpooled.wrappedBuffer(text), StandardCharsets.UTF_8);
    }

    public static Fields ofQuery(Map<String, List<String>> parameters) {
        var fields = new Fields();
        parameters.forEach(fields::addParameter);
        return fields;
    }

    /** Null if the field is left out, or is JSON's null. */
    public @Nullable String optional(Field field) {
        unread.remove(field);
        return values[field.ordinal()];
    }

    public String text(Field field) {
        String text = optional(field);
        if (text == null) {
            throw new BadRequest(Objects.requireNonNullElse(problem, field + " is missing"));
        }
        return text;
    }

    /** A number without its exponent, if it has one. Other text is left as it is. */
    public String decimal(Field field) {
        String text = text(field);
        return text.indexOf('e') < 0 && text.indexOf('E') < 0 ? text : plain(field, text);
    }

    public long number(Field field, long min, long max) {
        String text = text(field);
        try {
            long value = Long.parseLong(text.indexOf('.') < 0 ? decimal(field) : plain(field, text));
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException notWhole) {
            // The same message serves.
        }
        throw new BadRequest(field + " must be a whole number from " + min + " to " + max);
    }

    public long number(Field field, long min, long max, long otherwise) {
        return optional(field) == null ? otherwise : number(field, min, max);
    }

    public boolean flag(Field field, boolean otherwise) {
        String text = optional(field);
        if (text != null && !text.equals("true") && !text.equals("false")) {
            throw new BadRequest(field + " must be true or false");
        }
        return text == null ? otherwise : text.equals("true");
    }

    public <E extends Enum<E>> E choice(Field field, Class<E> type) {
        E constant = Names.find(type, text(field));
        if (constant == null) {
            throw new BadRequest(field + " must be one of " + String.join(", ", Names.all(type)));
        }
        return constant;
    }

    public List<Fields> cursors() {
        unread.remove(Field.CURSORS);
        return cursors;
    }

    public List<Fields> quotes() {
        unread.remove(Field.QUOTES);
        return quotes;
    }

    public List<String> instruments() {
        unread.remove(Field.INSTRUMENTS);
        return instruments;
    }

    public List<String> channels() {
        unread.remove(Field.CHANNELS);
        return channels;
    }

    public List<String> earlierIds() {
        unread.remove(Field.EARLIER_IDS);
        return earlierIds;
    }

    /** Call it before acting on the request. */
    public void requireAllRead() {
        if (problem != null) {
            throw new BadRequest(problem);
        }
        if (!unread.isEmpty()) {
            throw new BadRequest("this request takes no " + unread.iterator().next());
        }
    }

    /** The bounds keep a short text from standing for a huge one. */
    private static String plain(Field field, String text) {
        if (text.length() > MAX_DIGITS || !NUMBER.matcher(text).matches()) {
            return text;
        }
        BigDecimal value = new BigDecimal(text).stripTrailingZeros();
        if (Math.abs((long) value.scale()) > MAX_DIGITS) {
            throw new BadRequest(field + " is too " + (value.scale() < 0 ? "large" : "fine"));
        }
        return value.toPlainString();
    }

    private static Fields readObject(JsonParser parser, boolean outermost) throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw new BadRequest("a request must be a JSON object");
        }
        var fields = new Fields();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            Field field = parser.nextToken() == JsonToken.VALUE_NULL ? null : fields.add(name);
            if (field == Field.CURSORS
                    || field == Field.QUOTES
                    || field == Field.INSTRUMENTS
                    || field == Field.CHANNELS
                    || field == Field.EARLIER_IDS) {
                fields.readList(field, parser, outermost);
            } else if (field != null) {
                fields.values[field.ordinal()] = fields.readScalar(field, parser);
            }
            parser.skipChildren();
        }
        return fields;
    }

    /** A list's name is given once for each item. */
    private void addParameter(String name, List<String> texts) {
        Field field = add(name);
        if (field == Field.INSTRUMENTS) {
            instruments = texts;
        } else if (field == Field.CHANNELS) {
            channels = texts;
        } else if (field != null) {
            values[field.ordinal()] = texts.get(0);
            if (texts.size() > 1) {
                add(name);
            }
        }
    }

    private void readList(Field field, JsonParser parser, boolean allowed) throws IOException {
        if (!allowed || !parser.isExpectedStartArrayToken()) {
            note(field + (allowed ? " must be an array" : " has no place in a cursor or quote"));
        } else if (field == Field.CURSORS) {
            cursors = readObjects(parser);
        } else if (field == Field.QUOTES) {
            quotes = readObjects(parser);
        } else if (field == Field.INSTRUMENTS) {
            instruments = readTexts(field, parser);
        } else if (field == Field.CHANNELS) {
            channels = readTexts(field, parser);
        } else {
            earlierIds = readTexts(field, parser);
        }
    }

    private List<Fields> readObjects(JsonParser parser) throws IOException {
        List<Fields> objects = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (parser.isExpectedStartObjectToken()) {
                objects.add(readObject(parser, false));
            } else {
                note("a cursor or quote must be a JSON object");
                parser.skipChildren();
            }
        }
        return objects;
    }

    private List<String> readTexts(Field field, JsonParser parser) throws IOException {
        List<String> texts = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            texts.add(Objects.requireNonNullElse(readScalar(field, parser), ""));
            parser.skipChildren();
        }
        return texts;
    }

    private @Nullable String readScalar(Field field, JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_STRING || token.isNumeric() || (token.isBoolean() && FLAGS.contains(field))) {
            return parser.getText();
        }
        note(field + (FLAGS.contains(field) ? " must be true or false" : " takes strings or numbers"));
        return null;
    }

    private @Nullable Field add(String name) {
        Field field = BY_NAME.get(name);
        if (field == null) {
            note("there is no field " + BadRequest.quote(name));
        } else if (!unread.add(field)) {
            note(field + " is given twice");
        }
        return field;
    }

    private void note(String latest) {
        problem = Objects.requireNonNullElse(problem, latest);
    }

    long steps(Field field, Step step, long min, long max) {
        long count;
        try {
            count = step.count(decimal(field));
        } catch (IllegalArgumentException e) {
            throw new BadRequest(field + ": " + e.getMessage());
        }
        if (count < min || count > max) {
            throw new BadRequest(field + " must be from " + step.format(min) + " to " + step.format(max));
        }
        return count;
    }
}
