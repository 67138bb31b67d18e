package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.load.LoadReport;
import halyard.orders.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A site loses power. While it is away, the engine nearest to it is killed and started again on its own disk. */
record CrashWithoutSite(Trial trial, ScenarioSize size) implements Scenario.Script {
    private static final Duration START_LIMIT = Duration.ofSeconds(60);

    @Override
    public double expectedSeconds() {
        return size.runs() * (2 * size.seconds() + 40.0);
    }

    @Override
    public void play() {
        Site crashed = size.site().nearest();
        String engine = trial.cluster.engineIn(crashed);
        Outages crashes = new Outages();
        List<Double> startSeconds = new ArrayList<>();
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; run <= size.runs(); run++) {
                long lossNs = trial.announce(load, "kill " + size.site() + " (" + run + ")");
                trial.cluster.kill(size.site().toString());
                load.awaitElapsed(lossNs + size.seconds() * Trial.SECOND_NS);

                long crashNs = trial.announce(load, "kill " + engine + ", and start it");
                trial.cluster.kill(engine);
                trial.cluster.upWithout(size.site().toString(), START_LIMIT);
                requireServiceFrom(crashed);
                trial.ackStops.excuse(crashNs, load.elapsedNs());
                long outNs = load.elapsedNs() - crashNs;
                startSeconds.add((double) outNs / Trial.SECOND_NS);
                crashes.sitOut(load, crashNs, (int) (outNs / Trial.SECOND_NS) + 1 + size.seconds());
                load.say("start " + size.site());
                trial.mend(load);
            }
            load.stop();
        });

        double[] gaps = crashes.ackGapsMs(report);
        trial.card.noteEach("Ack gap of each crash of " + engine + ", ms", gaps);
        trial.card.show("ack gap, median, ms", Scorecard.median(gaps));
        trial.card.show("ack gap, worst, ms", Scorecard.worst(gaps));
        trial.card.show("slowest reject, ms", report.rejectLatency().max());
        trial.card.show(
                "from the crash to serving, worst, s",
                startSeconds.stream().max(Double::compare).orElse(Double.NaN));
    }

    private void requireServiceFrom(Site crashed) {
        if (!Wait.until(
                START_LIMIT,
                () -> trial.cluster.shards().stream()
                        .allMatch(shard -> shard.primary() != null
                                && shard.replica(crashed).serves()))) {
            throw new ClusterException("the shards stayed halted after the crash; " + trial.cluster.shards());
        }
    }
}
