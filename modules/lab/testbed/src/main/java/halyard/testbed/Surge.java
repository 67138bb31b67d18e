package halyard.testbed;

import halyard.flow.Phase;
import halyard.load.LoadReport;
import halyard.load.Window;
import java.util.stream.IntStream;

/** A new venue goes from normal load to the spike with no ramp, and then gets three times what it can sustain. */
final class Surge implements Scenario.Script {
    private static final int CALM_SECONDS = 5;
    private static final long CALM_NS = CALM_SECONDS * Trial.SECOND_NS;
    private static final int LONGEST_OVERLOAD_SECONDS = 10;

    private final Trial trial;
    private final ScenarioSize size;
    private final Phase calm;
    private final int overloadSeconds;

    Surge(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        calm = Phase.of(size.rate() / 10, CALM_SECONDS);
        overloadSeconds = Math.min(size.seconds(), LONGEST_OVERLOAD_SECONDS);
    }

    @Override
    public double expectedSeconds() {
        return 3 * CALM_SECONDS + size.seconds() + Overload.RAMP_SECONDS + 6.0 * overloadSeconds;
    }

    @Override
    public void play() {
        trial.start();
        Epochs epochs = new Epochs(trial.cluster);
        Window spike = spike();
        if (trial.problems().isEmpty()) {
            overload(Overload.of(trial, size), shareOfOrders(spike));
        }
        epochs.judge(trial.card);
    }

    private Window spike() {
        LoadReport report =
                trial.load(trial.traffic(trial.wholeVenue(), calm, Phase.of(size.rate(), size.seconds())), load -> {
                    load.awaitElapsed(CALM_NS);
                    trial.announce(load, "the spike begins");
                });
        Scorecard card = trial.card;
        Window spike = report.window(CALM_NS, Long.MAX_VALUE);
        card.atMost("spike: rejected, %", spike.rejectedPercent(), 0.01);
        card.atMost(
                "spike: rejected in its first second, %",
                secondFrom(report, CALM_NS).rejectedPercent(), 0.01);
        card.show("spike: p99, ms", Scorecard.p99(spike));
        card.show("spike: p99 in its first second, ms", Scorecard.p99(secondFrom(report, CALM_NS)));
        card.judgeCancels("spike", spike);
        return spike;
    }

    /** The capacity counts cancels too, so accepted orders are held against their usual share of it. */
    private void overload(Overload overload, double usualShareOfOrders) {
        long endNs = CALM_NS + overloadSeconds * Trial.SECOND_NS;
        Phase excess = overload.lasting(overloadSeconds);
        MemoryGrowth memory = new MemoryGrowth();
        LoadReport report =
                trial.load(trial.traffic(overload.scope(), calm, excess, calm), Overload::withoutRetries, load -> {
                    load.awaitElapsed(CALM_NS);
                    trial.announce(load, Text.format("overload of %,d actions/s, without retries", excess.rate()));
                    memory.watch(trial.cluster, load, CALM_NS, endNs);
                    trial.announce(load, "normal load");
                });

        Scorecard card = trial.card;
        Window over = report.window(CALM_NS, endNs);
        double accepted = over.perSecond(over.acksArrived());
        double least = 0.9 * overload.capacity();
        if (over.rejected() == 0 && Scorecard.p99(over) <= 15) {
            card.note(
                    "Nothing was rejected, so this was no overload: the capacity is higher, or the generator fell short.");
        }
        card.show("overload: rows sent a second", over.perSecond(over.offered()));
        card.show("overload: the generator's lag, p99, ms", over.sendLag().p99());
        card.show("overload: rejected, %", over.rejectedPercent());
        card.atLeast("overload: accepted a second", accepted, least);
        card.atLeast(
                "overload: accepted in the worst second",
                Scorecard.least(IntStream.range(0, overloadSeconds)
                        .mapToDouble(second -> (double) secondFrom(report, CALM_NS + second * Trial.SECOND_NS)
                                .acksArrived())
                        .toArray()),
                least);
        card.atLeast(
                "overload: accepted a second, cancels apart",
                accepted * shareOfOrders(over),
                least * usualShareOfOrders);
        card.atMost("overload: p99 of the accepted, ms", Scorecard.p99(over), 15);
        card.atMost("overload: p99 of rejects, ms", Scorecard.p99(over.rejectLatency()), 5);
        card.judgeCancels("overload", over);
        memory.judge(card, "overload");
        card.requireNone("overload: rows without an answer", report.unresolved());
        card.atMost(
                "p99 from 1 s to 2 s after it, ms",
                Scorecard.p99(secondFrom(report, endNs + Trial.SECOND_NS)),
                1.5 * Scorecard.p99(report.window(Trial.SECOND_NS, CALM_NS - Trial.SECOND_NS)));
    }

    private static Window secondFrom(LoadReport report, long fromNs) {
        return report.window(fromNs, fromNs + Trial.SECOND_NS);
    }

    private static double shareOfOrders(Window window) {
        return 1 - (double) window.cancelsAcked() / window.acked();
    }
}
