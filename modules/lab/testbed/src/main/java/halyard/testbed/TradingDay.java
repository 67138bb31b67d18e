package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.admin.Wait;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import halyard.load.LoadReport;
import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import halyard.testbed.ScriptedOrders.Pile;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * An open, a spike of 15% that trips a breaker, a reopening, a bust and a close, under load with stops, icebergs and risk limits. On the way the
 * primary's site is killed as it works on a large uncross, and again on a cascade of stops.
 */
final class TradingDay implements Scenario.Script {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long CALL_MICROS = 2 * SECOND_MICROS;
    private static final long UNTIL_TOLD_MICROS = 3600 * SECOND_MICROS;
    private static final long CORRIDOR_BASIS_POINTS = 1000;
    private static final int SPIKE_PERCENT = 15;
    private static final long SPIKE_LOTS = 100_000_000;
    private static final long PILE_PRICE = 1000;
    private static final Duration PHASE_LIMIT = Duration.ofSeconds(60);

    private final Trial trial;
    private final ScenarioSize size;
    private final Outages kills = new Outages();
    private final VenueOperator operator;
    private final List<Instrument> traded;
    private final Instrument spiked;

    // These two have only scripted orders.
    private final Instrument crossed;
    private final Instrument stopped;

    private final long crossedOrders;
    private final long stops;
    private final long openMicros;
    private final long spikeMicros;

    TradingDay(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        operator = new VenueOperator(trial.cluster.venue());
        List<Instrument> ofFirstShard = trial.oneShard(0).instruments();
        crossed = ofFirstShard.get(ofFirstShard.size() - 1);
        stopped = ofFirstShard.get(ofFirstShard.size() - 2);
        traded = trial.wholeVenue().instruments().stream()
                .filter(each -> each.id() != crossed.id() && each.id() != stopped.id())
                .toList();
        spiked = traded.get(0);
        crossedOrders = Math.min(500_000, (long) size.rate() * size.seconds());
        stops = crossedOrders / 5;
        openMicros = size.seconds() * SECOND_MICROS;
        spikeMicros = 2 * openMicros + 2 * CALL_MICROS;
    }

    @Override
    public double expectedSeconds() {
        return 2.0 * size.seconds() + 70;
    }

    @Override
    public void play() {
        trial.expectMarket();
        trial.start();
        prepare();
        LoadReport report = trial.load(traffic(), load -> {
            load.awaitElapsed(1000 * openMicros);
            call(traded, CallKind.OPENING, CALL_MICROS);
            awaitUncross(traded, CallKind.OPENING);
            trial.announce(load, "open");
            spikeAndBust(load);
            killInUncross(load, crossed, Text.format("an uncross of %,d orders", crossedOrders));
            killInUncross(load, stopped, Text.format("a cascade of %,d stops", stops));
            call(traded, CallKind.CLOSING, CALL_MICROS);
            awaitUncross(traded, CallKind.CLOSING);
            trial.announce(load, "close");
            trial.card.show("closing price of " + spiked.symbol() + ", ticks", (double)
                    awaitOfficial(spiked, CallKind.CLOSING, 0).price());
            load.stop();
        });
        trial.card.show(
                "p99 between the open and the spike, ms",
                Scorecard.p99(report.window(1000 * (spikeMicros - openMicros), 1000 * spikeMicros)));
        trial.card.noteEach("Ack gap of each kill, ms", kills.ackGapsMs(report));
        trial.card.atMost("ack gap, worst, ms", Scorecard.worst(kills.ackGapsMs(report)), 2_000);
    }

    private void prepare() {
        var limit = new MarketControl.RiskLimit(10 * SPIKE_LOTS, 10 * SPIKE_LOTS);
        var controls = new ArrayList<MarketControl>();
        for (Firm firm : trial.cluster.venue().firms()) {
            controls.add(new MarketControl.LimitRisk(
                    MarketControl.Authority.OPERATOR, firm.id(), MarketControl.EVERY, MarketControl.EVERY, limit));
        }
        for (Instrument each : traded) {
            controls.add(new MarketControl.SetInterruption(each.id(), CALL_MICROS));
            controls.add(new MarketControl.SetCorridor(each.id(), Corridor.DYNAMIC, CORRIDOR_BASIS_POINTS));
        }
        operator.journal(controls);
        call(trial.wholeVenue().instruments(), CallKind.OPENING, UNTIL_TOLD_MICROS);
    }

    private Traffic traffic() {
        Profile profile = ProfileName.STOPS_AND_ICEBERGS
                .profile(Profile.freshSeed())
                .withPhases(size.endlessPeak().phases())
                .withScope(trial.wholeVenue().withInstruments(traded));
        Traffic usual = Traffic.of(
                profile,
                size.rate() * expectedSeconds(),
                trial.checkedActions(),
                trial.cluster.venue().shardCount());
        var parts = new ArrayList<>(usual.parts());
        parts.add(script());
        if (usual.recorded() == null) {
            return new Traffic(parts, null);
        }
        var recorded = new HashSet<>(usual.recorded());
        recorded.addAll(List.of(spiked.id(), crossed.id(), stopped.id()));
        return new Traffic(parts, recorded);
    }

    private FlowSource script() {
        var script = new ScriptedOrders(trial.wholeVenue());
        long slot = openMicros / 12;
        script.add(new Pile(0, 5 * slot, crossed.id(), Side.BUY, crossedOrders / 2, 1, PILE_PRICE, 0, 0));
        script.add(new Pile(5 * slot, 10 * slot, crossed.id(), Side.SELL, crossedOrders / 2, 1, PILE_PRICE, 0, 0));
        script.add(new Pile(10 * slot, 10 * slot, stopped.id(), Side.SELL, 1, 1 + stops, PILE_PRICE, 0, 0));
        script.add(new Pile(10 * slot, 10 * slot, stopped.id(), Side.BUY, 1, 1, PILE_PRICE, 0, 0));
        script.add(
                new Pile(10 * slot, 12 * slot, stopped.id(), Side.BUY, stops, 1, Action.MARKET_PRICE, 0, PILE_PRICE));
        long step = spikeStep();
        script.add(new Pile(
                openMicros,
                openMicros,
                spiked.id(),
                Side.SELL,
                SPIKE_PERCENT,
                100,
                spikeTop() - (SPIKE_PERCENT - 1) * step,
                step,
                0));
        script.add(new Pile(spikeMicros, spikeMicros, spiked.id(), Side.BUY, 1, SPIKE_LOTS, spikeTop(), 0, 0));
        return script;
    }

    private long spikeStep() {
        return Profile.midOf(spiked.id(), spikeMicros) / 100;
    }

    private long spikeTop() {
        return Profile.midOf(spiked.id(), spikeMicros) + SPIKE_PERCENT * spikeStep();
    }

    private void spikeAndBust(CheckedLoad load) {
        load.awaitElapsed(1000 * spikeMicros);
        trial.announce(load, spiked.symbol() + " is bid up " + SPIKE_PERCENT + "%");
        // Only a breaker's call ends in a reopening price.
        Notice.OfficialPrice reopening = awaitOfficial(spiked, CallKind.REOPENING, spikeTop());
        trial.announce(load, "it reopens at " + spiked.tick().format(reopening.price()));
        new MarketDesk(operator).bust(spiked.id(), reopening.sequence(), 0);
        trial.announce(load, "a trade is busted");
    }

    private void killInUncross(CheckedLoad load, Instrument instrument, String what) {
        Site site = trial.cluster.venue().homeOf(0);
        Outages.settle(load);
        long killNs = trial.announce(load, "kill " + site + " in " + what);
        operator.journal(List.of(new MarketControl.Uncross(instrument.id())));
        trial.cluster.kill(site.toString());
        kills.sitOut(load, killNs, 5);
        trial.mend(load);
        awaitOfficial(instrument, CallKind.OPENING, PILE_PRICE);
    }

    private void call(List<Instrument> instruments, CallKind kind, long micros) {
        TradingState after = kind == CallKind.CLOSING ? TradingState.CANCEL_ONLY : TradingState.OPEN;
        operator.journal(instruments.stream()
                .map(each -> new MarketControl.StartCall(each.id(), kind, micros, after, false))
                .toList());
    }

    private void awaitUncross(List<Instrument> instruments, CallKind kind) {
        if (!Wait.until(
                PHASE_LIMIT,
                () -> operator.markets(instruments).values().stream()
                        .allMatch(market -> market.phase() == TradingPhase.CONTINUOUS || market.kind() != kind))) {
            throw new ClusterException("a call did not end");
        }
    }

    private Notice.OfficialPrice awaitOfficial(Instrument instrument, CallKind kind, long leastPrice) {
        return Wait.poll(
                        PHASE_LIMIT,
                        () -> operator.markets(List.of(instrument)).values().stream()
                                .flatMap(market -> market.officialPrices().stream())
                                .filter(official -> official.kind() == kind && official.price() >= leastPrice)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow(() -> new ClusterException(instrument.symbol() + " has no "
                        + kind.name().toLowerCase(Locale.ROOT) + " price of " + leastPrice + " ticks or more"));
    }
}
