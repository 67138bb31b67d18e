package halyard.simulator;

import halyard.client.Cursors;
import halyard.client.Subscription;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Seeded actions on a few books, so that trades, races and reused IDs are common. */
final class RandomTrading {
    /** The longest that an order comes after the cancel that names it. */
    static final long MAX_DELAY_NS = 100 * SimulatedVenue.MS;

    private final SimulatedVenue venue;
    private final QueryAudit queries;
    private final RandomGenerator random;
    private final List<Action> sent = new ArrayList<>();
    private final long meanGapNs;
    private final boolean hasTerms;
    private long counter;
    private boolean stopped;

    RandomTrading(SimulatedVenue venue, QueryAudit queries, boolean hasTerms) {
        this.hasTerms = hasTerms;
        this.queries = queries;
        this.venue = venue;
        random = venue.world.random();
        meanGapNs = random.nextLong(4, 40) * SimulatedVenue.MS;
    }

    void start() {
        if (!stopped) {
            for (int burst = random.nextInt(40) == 0 ? random.nextInt(60) : 1; burst > 0; burst--) {
                act(anyClient());
            }
            if (random.nextInt(12) == 0) {
                read(anyClient());
            }
            venue.world.after(random.nextLong(2 * meanGapNs), this::start);
        }
    }

    void stop() {
        stopped = true;
    }

    /** Sends some of the IDs again, from any client. The check compares their outcomes with the first. */
    void resubmitSome(int count) {
        for (int i = 0; i < count && !sent.isEmpty(); i++) {
            anyClient().submit(sent.get(random.nextInt(sent.size())), true);
        }
    }

    /** A new order with a new ID. */
    Action newOrder(int instrument) {
        var action = new Action();
        action.account = random.nextInt(1, SimulatedVenue.ACCOUNTS + 1);
        action.instrument = instrument;
        action.clientId.set(freshId());
        action.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        action.timeInForce = random.nextInt(3) == 0
                ? TimeInForce.values()[random.nextInt(TimeInForce.values().length)]
                : TimeInForce.GTC;
        action.price = 100L + random.nextInt(-3, 4) + (action.side == Side.BUY ? -2 : 2);
        action.quantity = random.nextInt(30) == 0 ? 500 : random.nextInt(1, 20);
        return action;
    }

    private void act(SimulatedClient client) {
        Action action = newOrder(random.nextInt(1, SimulatedVenue.INSTRUMENTS + 1));
        int pick = sent.isEmpty() ? 0 : random.nextInt(100);
        if (pick >= 92) {
            client.submit(recent(), true);
            return;
        }
        if (pick >= 89) {
            Action order = hasTerms ? withTerms(action) : action;
            venue.world.after(random.nextLong(MAX_DELAY_NS), () -> send(anyClient(), order));
            action = change(order, ActionKind.CANCEL);
        } else if (pick >= 50) {
            action = change(
                    recent(), pick < 75 ? ActionKind.CANCEL : pick < 80 ? ActionKind.REDUCE : ActionKind.REPLACE);
        } else if (pick % 2 == 1 && (action.timeInForce == TimeInForce.IOC || action.timeInForce == TimeInForce.FOK)) {
            action.price = Action.MARKET_PRICE;
        } else if (hasTerms) {
            action = withTerms(action);
        }
        send(client, action);
    }

    private void read(SimulatedClient client) {
        int instrument = random.nextInt(1, SimulatedVenue.INSTRUMENTS + 1);
        Action action = sent.isEmpty() ? newOrder(instrument) : recent();
        switch (random.nextInt(6)) {
            case 0 ->
                client.subscribe(
                        new Subscription(random.nextBoolean() ? List.of() : List.of(instrument), true, Cursors.NONE));
            case 1, 2 -> queries.askOpenOrders(client, instrument);
            default -> queries.askStatus(client, action.kind == ActionKind.NEW ? action : newOrder(instrument));
        }
    }

    private void send(SimulatedClient client, Action action) {
        sent.add(action);
        client.submit(action, false);
    }

    private Action change(Action of, ActionKind kind) {
        Action change = newOrder(of.instrument);
        change.kind = kind;
        change.account = of.account;
        change.refId.set(of.hasRef() && random.nextInt(4) > 0 ? of.refId : of.clientId);
        if (hasTerms && kind == ActionKind.REPLACE && of.terms().hasStop() && random.nextBoolean()) {
            var terms = new OrderTerms();
            terms.stopPrice = random.nextLong(97, 104);
            change.setTerms(terms);
        }
        return change;
    }

    private Action withTerms(Action order) {
        order.price += order.side == Side.BUY ? 1 : -1;
        int pick = random.nextInt(10);
        if (pick < 2) {
            long bid = random.nextLong(98, 101);
            order.setQuote(bid, random.nextLong(12), bid + random.nextLong(1, 3), random.nextLong(12));
            return order;
        }
        var terms = new OrderTerms();
        terms.selfTrade = SelfTradeMode.values()[random.nextInt(SelfTradeMode.values().length)];
        if (pick < 8) {
            order.timeInForce = TimeInForce.GTC;
            terms.stopPrice =
                    pick < 4 ? 100 + (order.side == Side.BUY ? 1 : -1) * random.nextLong(3) : OrderTerms.NO_STOP;
            terms.peak = pick == 4 || pick == 5 ? 1 + order.quantity / 5 : OrderTerms.NO_PEAK;
            terms.auctionOnly = pick == 6;
            if ((terms.hasStop() || terms.auctionOnly) && random.nextBoolean()) {
                order.price = Action.MARKET_PRICE;
            }
            if (pick == 7 || (!terms.auctionOnly && random.nextInt(5) == 0)) {
                terms.expiresMicros = anyClient().wallMicros() + random.nextLong(600_000);
            }
        }
        order.setTerms(terms);
        return order;
    }

    private Action recent() {
        int reach = random.nextInt(4) == 0 ? sent.size() : Math.min(8, sent.size());
        return sent.get(sent.size() - 1 - random.nextInt(reach));
    }

    private ClientId freshId() {
        return ClientId.of(
                random.nextBoolean() ? "c" + ++counter : new UUID(random.nextLong(), random.nextLong()).toString());
    }

    private SimulatedClient anyClient() {
        return venue.clients.get(random.nextInt(venue.clients.size()));
    }
}
