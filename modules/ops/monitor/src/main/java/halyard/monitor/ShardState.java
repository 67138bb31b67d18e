package halyard.monitor;

import halyard.monitor.ReplicaState.Standing;
import halyard.orders.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard as its three replicas, in the order of the sites, describe it. */
public record ShardState(int id, int epoch, @Nullable Site primary, List<ReplicaState> replicas) {
    /** A replica that still leads an epoch which another has left behind is not the primary. */
    public static ShardState of(int id, List<ReplicaState> replicas) {
        int epoch = replicas.stream().mapToInt(ReplicaState::epoch).max().orElse(0);
        Site primary = replicas.stream()
                .filter(replica -> replica.phase() == Standing.PRIMARY && replica.epoch() == epoch)
                .map(ReplicaState::site)
                .findAny()
                .orElse(null);
        return new ShardState(id, epoch, primary, replicas);
    }

    public ReplicaState replica(Site site) {
        return replicas.get(site.ordinal());
    }

    /** Whether a backup hears a primary that gave no answer here. */
    public boolean hasPrimaryOutOfReach() {
        return primary == null
                && replica(Site.owning(epoch)).phase() == Standing.UNREACHABLE
                && replicas.stream().anyMatch(each -> each.phase() == Standing.BACKUP && each.epoch() == epoch);
    }

    /** The furthest that any replica has matched. */
    public long position() {
        return replicas.stream().mapToLong(ReplicaState::position).max().orElse(0);
    }

    @Override
    public String toString() {
        return "shard " + id + ": "
                + String.join(
                        ", ", replicas.stream().map(ReplicaState::toString).toList());
    }
}
