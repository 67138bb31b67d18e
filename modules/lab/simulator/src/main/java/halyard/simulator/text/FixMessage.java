package halyard.simulator.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.fix.wire.Tag;
import halyard.simulator.SimulationFailure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A FIX message without groups. It shares no parsing with the gateway. */
final class FixMessage {
    private static final char SOH = 1;
    private static final String BEGINNING = "8=FIX.4.4" + SOH + "9=";
    private static final String CHECKSUM = SOH + "10=";
    private static final int CHECKSUM_LENGTH = CHECKSUM.length() + 4;

    private final Map<Integer, String> fields = new LinkedHashMap<>();

    static FixMessage of(char type) {
        return new FixMessage().put(Tag.MSG_TYPE, type);
    }

    /** Removes the first message from the input, if all of it has come. */
    static @Nullable FixMessage take(StringBuilder input) {
        int bodyEnd = input.indexOf(CHECKSUM);
        if (bodyEnd < 0 || input.length() < bodyEnd + CHECKSUM_LENGTH) {
            return null;
        }
        String whole = input.substring(0, bodyEnd + CHECKSUM_LENGTH);
        input.delete(0, whole.length());
        var message = new FixMessage();
        for (int at = whole.indexOf(SOH, BEGINNING.length()); at < bodyEnd; ) {
            int equals = whole.indexOf('=', at);
            int end = whole.indexOf(SOH, equals);
            message.put(Integer.parseInt(whole, at + 1, equals, 10), whole.substring(equals + 1, end));
            at = end;
        }
        if (!message.framed().equals(whole)) {
            throw new SimulationFailure("a wrong length or checksum, or a tag twice: " + whole.replace(SOH, '|'));
        }
        return message;
    }

    FixMessage put(int tag, Object value) {
        fields.put(tag, value.toString());
        return this;
    }

    FixMessage putFlag(int tag, boolean isSet) {
        return isSet ? put(tag, 'Y') : this;
    }

    FixMessage putAll(FixMessage other) {
        fields.putAll(other.fields);
        return this;
    }

    void forEach(BiConsumer<Integer, String> field) {
        fields.forEach(field);
    }

    char type() {
        return text(Tag.MSG_TYPE).charAt(0);
    }

    boolean has(int tag) {
        return fields.containsKey(tag);
    }

    /** Empty if it has none. */
    String text(int tag) {
        return fields.getOrDefault(tag, "");
    }

    long number(int tag) {
        return Long.parseLong(text(tag));
    }

    boolean flag(int tag) {
        return text(tag).equals("Y");
    }

    byte[] encode() {
        return framed().getBytes(ISO_8859_1);
    }

    @Override
    public String toString() {
        return join('|');
    }

    private String framed() {
        String body = join(SOH);
        String summed = BEGINNING + body.length() + SOH + body;
        return summed + "10="
                + Integer.toString(1000 + summed.chars().sum() % 256).substring(1) + SOH;
    }

    private String join(char separator) {
        var text = new StringBuilder();
        fields.forEach(
                (tag, value) -> text.append(tag).append('=').append(value).append(separator));
        return text.toString();
    }
}
