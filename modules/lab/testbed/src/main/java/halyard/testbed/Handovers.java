package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ShardOperator;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;

/** One shard after another is handed between North and South at the peak. */
record Handovers(Trial trial, ScenarioSize size) implements Scenario.Script {
    @Override
    public double expectedSeconds() {
        return (double) size.runs() * size.seconds();
    }

    @Override
    public void play() {
        Outages handovers = new Outages();
        List<String> refusals = new ArrayList<>();
        long quietEndNs = 2 * Trial.WARM_UP.toNanos();
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(quietEndNs);
            for (int run = 0; run < size.runs(); run++) {
                int shard = run % trial.cluster.venue().shardCount();
                Site to = trial.cluster.shards().get(shard).primary() == Site.NORTH ? Site.SOUTH : Site.NORTH;
                long startNs = trial.announce(load, "hand shard " + shard + " to " + to);
                try {
                    new ShardOperator(trial.cluster.venue(), shard).handOver(to);
                    handovers.sitOut(load, startNs, size.seconds());
                } catch (ClusterException e) {
                    refusals.add(String.valueOf(e.getMessage()));
                    load.say(String.valueOf(e.getMessage()));
                }
                Outages.settle(load);
            }
            load.stop();
        });

        Scorecard card = trial.card;
        double[] pauses = handovers.ackGapsMs(report);
        Window busy = report.window(quietEndNs, Long.MAX_VALUE);
        card.noteEach("Ack pause of each handover, ms", pauses);
        card.atMost("ack pause, median, ms", Scorecard.median(pauses), 20);
        card.atMost("ack pause, worst, ms", Scorecard.worst(pauses), 20);
        card.show(
                "longest pause before the first one, ms",
                report.window(Trial.WARM_UP.toNanos(), quietEndNs - Trial.SECOND_NS / 2)
                        .longestAckGapMs());
        card.atMost("handovers that failed", refusals.size(), 0);
        card.show("p99 through the handovers, ms", Scorecard.p99(busy));
        card.show("rejected through the handovers, %", busy.rejectedPercent());
    }
}
