package halyard.testbed;

import halyard.flow.Profile;
import halyard.flow.ProfileName;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;

/** A site loses power as a storm begins, among sweeps and in deep books. */
final class StormLoss implements Scenario.Script {
    private static final long JUDGED_NS = 5 * Trial.SECOND_NS;
    private static final long LAST_ROW_NS = 8 * Trial.SECOND_NS;
    private static final long STEP_NS = Trial.SECOND_NS / 5;
    private static final String STEP = "%6s %9s %9s %9s %9s %9s %9s";

    private final Trial trial;
    private final ScenarioSize size;
    private final ProfileName storm;

    StormLoss(Trial trial, ScenarioSize size, ProfileName storm) {
        this.trial = trial;
        this.size = size;
        this.storm = storm;
    }

    @Override
    public double expectedSeconds() {
        return 2.0 * size.seconds();
    }

    @Override
    public void play() {
        IdMemory.cap(trial.cluster, size.idMemoryMb());
        trial.start();
        Profile profile =
                storm.profile(Profile.freshSeed()).withRate(size.rate()).withSeconds(size.seconds());
        long lossNs = profile.stormFromNs();
        LoadReport report = trial.load(trial.traffic(profile), load -> {
            load.awaitElapsed(lossNs);
            trial.announce(load, "kill " + size.site() + " as the storm begins");
            trial.cluster.kill(size.site().toString());
            load.awaitElapsedOrEnd(lossNs + LAST_ROW_NS);
            load.stop();
        });
        noteSteps(report, lossNs);

        Window next = report.window(lossNs, lossNs + JUDGED_NS);
        Window settled = report.window(lossNs + Trial.SECOND_NS, Long.MAX_VALUE);
        Window whole = report.window(0, Long.MAX_VALUE);
        Scorecard card = trial.card;
        card.atMost("ack gap, ms", report.longestAckGapMs(), 300);
        card.show("rejected before the loss", (double) report.window(0, lossNs).rejected());
        card.show("rejected in all", (double) report.rejected());
        card.requireAtMost("rejected from 1 s after the loss", settled.measured((double) settled.rejected()), 0);
        card.atMost("the last reject after the loss, s", lastRejectSeconds(report, lossNs), 1);
        card.atMost("p99 of the 5 s from the loss, ms", Scorecard.p99(next), 300);
        card.atMost(
                "p99 of the 5 s from 1 s after it, ms",
                Scorecard.p99(report.window(settled.fromNs(), settled.fromNs() + JUDGED_NS)),
                2 * trial.cluster.link(Site.SOUTH, Site.WEST).roundTripMs() + 10);
        card.show("p99 of the whole run, ms", Scorecard.p99(whole));
        card.atMost("the generator's lag in the 5 s from the loss, p99, ms", Scorecard.p99(next.sendLag()), 10);
        card.show("the generator's lag in the whole run, p99, ms", Scorecard.p99(whole.sendLag()));
        card.note(Text.format(
                "Rejected by shard: %s; by cause: %s. %,d retries, %,d attempts in doubt, %,d disconnects.",
                whole.rejectedByShard(),
                report.rejectedByCause(),
                report.retries(),
                report.inDoubt(),
                report.health().disconnects()));
    }

    /** By the time for which the row was scheduled, rounded up to the timeline's slice. */
    private static double lastRejectSeconds(LoadReport report, long lossNs) {
        return report.timeline().stream()
                .filter(slice -> slice.rejected() > 0)
                .mapToDouble(slice -> (slice.toNs() - lossNs) / 1e9)
                .reduce(0, Math::max);
    }

    private void noteSteps(LoadReport report, long lossNs) {
        trial.card.note(Text.format(STEP, "s", "offered", "rejected", "acks came", "p50, ms", "p99, ms", "lag, ms"));
        for (long atNs = -STEP_NS; atNs < JUDGED_NS; atNs += STEP_NS) {
            Window step = report.window(lossNs + atNs, lossNs + atNs + STEP_NS);
            if (step.offered() > 0) {
                trial.card.note(Text.format(
                        STEP,
                        Text.format("%.1f", atNs / 1e9),
                        step.offered(),
                        step.rejected(),
                        step.acksArrived(),
                        Math.round(step.northAndSouth().p50()),
                        Math.round(step.northAndSouth().p99()),
                        Math.round(step.sendLag().p99())));
            }
        }
    }
}
