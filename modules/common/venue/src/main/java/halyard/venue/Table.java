package halyard.venue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** One TOML table, whose readers fail with a message that names the key. Keys may be in any letter case. */
final class Table {
    /** At the top of a file, it lists the keys of a later release, which this one is to ignore wherever they are. */
    private static final String OPTIONAL_KEYS = "optional_keys";

    private final Set<String> optionalKeys;
    private final String place;
    private final Spot spot;
    private final Map<String, JsonNode> values = new LinkedHashMap<>();

    Table(String place, JsonNode node) {
        this(place, Spot.TOP, node, new HashSet<>());
        if (values.containsKey(OPTIONAL_KEYS)) {
            optionalKeys.addAll(texts(OPTIONAL_KEYS, key -> key.toLowerCase(Locale.ROOT)));
            values.remove(OPTIONAL_KEYS);
        }
    }

    private Table(String place, Spot spot, JsonNode node, Set<String> optionalKeys) {
        this.optionalKeys = optionalKeys;
        this.spot = spot;
        this.place = place;
        if (!node.isObject() && !node.isMissingNode()) {
            throw problem("must be a table");
        }
        for (Map.Entry<String, JsonNode> entry : node.properties()) {
            if (values.put(entry.getKey().toLowerCase(Locale.ROOT), entry.getValue()) != null) {
                throw problem(entry.getKey(), "is given twice");
            }
        }
    }

    /** Refuses other keys, so that a misspelt one can't silently fall back on a default. */
    Table allowing(String... keys) {
        for (String key : values.keySet()) {
            if (!List.of(keys).contains(key) && !optionalKeys.contains(key)) {
                throw problem(key, "is not a known key; the keys here are " + String.join(", ", keys));
            }
        }
        return this;
    }

    Set<String> keys() {
        return values.keySet();
    }

    int integer(String key, int min, int max) {
        return integer(key, required(key), min, max);
    }

    int integerOr(int fallback, String key, int min, int max) {
        return values.containsKey(key) ? integer(key, min, max) : fallback;
    }

    boolean flagOr(boolean fallback, String key) {
        JsonNode value = values.get(key);
        if (value != null && !value.isBoolean()) {
            throw problem(key, "must be true or false, not " + value);
        }
        return value == null ? fallback : value.booleanValue();
    }

    List<Integer> integers(String key, int min, int max) {
        return list(key, value -> integer(key, value, min, max));
    }

    /** The parser refuses a text by throwing {@link IllegalArgumentException}. */
    <T> T text(String key, Function<String, T> parser) {
        return text(key, required(key), parser);
    }

    <T> List<T> texts(String key, Function<String, T> parser) {
        return list(key, value -> text(key, value, parser));
    }

    <T> T parse(String key, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw problem(key, "is wrong: " + e.getMessage());
        }
    }

    /** A table inside this one, which is empty if it is absent. */
    Table table(String key, String title) {
        return new Table(
                "[" + title + "]",
                new Spot(title, 1, ""),
                values.getOrDefault(key, MissingNode.getInstance()),
                optionalKeys);
    }

    /** The tables headed {@code [[key]]}, of which there must be one at least. */
    List<Table> tables(String key) {
        JsonNode array = values.get(key);
        if (array == null || !array.isArray() || array.isEmpty()) {
            throw problem("the venue needs at least one table headed [[" + key + "]]");
        }
        List<Table> tables = new ArrayList<>();
        for (JsonNode element : array) {
            int number = tables.size() + 1;
            tables.add(new Table("[[" + key + "]] number " + number, new Spot(key, number, ""), element, optionalKeys));
        }
        return tables;
    }

    InvalidVenueException problem(String key, String cause) {
        return problem(spot.atKey(key), "'" + key + "' " + cause);
    }

    InvalidVenueException problem(String cause) {
        return problem(spot, cause);
    }

    private InvalidVenueException problem(Spot where, String cause) {
        return new InvalidVenueException(place.isEmpty() ? cause : place + ": " + cause, where);
    }

    private JsonNode required(String key) {
        JsonNode value = values.get(key);
        if (value == null) {
            throw problem(key, "is missing");
        }
        return value;
    }

    private int integer(String key, JsonNode value, int min, int max) {
        if (!value.isIntegralNumber() || !value.canConvertToInt() || value.intValue() < min || value.intValue() > max) {
            throw problem(key, "must be a whole number from " + min + " to " + max + ", not " + value);
        }
        return value.intValue();
    }

    private <T> T text(String key, JsonNode value, Function<String, T> parser) {
        if (!value.isTextual()) {
            throw problem(key, "must be text in quotes, not " + value);
        }
        return parse(key, value.textValue(), parser);
    }

    private <T> List<T> list(String key, Function<JsonNode, T> reader) {
        JsonNode array = required(key);
        if (!array.isArray()) {
            throw problem(key, "must be a list in square brackets");
        }
        return array.valueStream().map(reader).toList();
    }
}
