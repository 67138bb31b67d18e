package halyard.testbed;

import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A site loses power just before a storm of cancels, and again before one of resubmissions. */
final class PlainStormLoss implements Scenario.Script {
    private static final List<String> STORMS = List.of("cancel-storm", "resubmit-storm");
    private static final double LONGEST_STORM_SECONDS = 3;
    private static final double KILL_LEAD_SECONDS = 0.2;
    private static final long TAKEOVER_NS = Trial.SECOND_NS / 2;

    private final Trial trial;
    private final ScenarioSize size;

    PlainStormLoss(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return STORMS.size() * (2 * size.seconds() + 20.0);
    }

    @Override
    public void play() {
        trial.start();
        STORMS.forEach(this::loseSiteIn);
    }

    private void loseSiteIn(String storm) {
        trial.restore();
        trial.placePrimaries(trial.cluster.venue()::homeOf);
        Profile profile =
                Profile.named(storm, Profile.freshSeed()).withRate(size.rate()).withSeconds(size.seconds());
        double stormSeconds = Math.min(LONGEST_STORM_SECONDS, size.seconds() / 3.0);
        double stormFromSeconds = profile.seconds() - (size.seconds() + stormSeconds) / 2;
        var deadNs = new AtomicLong();
        LoadReport report = trial.load(trial.traffic(profile), load -> {
            load.awaitElapsed((long) ((stormFromSeconds - KILL_LEAD_SECONDS) * Trial.SECOND_NS));
            deadNs.set(trial.announce(load, "kill " + size.site() + " before a " + storm));
            trial.cluster.kill(size.site().toString());
        });
        Window after = report.window(deadNs.get() + TAKEOVER_NS, Long.MAX_VALUE);
        double farMs = trial.cluster.link(Site.SOUTH, Site.WEST).roundTripMs();
        Scorecard card = trial.card;
        card.atMost(storm + ": ack gap, ms", report.longestAckGapMs(), 300);
        card.requireAtMost(storm + ": rejected after 0.5 s", after.measured((double) after.rejected()), 0);
        card.atMost(storm + ": p99 after that, ms", Scorecard.p99(after), farMs + 10);
        card.show(storm + ": the generator's lag, p99, ms", after.sendLag().p99());
    }
}
