package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ShardOperator;
import halyard.admin.Wait;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.Site;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Does one fault at a time to a cluster under load, mends it, and requires that service returns. */
final class FaultInjector {
    /** Far above the promised two seconds, which the simulator checks: a loaded machine adds stalls of its own. */
    private static final Duration SERVICE_LIMIT = Duration.ofSeconds(15);

    private static final Duration MUST_WAIT = Duration.ofSeconds(4);

    private final LocalCluster cluster;
    private final Consumer<String> narrator;
    private final SplittableRandom random;
    private final Map<ChaosFault, Deck<Site>> sites = new EnumMap<>(ChaosFault.class);

    private final Deck<PledgedRestart> restarts;

    FaultInjector(LocalCluster cluster, SplittableRandom random, Consumer<String> narrator) {
        this.cluster = cluster;
        this.random = random;
        this.narrator = narrator;
        restarts = new Deck<>(List.of(PledgedRestart.values()), random);
    }

    void inject(ChaosFault fault) {
        Site site = sites.computeIfAbsent(fault, kind -> new Deck<>(List.of(Site.values()), random))
                .deal();
        Site other = Site.at((site.ordinal() + 1 + random.nextInt(Site.COUNT - 1)) % Site.COUNT);
        Duration span = Duration.ofMillis(random.nextInt(50, 2500));
        switch (fault) {
            case KILL_SITE -> outlast("kill " + site, () -> cluster.kill(site.toString()), span, site);
            case KILL_ENGINE -> outlast("kill " + engine(site), () -> cluster.kill(engine(site)), span, site);
            case CRASH_WITHOUT_SITE -> crashWithout(site, other, span);
            case RESTART_WITHOUT_SITE -> restartWithout(site, other, span);
            case LOSE_SITE_AS_ONE_RETURNS -> loseAsOneReturns(site, other, span);
            case ISOLATE -> outlast("isolate " + site, () -> cluster.isolate(site), span, site);
            case CUT -> outlast("cut " + site + " from " + other, () -> cluster.cut(site, other, false), span, site);
            case ONE_WAY_CUT ->
                outlast("drop what " + site + " sends to " + other, () -> cluster.cut(site, other, true), span, site);
            case SLOW_LINK -> slowNearLink(1L << random.nextInt(12, 20), span);
            case KILL_ALL_SITES -> killAllSites();
            case ROLLING_RESTART -> restartInTurn(site);
            case KILL_GATEWAYS -> killGateways(random.nextBoolean() ? List.of(site) : List.of(Site.values()));
            case PAUSE -> pause(random.nextBoolean() ? site.toString() : engine(site), span);
            case HANDOVER -> handOver(random.nextInt(cluster.venue().shardCount()), site);
            case EMPTY_DISK -> emptyDisk(site);
            case OLD_DISK -> restoreOldDisk(site, span);
            case FLIPPED_BIT -> flipBit(site, random.split());
            case OLD_DISK_ALONE -> leaveOldDiskAlone(span);
            case REPLACE_SITE -> replaceBesideStaleFile(site, other, span);
        }
        mend();
    }

    private void mend() {
        List<String> crashes = cluster.crashes();
        if (!crashes.isEmpty()) {
            throw new ClusterException(crashes.get(0));
        }
        cluster.heal();
        cluster.startMissing(LocalCluster.DEFAULT_PATIENCE);
        cluster.awaitWhole(LocalCluster.DEFAULT_PATIENCE);
        requireTrading("once the fault was mended", List.of(Site.values()));
    }

    /** The two other sites must trade on while the fault lasts. */
    private void outlast(String story, Runnable fault, Duration span, Site victim) {
        narrator.accept(story + " for " + span.toMillis() + " ms or more");
        fault.run();
        Wait.sleep(span);
        requireTrading("during the fault", othersThan(victim));
    }

    /** The engine's witness must bring the two sites that are left back to trading. */
    private void crashWithout(Site lost, Site crashed, Duration span) {
        outlast("kill " + lost, () -> cluster.kill(lost.toString()), span, lost);
        narrator.accept("kill " + engine(crashed) + " too, and start it alone");
        cluster.kill(engine(crashed));
        cluster.upWithout(lost.toString(), LocalCluster.DEFAULT_PATIENCE);
        requireTrading("after the crash", List.of(crashed));
    }

    /** Both near sites must keep up, though each is the other's standby. */
    private void slowNearLink(long bytesASecond, Duration span) {
        narrator.accept("narrow the link between north and south to " + (bytesASecond >> 10) + " KB/s for "
                + span.toMillis() + " ms or more");
        SiteLink link = cluster.link(Site.NORTH, Site.SOUTH);
        link.narrow(cluster.venue(), bytesASecond);
        Wait.sleep(span);
        othersThan(Site.WEST).forEach(site -> requireTrading("in " + site + " during the fault", List.of(site)));
        link.widen(cluster.venue());
    }

    /** The engine has no witness then, so its pledge must do that. */
    private void restartWithout(Site lost, Site giver, Duration span) {
        outlast("kill " + lost, () -> cluster.kill(lost.toString()), span, lost);
        PledgedRestart restart = restarts.deal();
        narrator.accept("restart " + engine(giver) + " too, alone: " + restart);
        restart.strike(cluster, giver, thirdOf(lost, giver));
        cluster.upWithout(lost.toString(), LocalCluster.DEFAULT_PATIENCE);
        requireTrading("after the restart", othersThan(lost));
    }

    /** The site that is left must have its pledges broken. */
    private void loseAsOneReturns(Site away, Site lost, Duration span) {
        outlast("isolate " + away, () -> cluster.isolate(away), span, away);
        Site left = thirdOf(away, lost);
        requireShards(left + " gave no pledge", shard -> shard.replica(lost).holdsPledgeOf() == left);
        narrator.accept("cut " + lost + " off as " + away + " returns");
        cluster.isolateOnly(lost);
        requireTrading("without the holder", List.of(away));
    }

    private static Site thirdOf(Site one, Site other) {
        return Site.at(Site.COUNT - one.ordinal() - other.ordinal());
    }

    private void killAllSites() {
        narrator.accept("kill all three sites");
        cluster.killAllSites();
    }

    private void restartInTurn(Site first) {
        narrator.accept("restart each site in turn with SIGTERM, from " + first);
        for (int i = 0; i < Site.COUNT; i++) {
            cluster.stop(Site.at((first.ordinal() + i) % Site.COUNT).toString());
            mend();
        }
    }

    private void killGateways(List<Site> where) {
        narrator.accept("kill every gateway in " + where);
        cluster.venue().gateways().stream()
                .filter(gateway -> where.contains(gateway.site()))
                .forEach(gateway -> cluster.kill(gateway.name()));
    }

    private void pause(String target, Duration span) {
        narrator.accept("pause " + target + " for " + span.toMillis() + " ms");
        cluster.pause(target);
        Wait.sleep(span);
        cluster.resume(target);
    }

    private void handOver(int shard, Site to) {
        narrator.accept("hand shard " + shard + " over to " + to);
        try {
            new ShardOperator(cluster.venue(), shard).handOver(to);
        } catch (ClusterException e) {
            // A shard may rightly refuse, such as while it is on its way home. Service must return all the same.
            narrator.accept(String.valueOf(e.getMessage()));
        }
    }

    private void emptyDisk(Site site) {
        narrator.accept("restart " + engine(site) + " with an empty disk");
        cluster.kill(engine(site));
        Folders.delete(data(site));
    }

    private void restoreOldDisk(Site site, Duration span) {
        narrator.accept(
                "restart " + engine(site) + " with a copy of its disk from " + span.toMillis() + " ms or more before");
        Path copy = copyDiskAndTradeOn(site, span, List.of(Site.values()));
        cluster.kill(engine(site));
        Folders.replace(data(site), copy);
    }

    private void flipBit(Site site, RandomGenerator choice) {
        cluster.kill(engine(site));
        narrator.accept("restart " + engine(site) + " with a bit flipped in " + DiskDamage.flipBit(data(site), choice));
    }

    /** North alone holds the latest acks, while South and West look like a healthy majority. */
    private void leaveOldDiskAlone(Duration span) {
        narrator.accept("cut west off, roll south's disk back, then cut north off and heal west: the shards must wait");
        cluster.isolate(Site.WEST);
        Path copy = copyDiskAndTradeOn(Site.SOUTH, span, othersThan(Site.WEST));
        cluster.kill(engine(Site.SOUTH));
        Folders.replace(data(Site.SOUTH), copy);
        cluster.isolateOnly(Site.NORTH);
        cluster.startMissing(LocalCluster.DEFAULT_PATIENCE);
        requireShards("south did not start", shard -> shard.replica(Site.SOUTH).phase() != Standing.UNREACHABLE);
        Predicate<ShardState> answers = shard ->
                shard.replica(Site.SOUTH).serves() || shard.replica(Site.WEST).phase() == Standing.PRIMARY;
        Wait.poll(MUST_WAIT, cluster::shards, shards -> shards.stream().anyMatch(answers)).stream()
                .filter(answers)
                .findFirst()
                .ifPresent(shard -> {
                    throw new ClusterException("a shard went on from an old disk instead of waiting; " + shard);
                });
    }

    private void replaceBesideStaleFile(Site site, Site stale, Duration span) {
        narrator.accept("replace " + site + " while its engine runs on, then restart " + engine(stale)
                + " on the stale venue file");
        var former = new FormerTenant(cluster, site);
        former.replace();
        mend();
        long positions = former.positions();
        former.restartOnStaleFile(stale);
        boolean isNoticed = former.isNoticedBy(stale);
        Wait.sleep(span);
        requireTrading("beside the stale file", othersThan(stale));
        if (!isNoticed || former.positions() != positions) {
            throw new ClusterException(stale + " did not keep " + site + "'s former engine out");
        }
        cluster.stop(engine(stale));
        former.close();
    }

    private Path copyDiskAndTradeOn(Site site, Duration span, List<Site> trading) {
        Path copy = data(site).resolveSibling(engine(site) + ".old");
        cluster.pause(engine(site));
        Folders.copy(data(site), copy);
        cluster.resume(engine(site));
        Wait.sleep(span);
        requireTrading("after the disk was copied", trading);
        return copy;
    }

    /** A takeover adds an entry by itself, so each replica must move on within one epoch. */
    private void requireTrading(String when, List<Site> where) {
        Map<Integer, ShardState> marks = new HashMap<>();
        requireShards("service did not return " + when, shard -> {
            ShardState mark =
                    marks.compute(shard.id(), (id, old) -> old == null || old.epoch() != shard.epoch() ? shard : old);
            return shard.primary() != null
                    && where.stream().anyMatch(site -> shard.replica(site).position() > mark.position() + 1);
        });
    }

    private void requireShards(String failure, Predicate<ShardState> goal) {
        List<ShardState> failing = Wait.poll(
                SERVICE_LIMIT,
                () -> cluster.shards().stream().filter(goal.negate()).toList(),
                List::isEmpty);
        if (!failing.isEmpty()) {
            throw new ClusterException(failure + " within " + SERVICE_LIMIT.toSeconds() + " s; " + failing.get(0));
        }
    }

    private static List<Site> othersThan(Site site) {
        return Arrays.stream(Site.values()).filter(other -> other != site).toList();
    }

    private String engine(Site site) {
        return cluster.engineIn(site);
    }

    private Path data(Site site) {
        return cluster.folder().paths().data(engine(site));
    }
}
