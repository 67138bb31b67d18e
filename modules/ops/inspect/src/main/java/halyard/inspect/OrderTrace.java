package halyard.inspect;

import de.siegmar.fastcsv.writer.CsvWriter;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.venue.Instrument;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every event about one order: the actions that name it, also a cancel that overtook it or came late, and its fills. */
public final class OrderTrace {
    /** An order keeps the account and the client ID of its new. */
    public record Name(int account, ClientId id) {}

    /** How long after its end actions that name an order are still looked for. The history has no index of those. */
    static final int LATE_SECONDS = 10;

    private static final String HEADER =
            "time,epoch,position,sequence,event,client_id,firm,session,order,side,time_in_force,"
                    + "price,quantity,outcome,open_quantity,filled_quantity,other_account,other_id";

    private final Replica replica;
    private final Instrument instrument;
    private final Names names;
    private final Consumer<String> notes;

    public OrderTrace(Replica replica, Instrument instrument, Names names, Consumer<String> notes) {
        this.replica = replica;
        this.instrument = instrument;
        this.names = names;
        this.notes = notes;
    }

    /** The order with a public number, which is the sequence number of its new. */
    public Name nameOf(long orderId) {
        long start = Events.offsetBefore(replica, instrument.id(), orderId);
        try (var events = new Events(replica, instrument.id(), start, notes)) {
            EventReader event = events.event;
            while (events.next() && event.result.sequence <= orderId) {
                if (event.kind == EventKind.ACTION
                        && event.result.sequence == orderId
                        && event.result.orderId == orderId
                        && event.action.kind == ActionKind.NEW) {
                    return new Name(event.action.account, event.action.clientId.copy());
                }
            }
        }
        throw new IllegalArgumentException(instrument.symbol() + " has no order " + orderId + " in " + replica);
    }

    /** The ID may also be that of a cancel, reduce or replace of the order. Throws if no action has had it. */
    public void write(Name name, Writer out) throws IOException {
        long start = searchStart(name);
        try (var events = new Events(replica, instrument.id(), start, notes)) {
            Action action = events.event.action;
            while (events.next()) {
                boolean reserves = events.event.result.outcome == Outcome.RESERVED && action.refId.equals(name.id);
                if (action.account == name.account && (reserves || action.clientId.equals(name.id))) {
                    var order = new Name(name.account, orderIdOf(action).copy());
                    writeLife(order, Math.min(start, searchStart(order)), events.event.timeMicros, out);
                    return;
                }
            }
        }
        throw new IllegalArgumentException("no action of account " + name.account + " on " + instrument.symbol()
                + " has had the ID " + name.id + " in " + replica);
    }

    private long searchStart(Name name) {
        return replica.ask(history -> history.index().searchStart(name.account, instrument.id(), name.id));
    }

    private void writeLife(Name name, long start, long throughMicros, Writer out) throws IOException {
        CsvWriter csv = Cells.writer(out, HEADER);
        try (var events = new Events(replica, instrument.id(), start, notes)) {
            EventReader event = events.event;
            long endMicros = Long.MAX_VALUE;
            while (events.next()) {
                if (event.timeMicros > endMicros && event.kind != EventKind.BUST) {
                    continue;
                }
                if (event.kind == EventKind.CUT || event.kind == EventKind.BUST) {
                    lossCells(event, name).map(cells -> row(event, cells)).forEach(csv::writeRecord);
                    continue;
                }
                boolean acts = event.action.account == name.account
                        && orderIdOf(event.action).equals(name.id);
                boolean rests = event.kind == EventKind.FILL
                        && event.fill.makerAccount == name.account
                        && event.fill.makerId.equals(name.id);
                if (acts || rests) {
                    csv.writeRecord(row(
                            event,
                            event.kind != EventKind.FILL
                                    ? actionCells(event)
                                    : rests ? makerCells(event) : takerCells(event)));
                }
                // A quote's other side may go on.
                if (rests
                        ? event.fill.makerOpenQuantity == 0 && !event.fill.makerDetails.terms.quote
                        : acts
                                && event.result.orderId != 0
                                && event.result.openQuantity == 0
                                && !event.result.details.terms.quote) {
                    endMicros = Math.max(throughMicros, event.timeMicros + TimeUnit.SECONDS.toMicros(LATE_SECONDS));
                    events.skipToBustsAfter(endMicros, name);
                }
            }
            if (event.timeMicros > endMicros) {
                notes.accept(
                        "Actions that came over " + LATE_SECONDS + " s after the order had ended were not looked for.");
            }
        } finally {
            csv.flush();
        }
    }

    /** The client ID of the order that an action makes or changes. */
    static ClientId orderIdOf(Action action) {
        return action.hasRef() ? action.refId : action.clientId;
    }

    private List<String> row(EventReader event, List<String> cells) {
        List<String> row = new ArrayList<>(List.of(
                Cells.time(event.timeMicros),
                Integer.toString(event.epoch),
                Long.toString(event.position),
                Long.toString(event.result.sequence)));
        row.addAll(cells);

        return row;
    }

    /** The cells of a cut or a bust, if it concerns the order. */
    private Stream<List<String>> lossCells(EventReader event, Name name) {
        if (event.kind == EventKind.CUT) {
            OpenOrder order = event.cut.order;
            return !name.equals(new Name(order.account, order.clientId))
                    ? Stream.of()
                    : Stream.of(List.of(
                            event.action.isQuote() ? "requote" : "self_trade",
                            Cells.text(order.clientId),
                            names.firmOf(order.session),
                            Integer.toString(SessionKey.number(order.session)),
                            Long.toString(order.orderId),
                            Cells.word(order.side),
                            "",
                            "",
                            lots(event.cut.quantity),
                            Cells.word(order.openQuantity == 0 ? Outcome.CANCELLED : Outcome.RESTED),
                            lots(order.openQuantity),
                            lots(order.filledQuantity),
                            Integer.toString(event.action.account),
                            Cells.text(orderIdOf(event.action))));
        }
        return Stream.of(Side.values()).flatMap(side -> bustCells(event.bust(), side, name));
    }

    private Stream<List<String>> bustCells(MarketControl.Bust bust, Side side, Name name) {
        MarketControl.Party own = side == Side.BUY ? bust.buyer() : bust.seller();
        MarketControl.Party other = side == Side.BUY ? bust.seller() : bust.buyer();
        return !name.equals(new Name(own.account(), own.id()))
                ? Stream.of()
                : Stream.of(List.of(
                        "bust",
                        Cells.text(own.id()),
                        names.firmOf(own.session()),
                        Integer.toString(SessionKey.number(own.session())),
                        Long.toString(own.orderId()),
                        Cells.word(side),
                        "",
                        instrument.tick().format(bust.price()),
                        lots(bust.quantity()),
                        "",
                        "",
                        "",
                        Integer.toString(other.account()),
                        Cells.text(other.id())));
    }

    private List<String> actionCells(EventReader event) {
        Action action = event.action;
        Result result = event.result;
        boolean hasOrder = result.orderId != 0;
        long price = event.price();
        Enum<?> what = switch (event.stepKind) {
            case ACTION -> action.kind;
            case CANCEL -> event.cancelCause;
            default -> event.stepKind;
        };
        return List.of(
                Cells.word(what),
                Cells.text(action.clientId),
                names.firmOf(action.session),
                Integer.toString(SessionKey.number(action.session)),
                hasOrder ? Long.toString(result.orderId) : "",
                hasOrder ? Cells.word(result.side) : "",
                termsOf(action),
                price == Action.MARKET_PRICE ? "" : instrument.tick().format(price),
                action.hasQuantity() ? lots(event.quantity()) : "",
                Cells.word(result.outcome),
                hasOrder ? lots(result.openQuantity) : "",
                hasOrder ? lots(result.filledQuantity) : "",
                "",
                "");
    }

    private List<String> makerCells(EventReader event) {
        Fill fill = event.fill;
        return List.of(
                "maker_fill",
                Cells.text(fill.makerId),
                names.firmOf(fill.makerSession),
                Integer.toString(SessionKey.number(fill.makerSession)),
                Long.toString(fill.makerOrderId),
                Cells.word(event.result.side.opposite()),
                "",
                instrument.tick().format(fill.price),
                lots(fill.quantity),
                Cells.word(fill.makerOpenQuantity == 0 ? Outcome.TRADED : Outcome.RESTED),
                lots(fill.makerOpenQuantity),
                lots(fill.makerFilledQuantity),
                Integer.toString(event.action.account),
                Cells.text(orderIdOf(event.action)));
    }

    /** The action's own row has the totals after all of its fills. */
    private List<String> takerCells(EventReader event) {
        Action action = event.action;
        return List.of(
                "taker_fill",
                Cells.text(action.clientId),
                names.firmOf(action.session),
                Integer.toString(SessionKey.number(action.session)),
                Long.toString(event.result.orderId),
                Cells.word(event.result.side),
                "",
                instrument.tick().format(event.fill.price),
                lots(event.fill.quantity),
                "",
                "",
                "",
                Integer.toString(event.fill.makerAccount),
                Cells.text(event.fill.makerId));
    }

    private String termsOf(Action action) {
        OrderTerms terms = action.terms();
        return Stream.of(
                        action.kind == ActionKind.NEW ? Cells.word(action.timeInForce) : "",
                        terms.hasStop() ? "stop=" + instrument.tick().format(terms.stopPrice) : "",
                        terms.peak == OrderTerms.NO_PEAK ? "" : "peak=" + lots(terms.peak),
                        terms.expiresMicros == OrderTerms.NEVER ? "" : "expires=" + Cells.time(terms.expiresMicros),
                        terms.selfTrade == SelfTradeMode.CANCEL_INCOMING
                                ? ""
                                : "self_trade=" + Cells.word(terms.selfTrade),
                        terms.auctionOnly ? "auction" : "")
                .filter(term -> !term.isEmpty())
                .collect(Collectors.joining(" "));
    }

    private String lots(long quantity) {
        return instrument.lot().format(quantity);
    }
}
