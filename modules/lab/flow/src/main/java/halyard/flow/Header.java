package halyard.flow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Where each column is in a file's records. */
final class Header {
    private static final List<Column> REQUIRED =
            List.of(Column.ACCOUNT, Column.INSTRUMENT, Column.ACTION, Column.CLIENT_ID);

    /** Terms that other venues give a column, and a flow file has in {@code tif} or {@code price}, or not at all. */
    private static final Pattern FOREIGN_TERM = Pattern.compile(
            "postonly|^(ord|order)?type$|execinst|min(qty|quantity)|allornone|^(aon|ioc|fok|hidden|auction.*)$");

    private static final String NOTE = "note";

    /** The columns that are not read, but for notes. */
    final List<String> ignored = new ArrayList<>();

    private final int[] places = new int[Column.values().length];
    private final int width;

    Header(List<String> names) throws Malformed {
        width = names.size();
        Arrays.fill(places, Fields.ABSENT);
        for (int place = 0; place < width; place++) {
            String name = plain(names.get(place));
            Column column = Stream.of(Column.values())
                    .filter(each -> name.equals(plain(each.name())) || name.equals(plain(each.alias)))
                    .findAny()
                    .orElse(null);
            if (column != null && has(column)) {
                throw new Malformed("the header has two columns named " + column);
            } else if (column != null) {
                places[column.ordinal()] = place;
            } else if (!name.isEmpty() && !name.startsWith(NOTE)) {
                ignored.add(names.get(place));
            }
        }
        for (Column column : REQUIRED) {
            if (!has(column)) {
                throw new Malformed("the header has no " + column + " column; a flow file starts with its column names,"
                        + " separated by commas, semicolons or tabs, not " + Malformed.quote(String.join(",", names)));
            }
        }
        for (String name : ignored) {
            requireHarmless(name);
        }
    }

    private void requireHarmless(String name) throws Malformed {
        String orNote = ", or begin its name with '" + NOTE + "' to have it ignored";
        for (Column column : Column.values()) {
            if (!has(column) && column.likeness.matcher(plain(name)).find()) {
                throw new Malformed(
                        "the header has no " + column + " column; rename " + Malformed.quote(name) + orNote);
            }
        }
        if (FOREIGN_TERM.matcher(plain(name)).find()) {
            throw new Malformed("a flow file has no column like " + Malformed.quote(name)
                    + "; give an order's type in tif and price" + orNote);
        }
    }

    boolean has(Column column) {
        return place(column) != Fields.ABSENT;
    }

    int place(Column column) {
        return places[column.ordinal()];
    }

    /** A short record may have been cut off, and a long one has shifted fields. Empty extra fields do no harm. */
    void checkWidth(Fields record) throws Malformed {
        if (record.count() < width || (record.count() > width && !record.areBlankFrom(width))) {
            throw new Malformed("the row has " + record.count() + " fields, but the header has " + width);
        }
    }

    private static String plain(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[\\h_-]", "");
    }
}
