package halyard.testbed;

import halyard.load.LoadReport;
import java.util.ArrayList;
import java.util.List;

/** A site loses power at the peak, again and again. */
record SiteLoss(Trial trial, ScenarioSize size) implements Scenario.Script {
    @Override
    public double expectedSeconds() {
        return size.runs() * (size.seconds() + 20.0);
    }

    @Override
    public void play() {
        Outages kills = new Outages();
        List<Double> rejoinSeconds = new ArrayList<>();
        trial.start();
        LoadReport report = trial.load(trial.flow(size.endlessPeak()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; run <= size.runs(); run++) {
                long killNs = trial.announce(load, "kill " + size.site() + " (" + run + ")");
                trial.cluster.kill(size.site().toString());
                kills.sitOut(load, killNs, size.seconds());
                load.say("start " + size.site());
                rejoinSeconds.add(trial.restore());
                trial.returnHome(load);
            }
            load.stop();
        });

        Scorecard card = trial.card;
        double[] gaps = kills.ackGapsMs(report);
        double[] p99s = kills.each(kill -> Scorecard.p99(kill.afterTakeover(report)));
        card.noteEach("Ack gap of each kill of " + size.site() + ", ms", gaps);
        card.atMost("ack gap, median, ms", Scorecard.median(gaps), 300);
        card.atMost("ack gap, worst, ms", Scorecard.worst(gaps), 500);
        card.atMost("p99 with two sites, median, ms", Scorecard.median(p99s), 80);
        card.atMost("p99 with two sites, worst, ms", Scorecard.worst(p99s), 80);
        card.atMost(
                "rejected with two sites, worst, %",
                Scorecard.worst(kills.each(kill -> kill.afterTakeover(report).rejectedPercent())), 0.01);
        card.atMost("rejected outside the takeovers, %", kills.rejectedPercentOutsideTakeovers(report), 0.01);
        card.show("longest ack gap of the whole run, ms", report.longestAckGapMs());
        card.show(
                "from a start to serving, worst, s",
                rejoinSeconds.stream().max(Double::compare).orElse(Double.NaN));
    }
}
