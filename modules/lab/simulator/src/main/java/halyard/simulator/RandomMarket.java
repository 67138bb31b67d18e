package halyard.simulator;

import halyard.check.Allowance;
import halyard.events.EventKind;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.Control;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.collections.MutableInteger;

/** An operator's calls, corridors, risk limits, protection, cancels and busts, all among the faults. */
final class RandomMarket {
    /** {@link StepAudit} judges these, from the history. */
    static final Set<Allowance> UNRECORDED =
            Set.of(Allowance.RISK_LIMITS, Allowance.DESK_CANCELS, Allowance.DELISTINGS, Allowance.SWEPT_QUOTES);

    private static final int FIRM = 1;
    private static final long MS_MICROS = 1000;

    private final SimulatedVenue venue;
    private final RandomGenerator random;
    private final boolean mayDelist;
    private final long meanGapNs;
    private boolean stopped;

    RandomMarket(SimulatedVenue venue, boolean mayDelist) {
        this.venue = venue;
        this.mayDelist = mayDelist;
        random = venue.world.random();
        meanGapNs = random.nextLong(20, 120) * SimulatedVenue.MS;
    }

    void start() {
        if (!stopped) {
            act(random.nextInt(1, SimulatedVenue.INSTRUMENTS + 1), random.nextInt(1, SimulatedVenue.ACCOUNTS + 1));
            venue.world.after(random.nextLong(2 * meanGapNs), this::start);
        }
    }

    void stop() {
        stopped = true;
    }

    private void act(int instrument, int account) {
        switch (random.nextInt(16)) {
            case 0, 1 -> call(instrument);
            case 2 -> give(instrument, new MarketControl.Uncross(instrument));
            case 3, 4 ->
                give(
                        instrument,
                        new MarketControl.SetInterruption(instrument, 100 * MS_MICROS),
                        new MarketControl.SetCorridor(
                                instrument,
                                Corridor.values()[random.nextInt(Corridor.values().length)],
                                100 * random.nextLong(4)));
            case 5 ->
                give(
                        instrument,
                        new MarketControl.LimitRisk(
                                MarketControl.Authority.OPERATOR,
                                FIRM,
                                random.nextBoolean() ? account : MarketControl.EVERY,
                                instrument,
                                random.nextInt(4) == 0
                                        ? null
                                        : new MarketControl.RiskLimit(random.nextLong(60), random.nextLong(60))));
            case 6, 7, 8 ->
                give(
                        instrument,
                        IntStream.rangeClosed(1, SimulatedVenue.ACCOUNTS)
                                .mapToObj(each -> new MarketControl.Protect(
                                        instrument,
                                        each,
                                        500 * MS_MICROS,
                                        random.nextLong(12),
                                        random.nextLong(12),
                                        100 * MS_MICROS * random.nextLong(4)))
                                .toArray(Control[]::new));
            case 9 -> give(instrument, new MarketControl.Unfreeze(instrument, account));
            case 10 -> {
                give(instrument, new MarketControl.BlockAccount(MarketControl.Authority.OPERATOR, FIRM, account, true));
                giveLater(
                        instrument,
                        new MarketControl.BlockAccount(MarketControl.Authority.OPERATOR, FIRM, account, false));
            }
            case 11 ->
                give(
                        instrument,
                        mayDelist && random.nextInt(16) == 0
                                ? new MarketControl.Delist(instrument)
                                : new MarketControl.SetLastPrice(instrument, random.nextLong(98, 103)));
            default -> correctThePast(instrument);
        }
    }

    private void call(int instrument) {
        CallKind kind = CallKind.values()[random.nextInt(CallKind.values().length)];
        boolean closes = kind == CallKind.CLOSING && random.nextBoolean();
        give(
                instrument,
                new MarketControl.StartCall(
                        instrument,
                        kind,
                        random.nextLong(400 * MS_MICROS),
                        closes ? TradingState.CANCEL_ONLY : TradingState.OPEN,
                        false));
        if (closes) {
            giveLater(instrument, new Setting.Trading(instrument, TradingState.OPEN));
        }
    }

    /** Busts a trade of the instrument's shard, or cancels an order that may still be open. */
    private void correctThePast(int instrument) {
        boolean busts = random.nextBoolean();
        var choices = new ArrayList<Control>();
        var fillsOfStep = new MutableInteger();
        FakeLoop reader = HistoryReader.follow(venue, target(instrument), event -> {
            if (event.kind == EventKind.FILL && busts) {
                choices.add(event.bustOfFill(fillsOfStep.getAndIncrement()));
            } else if (event.kind == EventKind.ACTION) {
                fillsOfStep.set(0);
                Action order = event.action;
                if (!busts && order.kind == ActionKind.NEW && event.result.openQuantity > 0) {
                    choices.add(new MarketControl.Cancel(
                            order.instrument, order.account, order.clientId.copy(), event.result.sequence));
                }
            }
        });
        venue.world.after(20 * SimulatedVenue.MS, () -> {
            reader.kill();
            if (!choices.isEmpty()) {
                give(instrument, choices.get(choices.size() - 1 - random.nextInt(Math.min(6, choices.size()))));
            }
        });
    }

    private void giveLater(int instrument, Control control) {
        venue.world.after(random.nextLong(100, 700) * SimulatedVenue.MS, () -> give(instrument, control));
    }

    /** A fault may lose them, and the audit goes by what the history has. */
    private void give(int instrument, Control... controls) {
        if (!stopped) {
            Operator.changeRules(venue, target(instrument), List.of(controls), objection -> {});
        }
    }

    private SimulatedReplica target(int instrument) {
        int shard = Sharding.shardOf(instrument, venue.venue.shardCount());
        return venue.primaryOf(shard).orElse(venue.replica(venue.anySite(), shard));
    }
}
