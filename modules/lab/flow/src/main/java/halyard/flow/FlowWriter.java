package halyard.flow;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;

/** Writes rows as an order-flow file. Failures are thrown as {@link UncheckedIOException}. */
public final class FlowWriter implements AutoCloseable {
    private final CsvWriter csv;
    private final String[] symbols;

    /** Takes over the stream and writes the header. */
    public FlowWriter(OutputStream stream, FlowScope scope) {
        csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(stream);
        symbols = scope.symbols();
        csv.writeRecord(Arrays.stream(Column.values()).map(Column::toString).toList());
    }

    static String keyword(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public void write(FlowRow row) {
        Action action = row.action;
        boolean isNew = action.kind == ActionKind.NEW;
        csv.writeRecord(
                Long.toString(row.timeMicros),
                row.site == null ? "" : keyword(row.site),
                Integer.toString(action.account),
                symbols[action.instrument],
                keyword(action.kind),
                action.clientId.toString(),
                action.hasRef() ? action.refId.toString() : "",
                isNew ? keyword(action.side) : "",
                action.hasPrice() && action.price != Action.MARKET_PRICE ? Long.toString(action.price) : "",
                action.hasQuantity() ? Long.toString(action.quantity) : "",
                isNew ? keyword(action.timeInForce) : "");
    }

    @Override
    public void close() {
        try {
            csv.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
