package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.Fill;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The books of one shard. Plain and slow, to be compared with. */
public final class ReferenceBooks {
    private final OrderTerms noTerms = new OrderTerms();
    private final ShardState shard = new ShardState();
    private final Map<Integer, Market> markets = new HashMap<>();

    /** Takes the journal's next entry with its stamp, and gives all that it makes happen, in order. */
    public List<Step> apply(long timeMicros, Input input) {
        setClock(timeMicros);
        shard.steps = new ArrayList<>(1);
        if (input instanceof Input.OfInstrument named) {
            market(named.instrument()).apply(named);
        } else if (input instanceof Input.Configure configure) {
            configure(configure.setting());
        } else if (input instanceof Input.LimitRisk limit) {
            shard.riskLimits.set(limit);
        } else if (input instanceof Input.BlockAccount block) {
            block(block);
        } else if (input instanceof Input.PullQuotes pull) {
            pullQuotes(pull.account(), pull.instrument());
        } else if (input instanceof Input.EndOfDay) {
            endDay();
        } else {
            throw new IllegalArgumentException("no rule takes " + input);
        }
        while (!shard.accountsToPull.isEmpty()) {
            pullQuotes(shard.accountsToPull.remove(), 0);
        }
        return shard.steps;
    }

    /** Gives the position of the next input. */
    public void setPosition(long position) {
        shard.position = position;
    }

    /** The next input pulls this account's quotes for a trip on another shard. */
    public void noteTripElsewhere(int account) {
        shard.latestTrips.put(account, new ShardState.Trip(0, shard.position));
    }

    public void setClock(long stampMicros) {
        shard.nowMicros = Math.max(shard.nowMicros, stampMicros);
    }

    /** No time counts as having passed since the last entry. */
    public void startEpoch(long stampMicros) {
        shift(stampMicros - shard.nowMicros);
    }

    /** The clock was set, and no time passed. */
    public void shift(long micros) {

        shard.nowMicros += micros;
        for (Market market : markets.values()) {
            market.calls.timer.onClockSet(micros);
            market.indicatives.onClockSet(micros);
            market.protection.onClockSet(micros);
        }
    }

    public void set(Setting setting) {
        apply(shard.nowMicros, new Input.Configure(setting));
    }

    /**
     * The same call as the engine's, for books that get only plain actions and settings. It matches a well-formed action
     * with a new client ID, whose {@link Action#reservation} the caller has decided.
     */
    public void apply(Action action, Result result, Consumer<Fill> fills) {
        List<Step> steps = apply(shard.nowMicros, new Input.Order(action, noTerms));
        if (steps.size() != 1 || !(steps.get(0) instanceof Step.OfOrder step)) {
            throw new IllegalStateException("one result can't tell of " + steps);
        }
        describe(step.ruling(), step.sequence(), result);
        step.ruling().trades().forEach(trade -> fills.accept(trade.toFill()));
    }

    /** For a mass cancel, whose cancels the caller makes. The instrument 0 is each. */
    public void startSweep(int instrument, Predicate<RestingOrder.Owner> owners) {
        for (Market market : instrument == 0 ? markets.values() : List.of(market(instrument))) {
            market.sweeps.start(Cause.OPERATOR, order -> owners.test(order.owner()));
        }
    }

    /** The caller makes its cancels too. It may spare some of its sessions' orders, so it has an end. */
    public void startDisconnect(long name, Predicate<RestingOrder.Owner> owners) {
        markets.values().forEach(market -> market.sweeps.startDisconnect(name, order -> owners.test(order.owner())));
    }

    public void endDisconnect(long name) {
        markets.values().forEach(market -> market.sweeps.endDisconnect(name));
    }

    public long nowMicros() {
        return shard.nowMicros;
    }

    public Market market(int instrument) {
        return markets.computeIfAbsent(instrument, id -> new Market(id, shard));
    }

    /** The resting orders on one side of an instrument's book, in the order in which they would trade. */
    public List<RestingOrder> orders(int instrument, Side side) {
        return List.copyOf(market(instrument).orders.book.queue(side));
    }

    private void configure(Setting setting) {
        if (setting instanceof Setting.Trading trading) {
            market(trading.instrument()).desk.setState(trading);
        } else if (setting instanceof Setting.Limits limits) {
            market(limits.instrument()).desk.setLimits(limits);
        } else {
            shard.settings.set(setting);
        }
        if (setting instanceof Setting.Block block && block.blocked()) {
            sweep(Cause.BLOCK, order -> SessionKey.firm(order.owner().session()) == block.firm());
        }
    }

    private void block(Input.BlockAccount block) {
        shard.set(block);
        if (block.blocked()) {
            sweep(Cause.BLOCK, order -> order.owner().account() == block.account());
        }
    }

    private void endDay() {

        for (Market market : markets.values()) {
            market.trades.endDay(market.sequence());
            market.prices.endDay();
            market.calls.endDay();
        }
        sweep(Cause.END_OF_DAY, order -> order.instructions().forTheDay());
    }

    private void sweep(Cause cause, Predicate<RestingOrder> covers) {
        markets.values().forEach(market -> market.sweeps.start(cause, covers));
    }

    /** The instrument 0 is each. */
    private void pullQuotes(int account, int instrument) {
        List<Market> quoted = markets.values().stream()
                .filter(market -> instrument == 0 || instrument == market.instrument)
                .filter(market -> market.quotes.hasAny(account))
                .sorted(Comparator.comparingInt(market -> market.instrument))
                .toList();
        for (Market market : quoted) {
            market.expireDueOrders();
            market.quotes.pull(account);
        }
    }

    private static void describe(Ruling ruling, long sequence, Result result) {
        RestingOrder order = ruling.order();
        result.outcome = ruling.outcome();
        result.change = ruling.change();
        result.sequence = sequence;
        result.orderId = order == null ? 0 : order.id();
        result.side = order == null ? Side.BUY : order.side();
        result.openQuantity = order == null ? 0 : order.open();
        result.filledQuantity = order == null ? 0 : order.filled();
        result.fillCount = ruling.trades().size();
        long traded = ruling.trades().stream().mapToLong(Ruling.Trade::quantity).sum();
        result.filledBefore = traded == 0 ? 0 : result.filledQuantity - traded;
    }
}
