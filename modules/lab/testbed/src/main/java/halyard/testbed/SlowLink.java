package halyard.testbed;

import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.monitor.ShardState;
import halyard.orders.Site;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The link between North and South becomes too slow for the journals, though it is not dead. Then North dies. */
final class SlowLink implements Scenario.Script {
    /** For each action of the load. The journals that cross each way need over twice as much. */
    private static final long BYTES_LEFT = 8;

    private static final long LOOK_NS = Trial.SECOND_NS / 5;
    private static final int SECONDS_WITHOUT_NORTH = 3;

    private final Trial trial;
    private final ScenarioSize size;
    private final List<Double> gaps = new ArrayList<>();
    private double worstLagMs;

    SlowLink(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return size.runs() * (size.seconds() + SECONDS_WITHOUT_NORTH + 20);
    }

    @Override
    public void play() {
        LocalCluster cluster = trial.cluster;
        Profile profile = LaggingStandby.hotInNorth(trial, size);
        int hot = trial.shardOf(profile.hotInstruments().get(0));
        SiteLink near = cluster.link(Site.NORTH, Site.SOUTH);
        Outages slowed = new Outages();
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(profile, expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; run <= size.runs(); run++) {
                long slowNs = trial.announce(load, "slow the link between north and south (" + run + ")");
                near.narrow(cluster.venue(), BYTES_LEFT * size.rate());
                watchSouth(load, hot, slowNs + size.seconds() * Trial.SECOND_NS);
                slowed.sitOut(load, slowNs, size.seconds());

                long killNs = trial.announce(load, "kill north");
                var resumption = new Resumption(cluster, hot, Instant.now());
                cluster.kill(Site.NORTH.toString());
                load.awaitElapsed(killNs + SECONDS_WITHOUT_NORTH * Trial.SECOND_NS);
                gaps.add(resumption.tookMs());
                near.widen(cluster.venue());
                load.say("start north");
                trial.mend(load);
            }
            load.stop();
        });

        Scorecard card = trial.card;
        double[] gapsMs = gaps.stream().mapToDouble(Double::doubleValue).toArray();
        card.noteEach("Without acks after each kill, ms", gapsMs);
        card.requireAtMost("South behind North on the hot shard, worst, ms", worstLagMs, 2_000);
        card.requireAtMost("without acks, worst, ms", Scorecard.worst(gapsMs), 800);
        card.show(
                "rejected while the link was slow, worst, %",
                Scorecard.worst(slowed.each(outage -> 100.0
                        * outage.whole(report).rejected()
                        / outage.whole(report).offered())));
    }

    private void watchSouth(CheckedLoad load, int shard, long untilNs) {
        var trail = new PositionTrail();
        while (load.elapsedNs() < untilNs) {
            ShardState state = trial.cluster.shards().get(shard);
            long nowNs = System.nanoTime();
            trail.add(nowNs, state.position());
            worstLagMs =
                    Math.max(worstLagMs, trail.ageNs(state.replica(Site.SOUTH).position(), nowNs) / 1e6);
            load.awaitElapsed(load.elapsedNs() + LOOK_NS);
        }
    }
}
