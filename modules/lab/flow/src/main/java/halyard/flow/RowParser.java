package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Turns a file's records into rows, or says what is wrong with them. */
final class RowParser {
    private static final Site[] SITES = Site.values();
    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    /** Thirty years, so that a time in nanoseconds fits a long. */
    private static final long MAX_TIME_MICROS = 1_000_000_000_000_000L;

    private final Header header;
    private final FlowScope scope;
    private final Map<String, Integer> instruments = new HashMap<>();
    private final Map<String, Integer> instrumentsInAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private Fields record = new Fields();
    private long lastTimeMicros;

    RowParser(Header header, FlowScope scope) {
        this.header = header;
        this.scope = scope;
        for (Instrument instrument : scope.instruments()) {
            instruments.put(instrument.symbol(), instrument.id());
            instrumentsInAnyCase.merge(instrument.symbol(), instrument.id(), (one, other) -> 0);
        }
        instrumentsInAnyCase.values().removeIf(id -> id == 0);
    }

    void parse(Fields fields, FlowRow row) throws Malformed {
        header.checkWidth(fields);
        record = fields;
        row.timeMicros = isEmpty(Column.TIME_US) ? lastTimeMicros : number(Column.TIME_US, 0, MAX_TIME_MICROS);
        if (row.timeMicros < lastTimeMicros) {
            throw new Malformed("time_us goes back from " + lastTimeMicros + " to " + row.timeMicros);
        }
        row.site = isEmpty(Column.SITE) ? null : keyword(Column.SITE, SITES);
        parseAction(row.action);
        lastTimeMicros = row.timeMicros;
    }

    private void parseAction(Action action) throws Malformed {
        action.account = (int) number(Column.ACCOUNT, scope.firstAccount(), scope.lastAccount());
        action.instrument = instrument();
        action.kind = keyword(Column.ACTION, KINDS);
        boolean isNew = action.kind == ActionKind.NEW;
        readId(Column.CLIENT_ID, action.clientId);
        if (action.hasRef()) {
            readId(Column.REF_ID, action.refId);
        } else {
            action.refId.clear();
        }
        action.side = isNew ? keyword(Column.SIDE, SIDES) : Side.BUY;
        boolean isMarket = isNew && isEmpty(Column.PRICE);
        action.price = action.hasPrice() && !isMarket ? number(Column.PRICE, 1, Action.MAX_PRICE) : Action.MARKET_PRICE;
        action.quantity = action.hasQuantity() ? number(Column.QUANTITY, 1, Action.MAX_QUANTITY) : 0;
        action.timeInForce = isNew && !isEmpty(Column.TIF) ? keyword(Column.TIF, TIMES_IN_FORCE) : TimeInForce.GTC;
        if (isMarket && (action.timeInForce == TimeInForce.GTC || action.timeInForce == TimeInForce.DAY)) {
            action.timeInForce = TimeInForce.IOC;
        }
        String problem = action.problem();
        if (problem != null) {
            throw new Malformed(problem);
        }
    }

    private int instrument() throws Malformed {
        String symbol = record.trimmedText(header.place(Column.INSTRUMENT));
        Integer id = instruments.get(symbol);
        if (id == null) {
            id = instrumentsInAnyCase.get(symbol);
        }
        if (id == null) {
            throw mustBe(
                    Column.INSTRUMENT,
                    "one of the venue's symbols, such as "
                            + scope.instruments().get(0).symbol());
        }
        return id;
    }

    private void readId(Column column, ClientId id) throws Malformed {
        if (!record.readId(header.place(column), id)) {
            throw mustBe(column, "1 to 36 printable ASCII characters");
        }
    }

    private long number(Column column, long min, long max) throws Malformed {
        long value = record.number(header.place(column), max);
        if (value < min) {
            throw mustBe(column, "a whole number from " + min + " to " + max + ", in plain digits");
        }
        return value;
    }

    private <T extends Enum<T>> T keyword(Column column, T[] choices) throws Malformed {

        for (T choice : choices) {
            if (record.isWord(header.place(column), choice.name())) {
                return choice;
            }
        }
        List<String> words = Arrays.stream(choices).map(FlowWriter::keyword).toList();
        int last = words.size() - 1;
        throw mustBe(column, String.join(", ", words.subList(0, last)) + " or " + words.get(last));
    }

    private boolean isEmpty(Column column) {
        return record.isBlank(header.place(column));
    }

    private Malformed mustBe(Column column, String rule) {
        if (!header.has(column)) {
            return new Malformed("this action needs a " + column + " column, and the header has none");
        }
        String found = record.exactText(header.place(column));
        return new Malformed(
                column + " must be " + rule + ", not " + (found.isEmpty() ? "empty" : Malformed.quote(found)));
    }
}
