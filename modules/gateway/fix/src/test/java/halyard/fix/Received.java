package halyard.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;

/** A message from the gateway, with | between its fields. */
public record Received(List<String> fields) {
    static Received of(String wire) {
        return new Received(Arrays.asList(wire.split("\u0001", -1)));
    }

    /** Empty if the message has no such field. */
    String get(int tag) {
        return fields.stream()
                .filter(field -> field.startsWith(tag + "="))
                .map(field -> field.substring(field.indexOf('=') + 1))
                .findFirst()
                .orElse("");
    }

    /** Asserts that it has these fields, such as {@code 35=8|39=0}. One with no value must be absent. */
    public Received has(String expected) {
        for (String field : expected.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            assertThat(get(Integer.parseInt(parts[0])))
                    .as("tag %s of %s", parts[0], this)
                    .isEqualTo(parts[1]);
        }
        return this;
    }

    Received says(String words) {
        assertThat(get(58)).as("the text of %s", this).contains(words);
        return this;
    }

    @Override
    public String toString() {
        return String.join("|", fields);
    }
}
