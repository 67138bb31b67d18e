package halyard.costs;

import halyard.adapter.TextAdapter;
import halyard.costs.rig.OneCoreVenue;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Takes orders through their lives over one text protocol, with one kind of action at a time, so that each has a cost. */
final class TextTrader {
    private static final long BID = 10_000;

    enum Kind {
        NEW,
        REPLACE,
        CANCEL,
        /** An order that fills another whole: an ack and two fills. */
        TRADE
    }

    private final Shape shape;
    private final Rig rig;
    private final TextClients clients;
    private final SplittableRandom random;
    private long lastId;

    /** Call it on a thread of Netty's kind, for which alone buffers are pooled. */
    TextTrader(TextAdapter adapter, Shape shape, Path folder, LongSupplier gauge, long seed) {
        this.shape = shape;
        rig = new OneCoreVenue(new Rig.Plan(shape.shards, shape.instruments, folder, gauge), adapter);
        clients = new TextClients(rig, adapter, shape.sessions);
        random = new SplittableRandom(seed);
    }

    /** Sends so many of each kind at once, and returns how far each kind raised the gauge in the gateways. */
    Map<Kind, Long> playRound(int batch) {
        Map<Kind, Long> spent = new EnumMap<>(Kind.class);
        List<Action> bids = Stream.generate(this::newBid).limit(batch).toList();
        spent.put(Kind.NEW, send(bids, Outcome.RESTED));
        List<Action> replaces = map(bids, bid -> amendment(ActionKind.REPLACE, bid));
        spent.put(Kind.REPLACE, send(replaces, Outcome.RESTED));
        spent.put(Kind.CANCEL, send(map(replaces, last -> amendment(ActionKind.CANCEL, last)), Outcome.CANCELLED));
        List<Action> makers = Stream.generate(this::newBid).limit(batch).toList();
        send(makers, Outcome.RESTED);
        spent.put(Kind.TRADE, send(map(makers, this::takerOf), Outcome.TRADED));
        return spent;
    }

    private long send(List<Action> actions, Outcome due) {
        long before = rig.spent(Part.GATEWAYS);
        actions.forEach(clients::send);
        clients.await(due);
        return rig.spent(Part.GATEWAYS) - before;
    }

    /** Even accounts buy and odd ones sell, so none meets its own order. */
    private Action newBid() {
        var bid = new Action();
        bid.account = 2 + 2 * random.nextInt(Rig.FIRMS * Rig.ACCOUNTS_PER_FIRM / 2);
        bid.instrument = 1 + random.nextInt(shape.instruments);
        bid.clientId.setText("order-" + ++lastId);
        bid.price = BID + random.nextInt(1000);
        bid.quantity = 100;
        return bid;
    }

    private Action amendment(ActionKind kind, Action earlier) {
        Action next = copyOf(earlier);
        next.kind = kind;
        next.refId.set(earlier.clientId);
        next.price++;
        return next;
    }

    private Action takerOf(Action bid) {
        Action taker = copyOf(bid);
        taker.account = newBid().account - 1;
        taker.side = Side.SELL;
        taker.timeInForce = TimeInForce.IOC;
        taker.price = BID;
        return taker;
    }

    private Action copyOf(Action action) {
        var copy = new Action();
        copy.set(action);
        copy.clientId.setText("order-" + ++lastId);
        return copy;
    }

    private static List<Action> map(List<Action> actions, UnaryOperator<Action> next) {
        return actions.stream().map(next).toList();
    }
}
