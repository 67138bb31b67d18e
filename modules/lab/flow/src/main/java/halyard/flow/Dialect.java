package halyard.flow;

import java.util.stream.Stream;

/**
 * How a file separates its fields, as its header shows. Spreadsheets use semicolons or tabs in many countries.
 *
 * @param spaced whether a space follows each separator, and so is no part of a client ID
 */
record Dialect(char separator, boolean spaced) {
    /** A header has at least four columns. */
    private static final int LEAST_SEPARATORS = 3;

    static Dialect of(String header) {
        for (char separator : new char[] {',', ';', '\t'}) {
            String[] names = header.split(String.valueOf(separator), -1);
            if (names.length > LEAST_SEPARATORS) {
                return new Dialect(
                        separator, Stream.of(names).skip(1).allMatch(name -> name.isEmpty() || name.startsWith(" ")));
            }
        }
        return new Dialect(',', false);
    }
}
