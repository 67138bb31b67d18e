package halyard.flow;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import halyard.orders.Action;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;

/** Writes rows as an order-flow file. Failures are thrown as {@link UncheckedIOException}. */
public final class FlowWriter implements AutoCloseable {
    private final CsvWriter csv;
    private final String[] symbols;
    private final String[] fields;

    /** Takes over the stream and writes the header, for actions without terms only. */
    public FlowWriter(OutputStream stream, FlowScope scope) {
        this(stream, scope, Column.TIF);
    }

    private FlowWriter(OutputStream stream, FlowScope scope, Column last) {
        csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(stream);
        symbols = scope.symbols();
        fields = new String[last.ordinal() + 1];
        csv.writeRecord(Arrays.stream(Column.values(), 0, fields.length)
                .map(Column::toString)
                .toList());
    }

    /** The same, with the columns for any row. */
    public static FlowWriter withAllRules(OutputStream stream, FlowScope scope) {
        return new FlowWriter(stream, scope, Column.SELF_TRADE);
    }

    static String keyword(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public void write(FlowRow row) {
        Arrays.fill(fields, "");
        set(Column.TIME_US, Long.toString(row.timeMicros));
        set(Column.SITE, row.site == null ? "" : keyword(row.site));
        if (row.operatorAction != null) {
            setOperatorAction(row.operatorAction);
        } else {
            setAction(row.action);
            setTerms(row.action.terms());
        }
        csv.writeRecord(fields);
    }

    private void setAction(Action action) {
        set(Column.ACCOUNT, Integer.toString(action.account));
        set(Column.INSTRUMENT, symbols[action.instrument]);
        set(Column.ACTION, keyword(action.kind));
        set(Column.CLIENT_ID, action.clientId.toString());
        if (action.hasRef()) {
            set(Column.REF_ID, action.refId.toString());
        } else {
            set(Column.SIDE, keyword(action.side));
            set(Column.TIF, keyword(action.timeInForce));
        }
        if (action.hasPrice() && action.price != Action.MARKET_PRICE) {
            set(Column.PRICE, Long.toString(action.price));
        }
        if (action.hasQuantity()) {
            set(Column.QUANTITY, Long.toString(action.quantity));
        }
    }

    private void setTerms(OrderTerms terms) {
        if (terms.quote) {
            throw new IllegalArgumentException("a flow file has no row for a quote");
        }
        if (terms.stopPrice != OrderTerms.NO_STOP) {
            set(Column.STOP_PRICE, Long.toString(terms.stopPrice));
        }
        if (terms.peak != OrderTerms.NO_PEAK) {
            set(Column.PEAK, Long.toString(terms.peak));
        }
        if (terms.expiresMicros != OrderTerms.NEVER) {
            set(Column.TIF, keyword(TermInForce.GTD));
            set(Column.EXPIRES_US, Long.toString(terms.expiresMicros));
        }
        if (terms.auctionOnly) {
            set(Column.TIF, keyword(TermInForce.AUCTION));
        }
        if (terms.selfTrade != SelfTradeMode.CANCEL_INCOMING) {
            set(Column.SELF_TRADE, keyword(terms.selfTrade));
        }
    }

    private void setOperatorAction(OperatorAction action) {
        set(Column.INSTRUMENT, symbols[action.instrument()]);
        set(Column.ACTION, keyword(action.kind()));
        if (action.corridor() != null) {
            set(Column.REF_ID, keyword(action.corridor()));
            set(Column.QUANTITY, Long.toString(action.value()));
        } else if (action.kind() == OperatorAction.Kind.REFERENCE) {
            set(Column.PRICE, Long.toString(action.value()));
        }
    }

    private void set(Column column, String value) {
        if (column.ordinal() >= fields.length) {
            throw new IllegalArgumentException("the file was begun without a " + column + " column");
        }
        fields[column.ordinal()] = value;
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
