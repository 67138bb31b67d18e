package halyard.testbed;

import halyard.flow.Phase;
import halyard.load.LoadReport;
import halyard.orders.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Spikes and overload for a long time, with short pauses of the engines. None of it may cause a takeover. */
final class Steady implements Scenario.Script {
    private static final int CYCLE_SECONDS = 30;
    private static final Duration PAUSE = Duration.ofMillis(80);
    /** Each site's history, with room for merges. */
    private static final int HISTORY_BYTES_PER_ACTION = Site.COUNT * 90;
    /** The record, and the check's temporary files. */
    private static final int CHECK_BYTES_PER_ACTION = 150;

    private final Trial trial;
    private final ScenarioSize size;
    private final int cycles;
    private final List<Double> pausesMs = new ArrayList<>();

    Steady(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        cycles = Math.max(1, size.seconds() / CYCLE_SECONDS);
    }

    @Override
    public double expectedSeconds() {
        return Overload.RAMP_SECONDS + size.seconds();
    }

    @Override
    public void play() {
        trial.start();
        Epochs epochs = new Epochs(trial.cluster);
        Overload overload = Overload.of(trial, size);
        SteadyCycle cycle = SteadyCycle.fitting(
                (double) size.seconds() / cycles,
                size.rate(),
                overload.lasting(1).rate(),
                actionsThatFit() / cycles);
        Phase[] phases = Collections.nCopies(cycles, cycle.phases()).stream()
                .flatMap(List::stream)
                .toArray(Phase[]::new);
        String shape = Text.format(
                "%d cycles, each with %.1f s at %,d actions/s and %.1f s at %,d.",
                cycles,
                cycle.spike().seconds(),
                cycle.spike().rate(),
                cycle.overload().seconds(),
                cycle.overload().rate());
        trial.say(shape);
        LoadReport report = trial.load(
                trial.traffic(overload.scope(), phases),
                Overload::withoutRetries,
                load -> pauseThroughout(load, phases, epochs));

        Scorecard card = trial.card;
        card.note(shape);
        epochs.judge(card);
        card.atLeast("seconds of load", report.elapsedNs() / 1e9, 0.99 * size.seconds());
        card.show("pauses of an engine", pausesMs.size());
        double[] lengths = pausesMs.stream().mapToDouble(Double::doubleValue).toArray();
        card.atLeast("shortest pause, ms", Scorecard.least(lengths), (double) PAUSE.toMillis());
        card.show("longest pause, ms", Scorecard.worst(lengths));
        card.show("longest ack gap, ms", report.longestAckGapMs());
        card.show("actions accepted", (double) report.acked());
        card.show("rejected, %", report.window(0, Long.MAX_VALUE).rejectedPercent());
    }

    private double actionsThatFit() {
        double spare = (double) trial.spareDiskBytes();
        return Math.max(
                spare / (HISTORY_BYTES_PER_ACTION + CHECK_BYTES_PER_ACTION),
                (spare - (double) trial.checkedActions() * CHECK_BYTES_PER_ACTION) / HISTORY_BYTES_PER_ACTION);
    }

    /** One pause in the middle of each phase. With four phases and three sites, every engine is paused in each kind. */
    private void pauseThroughout(CheckedLoad load, Phase[] phases, Epochs epochs) {
        double startSeconds = 0;
        for (int i = 0; i < phases.length; i++) {
            load.awaitElapsedOrEnd((long) ((startSeconds + phases[i].seconds() / 2) * Trial.SECOND_NS));
            if (load.isOver()) {
                return;
            }
            epochs.look().forEach(shard -> trial.announce(load, "shard " + shard.id() + " has epoch " + shard.epoch()));
            String engine = trial.cluster.engineIn(Site.at(i % Site.COUNT));
            trial.plot.mark(load.elapsedNs(), "pause " + engine);
            pausesMs.add(trial.cluster.pauseFor(engine, PAUSE).toNanos() / 1e6);
            startSeconds += phases[i].seconds();
        }
    }
}
