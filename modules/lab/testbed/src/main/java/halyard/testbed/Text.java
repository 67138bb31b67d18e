package halyard.testbed;

import java.util.Locale;

/** Numbers read the same in every locale. */
final class Text {
    private Text() {}

    @SuppressWarnings("AnnotateFormatMethod")
    static String format(String layout, Object... values) {
        return String.format(Locale.ROOT, layout, values).stripTrailing();
    }
}
