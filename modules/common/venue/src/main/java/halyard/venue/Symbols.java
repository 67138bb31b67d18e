package halyard.venue;

import org.jspecify.annotations.Nullable;

/** Runs of symbols that end in a number which counts up, such as I0001, I0002 and so on. */
final class Symbols {
    private Symbols() {}

    /** The next symbol of the run, or null if this one doesn't end in a digit. */
    static @Nullable String after(String symbol) {
        int start = symbol.length();
        while (start > 0 && symbol.length() - start < 18 && Character.isDigit(symbol.charAt(start - 1))) {
            start--;
        }
        int width = symbol.length() - start;
        if (width == 0) {
            return null;
        }
        String number = Long.toString(Long.parseLong(symbol.substring(start)) + 1);
        return symbol.substring(0, start) + "0".repeat(Math.max(0, width - number.length())) + number;
    }
}
