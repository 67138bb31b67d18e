package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Corridor;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns a file's records into rows, or says what is wrong with them. */
final class RowParser {
    private static final Site[] SITES = Site.values();
    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    private static final TermInForce[] TERMS_IN_FORCE = TermInForce.values();
    private static final SelfTradeMode[] SELF_TRADE_MODES = SelfTradeMode.values();
    private static final OperatorAction.Kind[] OPERATOR_KINDS = OperatorAction.Kind.values();
    private static final Column[] TERMS_OF_A_NEW = {Column.PEAK, Column.EXPIRES_US, Column.SELF_TRADE};
    /** Thirty years, so that a time in nanoseconds fits a long. */
    private static final long MAX_TIME_MICROS = 1_000_000_000_000_000L;

    private final Header header;
    private final FlowScope scope;
    private final Map<String, Integer> instruments = new HashMap<>();
    private final Map<String, Integer> instrumentsInAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final OrderTerms parsedTerms = new OrderTerms();
    private Fields record = new Fields();
    private long lastTimeMicros;
    /** Until a client ID is like {@code 7.0}, a reference like that can only mean {@code 7}. */
    private boolean hasFloatIds;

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
        ActionKind kind = find(Column.ACTION, KINDS);
        row.operatorAction = kind != null ? null : operatorAction(furtherKeyword(Column.ACTION, KINDS, OPERATOR_KINDS));

        if (kind != null) {
            row.action.kind = kind;
            parsedTerms.clear();
            parseAction(row.action, parsedTerms);
            row.action.setTerms(parsedTerms);
            check(row);
        }
        lastTimeMicros = row.timeMicros;
    }

    private OperatorAction operatorAction(OperatorAction.Kind kind) throws Malformed {
        return switch (kind) {
            case CALL, UNCROSS -> new OperatorAction(kind, instrument(), null, 0);
            case REFERENCE -> new OperatorAction(kind, instrument(), null, number(Column.PRICE, 1, Action.MAX_PRICE));
            case CORRIDOR ->
                new OperatorAction(
                        kind,
                        instrument(),
                        keyword(Column.REF_ID, Corridor.values()),
                        number(Column.QUANTITY, 0, Action.MAX_QUANTITY));
        };
    }

    private void parseAction(Action action, OrderTerms terms) throws Malformed {
        action.account = (int) number(Column.ACCOUNT, scope.firstAccount(), scope.lastAccount());
        action.instrument = instrument();
        boolean isNew = action.kind == ActionKind.NEW;
        readId(Column.CLIENT_ID, action.clientId);
        if (action.hasRef()) {
            readId(Column.REF_ID, action.refId);
        } else {
            action.refId.clear();
        }
        action.side = isNew ? keyword(Column.SIDE, SIDES) : Side.BUY;
        boolean isStop = action.hasPrice() && !isEmpty(Column.STOP_PRICE);
        terms.stopPrice = isStop ? number(Column.STOP_PRICE, 1, Action.MAX_PRICE) : OrderTerms.NO_STOP;
        boolean isMarket = (isNew || isStop) && isEmpty(Column.PRICE);
        action.price = action.hasPrice() && !isMarket ? number(Column.PRICE, 1, Action.MAX_PRICE) : Action.MARKET_PRICE;
        action.quantity = action.hasQuantity() ? number(Column.QUANTITY, 1, Action.MAX_QUANTITY) : 0;
        action.timeInForce = TimeInForce.GTC;
        if (isNew) {
            parseTimeInForce(action, terms);
            terms.peak = isEmpty(Column.PEAK) ? OrderTerms.NO_PEAK : number(Column.PEAK, 1, Action.MAX_QUANTITY);
            terms.selfTrade = isEmpty(Column.SELF_TRADE)
                    ? SelfTradeMode.CANCEL_INCOMING
                    : keyword(Column.SELF_TRADE, SELF_TRADE_MODES);
        } else if (action.kind == ActionKind.REPLACE) {
            requireNoTerms();
        }
    }

    /** A side, or a tif with which the order can have rested, only repeats the order's. */
    private void requireNoTerms() throws Malformed {
        for (Column column : TERMS_OF_A_NEW) {
            if (!isEmpty(column)) {
                throw mustBe(column, "empty, since a replace can't change it");
            }
        }
        TimeInForce named = find(Column.TIF, TIMES_IN_FORCE);
        if ((named == TimeInForce.IOC || named == TimeInForce.FOK) && isEmpty(Column.STOP_PRICE)) {
            throw mustBe(Column.TIF, "empty, since a replace can't change it");
        }
    }

    private void parseTimeInForce(Action action, OrderTerms terms) throws Malformed {
        TimeInForce usual = isEmpty(Column.TIF) ? TimeInForce.GTC : find(Column.TIF, TIMES_IN_FORCE);
        TermInForce term = usual != null ? null : furtherKeyword(Column.TIF, TIMES_IN_FORCE, TERMS_IN_FORCE);
        action.timeInForce = usual != null ? usual : TimeInForce.GTC;
        terms.auctionOnly = term == TermInForce.AUCTION;
        if (term == TermInForce.GTD) {
            terms.expiresMicros = number(Column.EXPIRES_US, 0, MAX_TIME_MICROS + OrderTerms.MAX_LIFE_MICROS);
        } else if (!isEmpty(Column.EXPIRES_US)) {
            throw new Malformed("an order with expires_us must have the tif gtd");
        }
        boolean isPlainMarket =
                action.price == Action.MARKET_PRICE && terms.stopPrice == OrderTerms.NO_STOP && term == null;
        boolean mightRest = action.timeInForce == TimeInForce.GTC || action.timeInForce == TimeInForce.DAY;
        if (isPlainMarket && mightRest) {
            action.timeInForce = TimeInForce.IOC;
        }
    }

    private static void check(FlowRow row) throws Malformed {
        String problem = row.action.problem();
        problem = problem != null ? problem : row.action.terms().problem(row.action, row.timeMicros);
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
        if (record.hasExponent(header.place(column))) {
            throw mustBe(column, "saved as text, since a number with an exponent has lost digits");
        }
        hasFloatIds |= column == Column.CLIENT_ID && record.isFloatOfAWhole(header.place(column));
        if (!record.readId(header.place(column), !hasFloatIds, id)) {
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
        T found = find(column, choices);
        if (found == null) {
            throw mustBe(column, oneOf(choices));
        }
        return found;
    }

    /** For a field that is none of its column's usual words. */
    private <T extends Enum<T>> T furtherKeyword(Column column, Enum<?>[] usual, T[] further) throws Malformed {
        T found = find(column, further);
        if (found == null) {
            throw mustBe(
                    column,
                    oneOf(usual) + (column == Column.ACTION ? " (or, for `halyard match`, " : " (or ") + oneOf(further)
                            + ")");
        }
        return found;
    }

    private <T extends Enum<T>> @Nullable T find(Column column, T[] choices) {
        for (T choice : choices) {
            if (record.isWord(header.place(column), choice.name())) {
                return choice;
            }
        }
        return null;
    }

    private static String oneOf(Enum<?>[] choices) {
        List<String> words = Arrays.stream(choices).map(FlowWriter::keyword).toList();
        int last = words.size() - 1;
        return String.join(", ", words.subList(0, last)) + " or " + words.get(last);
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
