package halyard.testbed;

import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import java.util.List;

/** A new venue goes from normal load to the spike with no ramp, and then gets three times what it can sustain. */
final class Surge implements Scenario.Script {
    private static final int CALM_SECONDS = 5;
    private static final long CALM_NS = CALM_SECONDS * Trial.SECOND_NS;
    private static final int LONGEST_OVERLOAD_SECONDS = 10;

    private final Trial trial;
    private final ScenarioSize size;
    private final Phase calm;
    private final Phase overload;
    private double memoryGrowthPercent = Double.NaN;

    Surge(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        calm = Phase.of(size.rate() / 10, CALM_SECONDS);
        overload = Phase.of(3 * size.capacity(), Math.min(size.seconds(), LONGEST_OVERLOAD_SECONDS));
    }

    @Override
    public double expectedSeconds() {
        return 3 * CALM_SECONDS + size.seconds() + (double) overload.rows() / size.rate();
    }

    @Override
    public void play() {
        trial.start();
        List<ShardState> before = trial.cluster.shards();
        spike();
        if (trial.problems().isEmpty()) {
            overload();
        }
        List<ShardState> after = trial.cluster.shards();
        trial.card.atMost(
                "shards that changed their epoch",
                (double) before.stream()
                        .filter(shard -> shard.epoch() != after.get(shard.id()).epoch())
                        .count(),
                0);
    }

    private void spike() {
        Profile profile = Profile.of(Profile.freshSeed(), calm, Phase.of(size.rate(), size.seconds()));
        LoadReport report = trial.load(trial.flow(profile), load -> {
            load.awaitElapsed(CALM_NS);
            trial.announce(load, "the spike begins");
        });
        Window spike = report.window(CALM_NS, Long.MAX_VALUE);
        trial.card.atMost("spike: rejected, %", spike.rejectedPercent(), 0.01);
        trial.card.atMost(
                "spike: rejected in its first second, %",
                report.window(CALM_NS, CALM_NS + Trial.SECOND_NS).rejectedPercent(), 0.01);
        trial.card.show("spike: p99, ms", Scorecard.p99(spike));
    }

    private void overload() {
        long endNs = CALM_NS + (long) (overload.seconds() * Trial.SECOND_NS);
        LoadReport report = trial.load(
                trial.flow(Profile.of(Profile.freshSeed(), calm, overload, calm)),
                settings -> settings.retry(false).forgetRejected(true),
                load -> {
                    load.awaitElapsed(CALM_NS);
                    trial.announce(load, Text.format("overload of %,d actions/s, without retries", overload.rate()));
                    load.awaitElapsed(CALM_NS + (endNs - CALM_NS) / 3);
                    long earlyBytes = residentBytes();
                    load.awaitElapsed(endNs);
                    memoryGrowthPercent = 100.0 * (residentBytes() - earlyBytes) / earlyBytes;
                    trial.announce(load, "normal load");
                });

        Scorecard card = trial.card;
        Window over = report.window(CALM_NS, endNs);
        double accepted = over.perSecond(over.acksArrived());
        if (over.rejected() == 0) {
            card.note("Nothing was rejected, so this was no overload: the capacity is higher.");
        }
        card.show("overload: rows sent a second", over.perSecond(over.offered()));
        card.show("overload: the generator's lag, p99, ms", report.sendLag().p99());
        card.atLeast("overload: accepted a second", accepted, 0.9 * size.capacity());
        card.show("overload: of those, not cancels", accepted * (over.acked() - over.cancelsAcked()) / over.acked());
        card.atMost("overload: p99 of the accepted, ms", Scorecard.p99(over), 15);
        card.atMost("overload: p99 of rejects, ms", over.rejectLatency().p99(), 5);
        card.atMost("overload: p99 of cancels, ms", over.cancelLatency().p99(), 10);
        card.atMost("overload: cancels rejected", (double) over.cancelsRejected(), 0);
        card.atMost("overload: growth of memory, %", memoryGrowthPercent, 10);
        card.atMost(
                "p99 from 1 s to 2 s after it, ms",
                Scorecard.p99(report.window(endNs + Trial.SECOND_NS, endNs + 2 * Trial.SECOND_NS)),
                1.5 * Scorecard.p99(report.window(Trial.SECOND_NS, CALM_NS - Trial.SECOND_NS)));
    }

    private long residentBytes() {
        return Usage.of(trial.cluster, NodeKind.ENGINE).residentBytes()
                + Usage.of(trial.cluster, NodeKind.GATEWAY).residentBytes();
    }
}
