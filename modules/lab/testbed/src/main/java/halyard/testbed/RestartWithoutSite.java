package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.load.LoadReport;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Site;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** A site loses power, and stays away while the other two take turns at each {@link PledgedRestart}. */
record RestartWithoutSite(Trial trial, ScenarioSize size) implements Scenario.Script {
    private static final Duration START_LIMIT = Duration.ofSeconds(60);
    private static final Duration LOOK_GAP = Duration.ofMillis(10);
    private static final long NOT_YET = Long.MAX_VALUE;

    @Override
    public double expectedSeconds() {
        return size.runs() * (size.seconds() + 20.0) + 40;
    }

    @Override
    public void play() {
        Site lost = size.site();
        Site near = lost.nearest();
        List<Site> left = List.of(near, Site.at(Site.COUNT - lost.ordinal() - near.ordinal()));
        Outages restarts = new Outages();
        double[] healMs = new double[size.runs()];
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            long lossNs = trial.announce(load, "kill " + lost);
            trial.cluster.kill(lost.toString());
            load.awaitElapsed(lossNs + size.seconds() * Trial.SECOND_NS);
            for (int run = 0; run < size.runs(); run++) {
                PledgedRestart restart = PledgedRestart.values()[run % PledgedRestart.values().length];
                Site giver = left.get(run % 2);
                Site holder = left.get(1 - run % 2);
                long struckNs = load.elapsedNs();
                restart.strike(trial.cluster, giver, holder);
                long downNs = trial.announce(load, "start " + giver + " after: " + restart);
                healMs[run] = startAndTime(giver, holder);
                trial.ackStops.excuse(struckNs, load.elapsedNs());
                restarts.sitOut(load, downNs, (int) ((load.elapsedNs() - downNs) / Trial.SECOND_NS) + size.seconds());
            }
            load.say("start " + lost);
            trial.restore();
            load.stop();
        });

        trial.card.noteEach("Ack gap of each restart, with the process's start, ms", restarts.ackGapsMs(report));
        trial.card.noteEach("From caught up to trading, for each restart's slowest shard, ms", healMs);
        trial.card.requireAtMost(
                "from caught up to trading, worst, ms", Scorecard.worst(healMs), Outages.TAKEOVER_NS / 1e6);
    }

    /**
     * A replica has caught up once it has matched all that the holder had when the shard halted. The shard trades once it has
     * a primary that has matched more than a start record beyond that.
     */
    private double startAndTime(Site giver, Site holder) {
        Wait.sleep(Duration.ofMillis(500)); // The holder matches the last final entries.
        List<ShardState> halted = trial.cluster.shards();
        long[] caughtUpNs = new long[halted.size()];
        long[] tradingNs = new long[halted.size()];
        Arrays.fill(caughtUpNs, NOT_YET);
        Arrays.fill(tradingNs, NOT_YET);
        trial.cluster.startWithout(size.site().toString());
        long giveUpNs = System.nanoTime() + START_LIMIT.toNanos();
        while (Arrays.stream(tradingNs).anyMatch(ns -> ns == NOT_YET)) {
            long askedNs = System.nanoTime();
            List<ShardState> shards = trial.cluster.shards();
            for (ShardState shard : shards) {
                long haltedAt = halted.get(shard.id()).replica(holder).position();
                ReplicaState restarted = shard.replica(giver);
                if (restarted.position() >= haltedAt) {
                    caughtUpNs[shard.id()] = Math.min(caughtUpNs[shard.id()], askedNs);
                }
                if (shard.primary() != null && shard.position() > haltedAt + 1 && caughtUpNs[shard.id()] != NOT_YET) {
                    tradingNs[shard.id()] = Math.min(tradingNs[shard.id()], System.nanoTime());
                }
            }
            if (askedNs > giveUpNs) {
                throw new ClusterException("the shards stayed halted after the restart; " + shards);
            }
            Wait.sleep(LOOK_GAP);
        }
        return halted.stream()
                .mapToDouble(shard -> (tradingNs[shard.id()] - caughtUpNs[shard.id()]) / 1e6)
                .max()
                .orElseThrow();
    }
}
