package halyard.labcommands;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import halyard.flow.FlowScope;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import java.io.IOException;
import java.io.OutputStream;

/** The output of {@code halyard match}. */
final class TradePrinter {
    private final String[] symbols = FlowScope.DEFAULT.symbols();
    private final CsvWriter csv;

    TradePrinter(OutputStream out) {
        csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
        csv.writeRecord(
                "instrument",
                "sequence",
                "price",
                "quantity",
                "maker_account",
                "maker_id",
                "taker_account",
                "taker_id");
    }

    void print(int instrument, long sequence, Fill fill, int takerAccount, ClientId takerId) {
        csv.writeRecord(
                symbols[instrument],
                Long.toString(sequence),
                Long.toString(fill.price),
                Long.toString(fill.quantity),
                Integer.toString(fill.makerAccount),
                fill.makerId.toString(),
                Integer.toString(takerAccount),
                takerId.toString());
    }

    void flush() throws IOException {
        csv.flush();
    }
}
