package halyard.web.json;

import halyard.gateway.directory.Instruments;
import halyard.gateway.directory.Permissions;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.ChainRoots;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;

/** Reads what HTTP and WebSocket requests have in common. Every method throws {@link BadRequest}. */
public final class Requests {
    public static final String MARKET = "market";

    private static final int MAX_SHORT = 0xFFFF;
    private static final int MAX_EARLIER_IDS = 32;

    /** The order that a status request names. */
    public record OrderName(int account, Instrument instrument, ClientId clientId) {}

    /** Which open orders to list. 0 means all. */
    public record Scope(int account, int instrument) {}

    /** One attempt at an action. */
    public record Attempt(Action action, Instrument instrument, boolean resubmission) {}

    private Requests() {}

    public static Attempt attempt(ActionKind kind, Fields fields, GatewayCore core) {
        boolean resubmission = isResubmission(fields);
        OrderName name = orderName(fields, resubmission, core);
        Action action = withoutTerms(kind, name, fields);
        if (kind == ActionKind.NEW) {
            action.side = fields.choice(Field.SIDE, Side.class);
        }
        if (action.hasPrice()) {
            Terms.read(fields, action, name.instrument);
        }
        // A market order must be asked for by name: a price that is missing or 0 is more likely a mistake.
        if (action.hasPrice()
                && !((kind == ActionKind.NEW || action.terms().hasStop())
                        && MARKET.equalsIgnoreCase(fields.text(Field.PRICE)))) {
            action.price = fields.steps(Field.PRICE, name.instrument.tick(), 1, Action.MAX_PRICE);
        }
        if (action.hasQuantity()) {
            action.quantity = fields.steps(Field.QUANTITY, name.instrument.lot(), 1, Action.MAX_QUANTITY);
        }
        return new Attempt(action, name.instrument, resubmission);
    }

    /** A client that doesn't say may well be sending an ID again, and is then owed its first outcome. */
    public static boolean isResubmission(Fields fields) {
        return fields.flag(Field.RESUBMISSION, true);
    }

    /** A client's side of {@link #attempt}. */
    public static JsonOut write(JsonOut out, Action action, Instrument instrument, boolean resubmission) {
        out.integer("account", action.account)
                .text("instrument", instrument.symbol())
                .id("client_id", action.clientId);
        if (action.hasRef()) {
            out.id("ref_id", action.refId);
        } else {
            out.name("side", action.side).name("time_in_force", Terms.lifeOf(action));
        }
        if (action.hasPrice()) {
            boolean market = action.price == Action.MARKET_PRICE;
            out.text("price", market ? Requests.MARKET : instrument.tick().format(action.price));
        }
        if (action.hasQuantity()) {
            out.decimal("quantity", instrument.lot(), action.quantity);
        }
        return Terms.write(out, action.terms(), instrument).flag("resubmission", resubmission);
    }

    /** An action with only its kind, account, instrument and IDs. */
    private static Action withoutTerms(ActionKind kind, OrderName name, Fields fields) {
        var action = new Action();
        action.kind = kind;
        action.account = name.account;
        action.instrument = name.instrument.id();
        action.clientId.set(name.clientId);
        if (action.hasRef()) {
            readReference(fields, action.refId);
        }
        return action;
    }

    /** Reads an action's IDs and their scope, whatever else is wrong. An ID that is bad is left empty. */
    public static Action namesOfInvalid(ActionKind kind, Fields fields, GatewayCore core) {
        var action = new Action();
        action.kind = kind;
        action.account = ChainRoots.ANY_SCOPE;
        try {
            action.clientId.set(readId(fields, Field.CLIENT_ID, new ClientId()));
            if (action.hasRef()) {
                action.refId.set(readReference(fields, new ClientId()));
            }
            action.account = readAccount(fields);
            String symbol = fields.text(Field.INSTRUMENT);
            Instrument instrument = core.instruments().bySymbol(symbol);
            action.instrument = instrument == null ? Instruments.unheardId(symbol) : instrument.id();
        } catch (BadRequest e) {
            action.instrument = ChainRoots.ANY_SCOPE;
        }
        return action;
    }

    /** The earliest ID that the client gives takes the place of the others. */
    private static ClientId readReference(Fields fields, ClientId id) {
        readId(fields, Field.REF_ID, id);
        List<String> earlier = fields.earlierIds();
        for (String text : earlier) {
            if (!id.setText(text) || earlier.size() > MAX_EARLIER_IDS) {
                throw new BadRequest(Field.EARLIER_IDS + " must be at most " + MAX_EARLIER_IDS + " client IDs");
            }
        }
        return fields.optional(Field.FIRST_ID) == null ? id : readId(fields, Field.FIRST_ID, id);
    }

    public static OrderName orderName(Fields fields, GatewayCore core) {
        return orderName(fields, false, core);
    }

    private static OrderName orderName(Fields fields, boolean resubmission, GatewayCore core) {
        int account = readAccount(fields);
        Instrument instrument = instrument(fields.text(Field.INSTRUMENT), resubmission, core);
        return new OrderName(account, instrument, readId(fields, Field.CLIENT_ID, new ClientId()));
    }

    public static int readAccount(Fields fields) {
        return (int) fields.number(Field.ACCOUNT, 1, Integer.MAX_VALUE);
    }

    public static Scope scope(Fields fields, GatewayCore core) {
        return new Scope((int) fields.number(Field.ACCOUNT, 1, Integer.MAX_VALUE, 0), instrumentOrAll(fields, core));
    }

    /** One entry of a mass quote. A side that is left out is removed. */
    public static Action quote(Fields entry, Instrument instrument) {
        var quote = new Action();
        quote.instrument = instrument.id();
        long bid = quoted(entry, Field.BID_QUANTITY, Field.BID_PRICE, instrument);
        long offer = quoted(entry, Field.OFFER_QUANTITY, Field.OFFER_PRICE, instrument);
        quote.setQuote(
                bid == 0 ? 0 : entry.steps(Field.BID_PRICE, instrument.tick(), 1, Action.MAX_PRICE),
                bid,
                offer == 0 ? 0 : entry.steps(Field.OFFER_PRICE, instrument.tick(), 1, Action.MAX_PRICE),
                offer);
        entry.requireAllRead();
        return quote;
    }

    private static long quoted(Fields entry, Field quantity, Field price, Instrument instrument) {
        return entry.optional(price) == null && entry.optional(quantity) == null
                ? 0
                : entry.steps(quantity, instrument.lot(), 0, Action.MAX_QUANTITY);
    }

    /** The scope must be named, so that a field left out can't widen it to the whole firm. */
    public static MassCancel massCancel(Fields fields, GatewayCore core) {
        MassCancel.Scope scope = fields.choice(Field.SCOPE, MassCancel.Scope.class);
        long target = switch (scope) {
            case ACCOUNT, QUOTES -> fields.number(Field.ACCOUNT, 1, Integer.MAX_VALUE);
            case SESSION -> fields.number(Field.SESSION, 1, SessionKey.MAX_NUMBER);
            case FIRM -> 0;
        };
        return new MassCancel(
                scope, (int) target, instrumentOrAll(fields, core), readId(fields, Field.CLIENT_ID, new ClientId()));
    }

    public static Instrument instrument(String symbol, GatewayCore core) {
        return instrument(symbol, false, core);
    }

    public static Instrument instrument(String symbol, boolean resubmission, GatewayCore core) {
        Instrument instrument = core.instruments().bySymbol(symbol);
        if (instrument == null) {
            throw new BadRequest(
                    "there is no instrument " + BadRequest.quote(symbol), core.names.ofSymbol(symbol), resubmission);
        }
        return instrument;
    }

    public static void requireOwn(Firm firm, int account, boolean resubmission, GatewayCore core) {
        if (!firm.owns(account)) {
            throw new BadRequest(Permissions.NOT_OWNED, core.names.ofAccount(firm.id(), account), resubmission);
        }
    }

    public static List<Cursor> cursors(Fields fields) {
        var cursors = new ArrayList<Cursor>();
        for (Fields cursor : fields.cursors()) {
            cursors.add(new Cursor(
                    (int) cursor.number(Field.SHARD, 0, MAX_SHORT),
                    cursor.number(Field.POSITION, 0, Long.MAX_VALUE),
                    cursor.number(Field.REPORT_NUMBER, 0, Long.MAX_VALUE, 0),
                    (int) cursor.number(Field.ERA, 0, MAX_SHORT, 0),
                    cursor.number(Field.SEEN, 0, Long.MAX_VALUE, 0)));
            cursor.requireAllRead();
        }
        return cursors;
    }

    public static int instrumentOrAll(Fields fields, GatewayCore core) {
        String symbol = fields.optional(Field.INSTRUMENT);
        return symbol == null ? 0 : instrument(symbol, core).id();
    }

    public static ClientId readId(Fields fields, Field field, ClientId id) {
        if (!id.setText(fields.text(field))) {
            throw new BadRequest(field + " must be 1 to 36 printable ASCII characters");
        }
        return id;
    }
}
