package halyard.inspect;

import de.siegmar.fastcsv.writer.CsvWriter;
import halyard.engine.StoredState;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.BookChange;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Fill;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.venue.Instrument;
import java.io.IOException;
import java.io.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One instrument's book as of a sequence number. It follows what the events say happened and matches nothing, so it
 * shows an old book as it was even if the rules have changed since.
 */
public final class PastBook {
    public static final long LATEST = Long.MAX_VALUE;

    private static final Comparator<OpenOrder> BEST_FIRST = Comparator.<OpenOrder, Side>comparing(order -> order.side)
            .thenComparing(order -> order.price != Action.MARKET_PRICE)
            .thenComparingLong(order -> order.side == Side.BUY ? -order.price : order.price)
            .thenComparingLong(order -> order.priority);

    private final Instrument instrument;
    private final Long2ObjectHashMap<OpenOrder> orders = new Long2ObjectHashMap<>();
    private long sequence;
    private String moment = "";

    /** Throws if the replica has not reached the sequence number. */
    public PastBook(Replica replica, Instrument instrument, long wanted, Consumer<String> notes) {
        this.instrument = instrument;
        long position = 0;
        long timeMicros = 0;
        try (var events = new Events(replica, instrument.id(), startFromCheckpoint(replica, wanted), notes)) {
            EventReader event = events.event;
            for (boolean whole = true; (sequence < wanted || !whole) && events.next(); whole = event.endsStep) {
                apply(event);
                position = event.position;
                timeMicros = event.timeMicros;
            }
        }
        if (sequence < wanted && wanted != LATEST) {
            throw new IllegalArgumentException(
                    instrument.symbol() + " has reached only sequence " + sequence + " in " + replica);
        }
        if (position > 0) {
            moment = " (" + Cells.time(timeMicros) + ", position " + position + " of " + replica + ")";
        }
    }

    /** Bids and then offers, each in the order in which they would trade. Then come the parked stops, oldest first. */
    public void write(Names names, Writer out) throws IOException {
        CsvWriter csv = Cells.writer(
                out, "side,price,open_quantity,filled_quantity,order,priority,firm,account,client_id,stop_price");
        Stream<OpenOrder> resting = sorted().stream().filter(order -> !order.details.terms.hasStop());
        Stream<OpenOrder> parked = orders.values().stream()
                .filter(order -> order.details.terms.hasStop())
                .sorted(Comparator.comparingLong(order -> order.orderId));
        for (OpenOrder order : Stream.concat(resting, parked).toList()) {
            csv.writeRecord(
                    Cells.word(order.side),
                    order.price == Action.MARKET_PRICE ? "" : instrument.tick().format(order.price),
                    instrument.lot().format(order.openQuantity),
                    instrument.lot().format(order.filledQuantity),
                    Long.toString(order.orderId),
                    Long.toString(order.priority),
                    names.firmOf(order.session),
                    Integer.toString(order.account),
                    Cells.text(order.clientId),
                    order.details.terms.hasStop() ? instrument.tick().format(order.details.terms.stopPrice) : "");
        }
        csv.flush();
    }

    List<OpenOrder> sorted() {
        return orders.values().stream().sorted(BEST_FIRST).toList();
    }

    @Override
    public String toString() {
        return instrument.symbol() + " as of sequence " + sequence + moment + ": " + orders.size() + " open orders";
    }

    /** Takes the checkpoint's book unless that is too late. Returns the offset of the events that come next. */
    private long startFromCheckpoint(Replica replica, long wanted) {
        try (var disk = new ReadOnlyDisk(replica.folder())) {
            StoredState state = StoredState.read(disk, (block, length) -> {});
            if (state.sequence(instrument.id()) > wanted) {
                return 0;
            }
            sequence = state.sequence(instrument.id());
            state.forEachOrder(instrument.id(), order -> orders.put(order.orderId, copyOf(order)));
            return state.historyOffset();
        } catch (MalformedDataException e) {
            return 0; // The history alone has all of it.
        }
    }

    private static OpenOrder copyOf(OpenOrder order) {
        var bytes = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(bytes, 0);
        order.write(out);
        var copy = new OpenOrder();
        copy.read(new ByteReader().wrap(bytes, 0, out.offset()));
        copy.trail.clear(copy.filledQuantity); // A book doesn't show it, so it isn't kept up to date.
        return copy;
    }

    private void apply(EventReader event) {
        sequence = event.result.sequence;
        if (event.kind == EventKind.FILL) {
            Fill fill = event.fill;
            resize(fill.makerOrderId, fill.makerOpenQuantity, fill.makerFilledQuantity, fill.makerDetails);
        } else if (event.kind == EventKind.CUT) {
            OpenOrder after = event.cut.order;
            resize(after.orderId, after.openQuantity, after.filledQuantity, after.details);
        } else if (event.kind == EventKind.BUST) {
            MarketControl.Bust bust = event.bust();
            Stream.of(bust.buyer(), bust.seller())
                    .map(party -> orders.get(party.orderId()))
                    .filter(Objects::nonNull)
                    .forEach(order -> order.filledQuantity -= bust.quantity());
        } else {
            applyStep(event.action, event.result);
        }
    }

    private void applyStep(Action action, Result result) {
        if (result.orderId == sequence && result.openQuantity > 0) {
            orders.put(result.orderId, orderOf(action, result));
        }
        if (result.change == BookChange.ADDED || result.change == BookChange.MOVED) {
            OpenOrder order = open(result.orderId);
            order.price = action.price;
            order.priority = sequence;
        }
        if (result.change != BookChange.NONE || orders.containsKey(result.orderId)) {
            resize(result.orderId, result.openQuantity, result.filledQuantity, result.details);
        }
    }

    private void resize(long orderId, long openQuantity, long filledQuantity, OrderDetails details) {
        OpenOrder order = open(orderId);
        if (details.exists) {
            order.price = details.price;
            order.priority = details.priority;
            order.details.terms.set(details.terms);
        }
        order.openQuantity = openQuantity;
        order.filledQuantity = filledQuantity;
        if (openQuantity == 0) {
            orders.remove(orderId);
        }
    }

    private OpenOrder open(long orderId) {
        return Objects.requireNonNull(orders.get(orderId), "an event names an order that is not open");
    }

    private static OpenOrder orderOf(Action action, Result result) {
        var order = new OpenOrder();
        order.instrument = action.instrument;
        order.account = action.account;
        order.session = action.session;
        order.clientId.set(action.clientId);
        order.orderId = result.orderId;
        order.side = result.side;
        order.postOnly = action.timeInForce.isPostOnly();
        order.forTheDay = action.timeInForce.isForTheDay();
        return order;
    }
}
