package halyard.flow;

import java.util.List;
import java.util.Locale;

/** Where each column is in a file's records. */
final class Header {
    private static final List<Column> REQUIRED =
            List.of(Column.ACCOUNT, Column.INSTRUMENT, Column.ACTION, Column.CLIENT_ID);

    private final int[] places = new int[Column.values().length];
    private final int width;

    Header(List<String> names) throws Malformed {
        width = names.size();
        List<String> plainNames = names.stream().map(Header::plain).toList();
        for (Column column : Column.values()) {
            String name = plain(column.name());
            places[column.ordinal()] = plainNames.indexOf(name);
            if (plainNames.indexOf(name) != plainNames.lastIndexOf(name)) {
                throw new Malformed("the header has two columns named " + column);
            }
        }
        for (Column column : REQUIRED) {
            if (!has(column)) {
                throw new Malformed("the header has no " + column + " column; a flow file starts with its column names,"
                        + " separated by commas, semicolons or tabs, not " + Malformed.quote(String.join(",", names)));
            }
        }
        for (String name : names) {
            // Passing over this column would turn every limit order into a market order.
            if (!has(Column.PRICE)
                    && plain(name).contains("price")
                    && !plain(name).equals(plain(Column.STOP_PRICE.name()))) {
                throw new Malformed("the header has no price column; rename " + Malformed.quote(name));
            }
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
