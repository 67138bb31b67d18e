package halyard.venue;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The place of a mistake. The TOML parser keeps no positions, so the line is looked up afterwards.
 *
 * @param table a header's name, or empty for the keys before any header
 * @param number which of the tables with that header, from 1
 * @param key empty if the mistake is in the table as a whole
 */
record Spot(String table, int number, String key) {
    static final Spot TOP = new Spot("", 1, "");

    private static final Pattern HEADER = Pattern.compile("\\s*\\[+([^\\]]*)\\]+\\s*(#.*)?");

    Spot atKey(String name) {
        return new Spot(table, number, name);
    }

    /** The line of the key, or else of its table's header, or else 0. */
    int lineIn(String toml) {
        Pattern assignment =
                Pattern.compile("\\s*[\"']?" + Pattern.quote(key) + "[\"']?\\s*=.*", Pattern.CASE_INSENSITIVE);
        String inner = table.isEmpty() ? key : table + "." + key;
        List<String> lines = toml.lines().toList();
        boolean inside = table.isEmpty();
        int seen = 0;
        int headerLine = 0;
        for (int line = 1; line <= lines.size(); line++) {
            Matcher header = HEADER.matcher(lines.get(line - 1));
            if (header.matches()) {
                String name = header.group(1).strip();
                if (name.equalsIgnoreCase(inner)) {
                    return line;
                }
                inside = name.equalsIgnoreCase(table) && ++seen == number;
                headerLine = inside ? line : headerLine;
            } else if (inside && assignment.matcher(lines.get(line - 1)).matches()) {
                return line;
            }
        }
        return headerLine;
    }
}
