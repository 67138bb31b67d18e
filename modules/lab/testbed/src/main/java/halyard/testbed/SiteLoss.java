package halyard.testbed;

import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A site loses power at the peak, again and again. West is also made slow. */
final class SiteLoss implements Scenario.Script {
    private static final int MOST_SLOWDOWNS = 3;
    private static final int SLOWDOWN_FACTOR = 10;

    private final Trial trial;
    private final ScenarioSize size;
    private final Outages kills = new Outages();
    private final Outages slowdowns = new Outages();
    private final List<Outages.Outage> returns = new ArrayList<>();
    private final List<Double> rejoinSeconds = new ArrayList<>();

    SiteLoss(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return size.runs() * (size.seconds() + 20.0);
    }

    @Override
    public void play() {
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; size.site() == Site.WEST && run <= Math.min(size.runs(), MOST_SLOWDOWNS); run++) {
                slowWest(load);
            }
            for (int run = 1; run <= size.runs(); run++) {
                long killNs = trial.announce(load, "kill " + size.site() + " (" + run + ")");
                trial.cluster.kill(size.site().toString());
                kills.sitOut(load, killNs, size.seconds());
                load.say("start " + size.site());
                long startNs = load.elapsedNs();
                rejoinSeconds.add(trial.mend(load));
                returns.add(new Outages.Outage(startNs, load.elapsedNs() - Outages.LEAD_NS));
            }
            load.stop();
        });

        judgeTakeovers(report);
        if (size.site() == Site.WEST) {
            trial.card.show("p99 with three sites, ms", Scorecard.p99(Outages.before(report)));
            judgeOtherSites(report, "without West", kills);
            judgeOtherSites(report, "with West slow", slowdowns);
        } else {
            judgeTwoSites(report);
        }
        Scorecard card = trial.card;
        card.atMost(
                "rejected on shards whose primary lived",
                Arrays.stream(kills.each(kill -> rejectedOnSurvivors(kill.whole(report))))
                        .sum(),
                0);
        card.atMost(
                "rejected with two sites, worst, %",
                Scorecard.worst(kills.each(kill -> kill.afterTakeover(report).rejectedPercent())), 0.01);
        card.atMost("rejected outside the takeovers, %", kills.rejectedPercentOutsideTakeovers(report), 0.01);
        card.requireNone(
                "rejected while " + size.site() + " comes back",
                returns.stream()
                        .mapToLong(each ->
                                report.window(each.fromNs(), each.toNs()).rejected())
                        .sum());
        card.show("longest ack gap of the whole run, ms", report.longestAckGapMs());
        card.show(
                "from a start to serving, worst, s",
                rejoinSeconds.stream().max(Double::compare).orElse(Double.NaN));
    }

    private void slowWest(CheckedLoad load) {
        List<SiteLink> links =
                List.of(trial.cluster.link(Site.NORTH, Site.WEST), trial.cluster.link(Site.SOUTH, Site.WEST));
        long slowNs = trial.announce(load, "make west's links " + SLOWDOWN_FACTOR + " times as long");
        links.forEach(link -> link.stretch(trial.cluster.venue(), SLOWDOWN_FACTOR));
        slowdowns.sitOut(load, slowNs, size.seconds());
        links.forEach(link -> link.stretch(trial.cluster.venue(), 1));
        load.awaitElapsed(load.elapsedNs() + Outages.TAKEOVER_NS);
    }

    private void judgeTakeovers(LoadReport report) {
        Scorecard card = trial.card;
        double[] gaps = kills.ackGapsMs(report);
        // Over longer links, only the promise itself applies.
        boolean usualLinks = farMs() <= ClusterPlan.FAR_MS
                && trial.cluster.link(Site.NORTH, Site.SOUTH).roundTripMs() <= ClusterPlan.NEAR_MS;
        card.noteEach("Ack gap of each kill of " + size.site() + ", ms", gaps);
        card.atMost("ack gap, median, ms", Scorecard.median(gaps), usualLinks ? 200 : 2_000);
        card.requireAtMost("ack gap, worst, ms", Scorecard.worst(gaps), usualLinks ? 300 : 2_000);
        card.atMost(
                "in a takeover: slowest reject, ms",
                Scorecard.worst(kills.each(kill -> slowestRejectMs(kill.takeover(report)))),
                2_000);
        card.show("in a takeover: cancels rejected, most", Scorecard.worst(kills.each(kill ->
                (double) kill.takeover(report).cancelsRejected())));
        card.show(
                "in a takeover: p99 of cancels, median, ms",
                Scorecard.median(
                        kills.each(kill -> Scorecard.p99(kill.takeover(report).cancelLatency()))));
        card.show(
                "in a takeover: p99 of all, median, ms",
                Scorecard.median(kills.each(kill -> Scorecard.p99(kill.takeover(report)))));
    }

    private void judgeTwoSites(LoadReport report) {
        double[] p99s = kills.each(kill -> Scorecard.p99(kill.afterTakeover(report)));
        trial.card.atMost("p99 with two sites, median, ms", Scorecard.median(p99s), farMs() + 10);
        trial.card.atMost("p99 with two sites, worst, ms", Scorecard.worst(p99s), farMs() + 10);
    }

    private void judgeOtherSites(LoadReport report, String when, Outages outages) {
        double[] p99s = outages.each(outage -> Scorecard.p99(outage.whole(report)));
        trial.card.judgeUnmoved("p99 " + when + ", median, ms", Scorecard.median(p99s), Outages.before(report));
        trial.card.atMost("p99 " + when + ", worst, ms", Scorecard.worst(p99s), farMs() + 10);
    }

    /** Every shard is at home when a kill comes. */
    private static double slowestRejectMs(Window window) {
        return window.measured(window.rejectLatency().max());
    }

    private double rejectedOnSurvivors(Window window) {
        return window.measured(window.rejectedByShard().entrySet().stream()
                .filter(shard -> trial.cluster.venue().homeOf(shard.getKey()) != size.site())
                .mapToDouble(Map.Entry::getValue)
                .sum());
    }

    private double farMs() {
        return trial.cluster.link(Site.SOUTH, Site.WEST).roundTripMs();
    }
}
