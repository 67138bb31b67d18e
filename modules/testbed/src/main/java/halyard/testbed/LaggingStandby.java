package halyard.testbed;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.orders.Sharding;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** North dies while South is far behind on the hot shard, so that only West has the entries. */
record LaggingStandby(Trial trial, ScenarioSize size) implements Scenario.Script {
    private static final int SAMPLED_ROWS = 2_000;
    private static final double LEAST_HOT_SHARE = 0.35;

    @Override
    public double expectedSeconds() {
        return size.runs() * (lagSeconds() + size.seconds() + 20);
    }

    @Override
    public void play() {
        Profile profile = hotInNorth();
        int hot = hotShard(profile);
        LocalCluster cluster = trial.cluster;
        Outages kills = new Outages();
        List<Long> lags = new ArrayList<>();
        trial.start();
        LoadReport report = trial.load(trial.flow(profile), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; run <= size.runs(); run++) {
                lags.add(leaveSouthBehind(load, hot));
                long killNs = trial.announce(load, "kill north and wake south (" + run + ")");
                // South must not hear from North again, nor wait for North's processes to die.
                cluster.isolate(Site.NORTH);
                cluster.resume(cluster.engineIn(Site.SOUTH));
                cluster.kill(Site.NORTH.toString());
                kills.sitOut(load, killNs, size.seconds());
                load.say("start north");
                trial.restore();
                trial.returnHome(load);
            }
            load.stop();
        });

        Scorecard card = trial.card;
        double[] gaps = kills.ackGapsMs(report);
        card.noteEach("Ack gap of each kill, ms", gaps);
        card.atLeast(
                "entries that South lacked, least",
                lags.stream().mapToDouble(Long::doubleValue).min().orElse(Double.NaN),
                (double) size.lag());
        card.atMost("ack gap, median, ms", Scorecard.median(gaps), 1_000);
        card.atMost("ack gap, worst, ms", Scorecard.worst(gaps), 2_000);
        card.show("longest ack gap of the whole run, ms", report.longestAckGapMs());
        card.show("attempts in doubt, and resubmitted", (double) report.inDoubt());
    }

    /** Returns how far behind it is. */
    private long leaveSouthBehind(CheckedLoad load, int shard) {
        load.say("pause south's engine");
        trial.cluster.pause(trial.cluster.engineIn(Site.SOUTH));
        long pausedAt = trial.cluster.shards().get(shard).position();
        long giveUpNs = load.elapsedNs() + (long) ((2 * lagSeconds() + 10) * Trial.SECOND_NS);
        long lag = 0;
        while (lag < size.lag() && load.elapsedNs() < giveUpNs) {
            Outages.settle(load);
            lag = trial.cluster.shards().get(shard).position() - pausedAt;
        }
        return lag;
    }

    private double lagSeconds() {
        return size.lag() / (LEAST_HOT_SHARE * size.rate());
    }

    private Profile hotInNorth() {
        while (true) {
            Profile profile = size.endlessPeak();
            if (trial.cluster.venue().homeOf(hotShard(profile)) == Site.NORTH) {
                return profile;
            }
        }
    }

    private int hotShard(Profile profile) {
        List<Integer> rowsByShard =
                new ArrayList<>(Collections.nCopies(trial.cluster.venue().shardCount(), 0));
        FlowRow row = new FlowRow();
        try (FlowSource flow = trial.flow(profile)) {
            for (int i = 0; i < SAMPLED_ROWS && flow.next(row); i++) {
                int shard = Sharding.shardOf(row.action.instrument, rowsByShard.size());
                rowsByShard.set(shard, rowsByShard.get(shard) + 1);
            }
        }
        return rowsByShard.indexOf(Collections.max(rowsByShard));
    }
}
