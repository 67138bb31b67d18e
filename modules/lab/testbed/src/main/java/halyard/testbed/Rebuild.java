package halyard.testbed;

import halyard.admin.Wait;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** With deep books and a whole spike's IDs, one engine loses its disk at the peak. Then everything restarts. */
final class Rebuild implements Scenario.Script {
    private static final int TARGET_SECONDS = 30;
    private static final Duration SETTLE_LIMIT = Duration.ofSeconds(15);

    private final Trial trial;
    private final ScenarioSize size;
    private final Profile fill;
    private final List<Rebuilt> rebuilds = new ArrayList<>();

    private record Rebuilt(long startedNs, long servingNs, double secondsToCount, double seconds) {}

    Rebuild(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        fill = Profile.fill(Profile.freshSeed(), size.orders()).withRate(size.rate());
    }

    @Override
    public double expectedSeconds() {
        return fill.seconds() + size.seconds() + (size.runs() + 1.0) * TARGET_SECONDS;
    }

    @Override
    public void play() {
        long spikeNs = (long) (fill.seconds() * Trial.SECOND_NS);
        long spikeEndNs = spikeNs + size.seconds() * Trial.SECOND_NS;
        trial.start();
        LoadReport report =
                trial.load(Traffic.whole(new FlowChain(trial.flow(fill), trial.flow(size.endlessPeak()))), load -> {
                    load.awaitElapsed(spikeNs);
                    trial.announce(load, "the books are filled, and the spike begins");
                    load.awaitElapsed(spikeEndNs);
                    for (int run = 0; run < size.runs(); run++) {
                        rebuild(load);
                    }
                    load.stop();
                });

        Scorecard card = trial.card;
        List<Window> live = rebuilds.stream()
                .map(one -> report.window(one.startedNs, one.servingNs))
                .toList();
        card.show(
                "p99 in the spike before, ms", Scorecard.p99(report.window(spikeNs, spikeEndNs - Trial.SECOND_NS / 2)));
        card.atMost(
                "emptied " + size.site() + " counts as a copy, s",
                Scorecard.worst(
                        rebuilds.stream().mapToDouble(Rebuilt::secondsToCount).toArray()),
                2 * TARGET_SECONDS);
        card.atMost(
                "emptied " + size.site() + " a full member again, s",
                Scorecard.worst(rebuilds.stream().mapToDouble(Rebuilt::seconds).toArray()),
                TARGET_SECONDS);
        card.atMost(
                "p99 meanwhile, ms",
                Scorecard.worst(live.stream().mapToDouble(Scorecard::p99).toArray()),
                80);
        card.atMost(
                "rejected meanwhile, %",
                Scorecard.worst(
                        live.stream().mapToDouble(Window::rejectedPercent).toArray()),
                0.01);
        card.show("longest ack gap of the whole run, ms", report.longestAckGapMs());
        card.show("actions", (double) report.acked());
        trial.attempt(this::restartAll);
    }

    private void rebuild(CheckedLoad load) {
        long killedNs = trial.announce(load, "kill " + size.site() + "'s engine and empty its folder");
        trial.cluster.kill(trial.cluster.engineIn(size.site()));
        Folders.delete(trial.dataOf(size.site()));
        // The takeover's own rejects and delays are not the rebuild's.
        load.awaitElapsed(killedNs + Outages.TAKEOVER_NS);
        long startedNs = trial.announce(load, "start it");
        CompletableFuture<Double> counts = CompletableFuture.supplyAsync(this::secondsUntilItCounts);
        double seconds = trial.restoreWithIndexes();
        rebuilds.add(new Rebuilt(startedNs, trial.announce(load, "it could lead"), counts.join(), seconds));
        trial.returnHome(load);
    }

    private double secondsUntilItCounts() {
        long startNs = System.nanoTime();
        Wait.until(
                Duration.ofSeconds(10 * TARGET_SECONDS),
                () -> trial.cluster.shards().stream()
                        .flatMap(shard -> shard.replicas().stream())
                        .allMatch(replica -> replica.serves() || replica.note().startsWith("counts as a copy")));
        return (System.nanoTime() - startNs) / 1e9;
    }

    private void restartAll() {
        List<Long> before = openOrders();
        trial.card.atLeast(
                "resting orders", before.stream().mapToDouble(Long::doubleValue).sum() / Site.COUNT, (double)
                        size.orders());
        trial.say("Killing all three sites, and starting them again...");
        trial.cluster.killAllSites();
        trial.card.atMost("restart of the whole venue, s", trial.restoreWithIndexes(), TARGET_SECONDS);
        List<Long> after = openOrders();
        if (!after.equals(before)) {
            trial.fail("the replicas had " + before + " open orders before the restart, and " + after + " after it");
        }
    }

    /** Of each replica, once all three of a shard have matched as far. */
    private List<Long> openOrders() {
        return Wait.poll(
                        SETTLE_LIMIT,
                        trial.cluster::shards,
                        shards -> shards.stream().allMatch(Rebuild::isLevel))
                .stream()
                .flatMap(shard -> shard.replicas().stream())
                .map(ReplicaState::openOrders)
                .toList();
    }

    private static boolean isLevel(ShardState shard) {
        return shard.replicas().stream()
                .allMatch(replica -> replica.position() == shard.position() && replica.lagBytes() == 0);
    }
}
