package halyard.testbed;

import halyard.monitor.ShardState;
import java.util.List;

/** Notices takeovers, from the shards' epochs. */
final class Epochs {
    private final LocalCluster cluster;
    private List<ShardState> last;
    private int changes;

    Epochs(LocalCluster cluster) {
        this.cluster = cluster;
        last = cluster.shards();
    }

    /** The shards whose epoch has changed since the last look. */
    List<ShardState> look() {
        List<ShardState> before = last;
        last = cluster.shards();
        List<ShardState> changed = last.stream()
                .filter(shard -> shard.epoch() != before.get(shard.id()).epoch())
                .toList();
        changes += changed.size();
        return changed;
    }

    void judge(Scorecard card) {
        look();
        card.atMost("changes of a shard's epoch", changes, 0);
    }
}
