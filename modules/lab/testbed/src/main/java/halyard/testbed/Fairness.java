package halyard.testbed;

import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.Audience;
import halyard.load.LoadReport;
import halyard.load.LoadSettings;
import halyard.load.Window;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Ordinary clients trade while others misbehave, one way after another. */
final class Fairness implements Scenario.Script {
    private static final int STALLED_SUBSCRIBERS = 12;

    /** Its times are in the bystanders' load. */
    private record Flood(String name, long fromNs, long toNs, LoadReport report, MemoryGrowth memory) {}

    private final Trial trial;
    private final ScenarioSize size;
    private final long spanNs;
    private final List<Flood> floods = new ArrayList<>();

    Fairness(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        spanNs = size.seconds() * Trial.SECOND_NS;
    }

    @Override
    public double expectedSeconds() {
        return Overload.RAMP_SECONDS + 4 * (size.seconds() + 5.0);
    }

    @Override
    public void play() {
        trial.start();
        Epochs epochs = new Epochs(trial.cluster);
        // Apart, so that the bystanders' record holds all that happened in their books.
        List<Instrument> shard = trial.oneShard(Overload.SHARD).instruments();
        FlowScope flooded = trial.wholeVenue().withInstruments(shard.subList(0, shard.size() / 2));
        FlowScope spared = trial.wholeVenue().withInstruments(shard.subList(shard.size() / 2, shard.size()));
        tradeThroughFloods(spared, Overload.of(trial, size, flooded));
        if (trial.problems().isEmpty()) {
            tradeBesideStalledSubscribers();
        }
        epochs.judge(trial.card);
    }

    private void tradeThroughFloods(FlowScope spared, Overload overload) {
        Profile bystanders = size.endlessPeak().withRate(size.rate() / 10).withScope(spared);
        Set<Integer> recorded =
                spared.instruments().stream().map(Instrument::id).collect(Collectors.toSet());
        Firm firm = trial.cluster.venue().firms().get(0);
        FlowScope oneFirm = new FlowScope(overload.scope().instruments(), firm.firstAccount(), firm.lastAccount());
        FlowScope oneInstrument =
                overload.scope().withInstruments(overload.scope().instruments().subList(0, 1));
        // A second to spare, since a flood is stopped by the clock.
        Phase excess = overload.lasting(size.seconds() + 1.0);
        UnaryOperator<LoadSettings> oneSession =
                settings -> settings.oneSessionPerFirm(true).threads(1);

        LoadReport report = trial.load(new Traffic(List.of(bystanders.source()), recorded), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            flood(load, "one session", trial.traffic(oneFirm, excess), oneSession);
            flood(load, "one instrument", trial.traffic(oneInstrument, excess), UnaryOperator.identity());
            List<FlowSource> cancels =
                    trial.traffic(oneFirm, new Phase(2 * excess.rate(), 2 * excess.rows())).parts().stream()
                            .<FlowSource>map(CancelsOfNothing::new)
                            .toList();
            flood(load, "cancels", new Traffic(cancels, null), oneSession);
            load.stop();
        });

        trial.card.show("before the floods: p99, ms", Scorecard.p99(Outages.before(report)));
        floods.forEach(flood -> judge(flood, report.window(flood.fromNs, flood.toNs)));
    }

    private void flood(CheckedLoad bystanders, String name, Traffic traffic, UnaryOperator<LoadSettings> tuning) {
        MemoryGrowth memory = new MemoryGrowth();
        long[] fromNs = new long[1];
        LoadReport report =
                trial.loadBeside(traffic, settings -> tuning.apply(Overload.withoutRetries(settings)), load -> {
                    fromNs[0] = trial.announce(bystanders, "a flood: " + name);
                    memory.watch(trial.cluster, load, 0, spanNs);
                    load.stop();
                });
        floods.add(new Flood(name, fromNs[0], fromNs[0] + spanNs, report, memory));
        trial.announce(bystanders, "the flood is over");
        Outages.settle(bystanders);
    }

    private void judge(Flood flood, Window bystanders) {
        Scorecard card = trial.card;
        LoadReport own = flood.report;
        if (own.rejected() == 0) {
            card.note("Nothing of the flood '" + flood.name
                    + "' was rejected, so it stayed within the shard's capacity.");
        }
        card.show(flood.name + ": the flood, sent a second", (double) own.offered() / size.seconds());
        card.show(flood.name + ": the flood, rejected, %", 100.0 * own.rejected() / own.offered());
        card.atMost(flood.name + ": others' p99, ms", Scorecard.p99(bystanders), 15);
        judgeBystanders(flood.name, bystanders);
        flood.memory.judge(card, flood.name);
    }

    private void tradeBesideStalledSubscribers() {
        String stage = "stalled feeds";
        Outages stalls = new Outages();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), size.seconds() + 6.0), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            try (Audience audience = trial.audience()) {
                audience.subscribe(STALLED_SUBSCRIBERS, 0);
                audience.freeze();
                stalls.sitOut(
                        load, trial.announce(load, STALLED_SUBSCRIBERS + " subscribers stop reading"), size.seconds());
                load.stop();
            }
        });
        for (Outages.Outage stall : stalls.all()) {
            Window during = report.window(stall.fromNs(), stall.toNs());
            trial.card.show("before the stalled feeds: p99, ms", Scorecard.p99(Outages.before(report)));
            trial.card.judgeUnmoved(stage + ": others' p99, ms", Scorecard.p99(during), Outages.before(report));
            judgeBystanders(stage, during);
            trial.card.atMost(
                    stage + ": others disconnected", (double) report.health().disconnects(), 0);
        }
    }

    private void judgeBystanders(String stage, Window bystanders) {
        trial.card.atMost(stage + ": others rejected, %", bystanders.rejectedPercent(), 0.1);
        trial.card.judgeCancels(stage + ", others", bystanders);
    }
}
