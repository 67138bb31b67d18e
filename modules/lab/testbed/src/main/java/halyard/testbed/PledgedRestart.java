package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.monitor.ReplicaState;
import halyard.orders.Site;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** The ways for an engine to lose its witness while another site is away. Its pledge must heal each. */
enum PledgedRestart {
    REBOOT,
    /** SIGTERM, and then a reboot. */
    CLEAN_STOP,
    EMPTY_DISK,
    OLD_DISK,
    /** It is restored from the holder's. */
    BACKUP;

    private static final Duration PLEDGE_LIMIT = Duration.ofSeconds(30);

    /** Leaves the giver's engine stopped, with its disk as it will find it. */
    void strike(LocalCluster cluster, Site giver, Site holder) {
        String engine = cluster.engineIn(giver);
        Path data = cluster.folder().paths().data(engine);
        Path replacement = data.resolveSibling(engine + ".old");
        if (this == OLD_DISK) {
            cluster.pause(engine);
            Folders.copy(data, replacement);
            cluster.resume(engine);
            Wait.sleep(Duration.ofSeconds(2));
        } else if (this == BACKUP) {
            ReplacedSite.seedFromBackup(cluster, holder, replacement, giver, line -> {});
        }
        awaitPledges(cluster, giver, holder);
        if (this == CLEAN_STOP) {
            cluster.stop(engine);
        }
        cluster.reboot(engine);
        if (this == EMPTY_DISK) {
            Folders.delete(data);
        } else if (this == OLD_DISK || this == BACKUP) {
            Folders.replace(data, replacement);
        }
    }

    /** A replica that is still fetching its older events could not lead, so the holder must serve too. */
    private static void awaitPledges(LocalCluster cluster, Site giver, Site holder) {
        if (!Wait.until(
                PLEDGE_LIMIT,
                () -> cluster.shards().stream().allMatch(shard -> {
                    ReplicaState given = shard.replica(giver);
                    return given.pledgedTo() == holder
                            && shard.replica(holder).holdsPledgeOf() == giver
                            && shard.replica(holder).serves();
                }))) {
            throw new ClusterException(holder + " does not hold " + giver + "'s pledges; " + cluster.shards());
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
