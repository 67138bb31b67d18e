package halyard.testbed;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.testbed.ReplicaState.Standing;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A shard as its three replicas, in the order of the sites, describe it. */
public record ShardState(int id, int epoch, @Nullable Site primary, List<ReplicaState> replicas) {
    /** A replica that still leads an epoch which another has left behind is not the primary. */
    static ShardState of(int id, List<ReplicaState> replicas) {
        int epoch = replicas.stream().mapToInt(ReplicaState::epoch).max().orElse(0);
        Site primary = replicas.stream()
                .filter(replica -> replica.phase() == Standing.PRIMARY && replica.epoch() == epoch)
                .map(ReplicaState::site)
                .findAny()
                .orElse(null);
        return new ShardState(id, epoch, primary, replicas);
    }

    /** Asks the replicas all at once, directly and not through the links, but not those known to be paused. */
    static CompletableFuture<ShardState> probe(Venue venue, int shard, Set<Address> paused) {
        List<CompletableFuture<ReplicaState>> answers = Arrays.stream(Site.values())
                .map(site -> paused.contains(venue.replicaAddress(shard, site))
                        ? CompletableFuture.completedFuture(ReplicaState.unreachable(site, "paused"))
                        : CompletableFuture.supplyAsync(
                                () -> ReplicaLink.probe(venue, shard, site), task -> new Thread(task, "probe").start()))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(done ->
                        of(shard, answers.stream().map(CompletableFuture::join).toList()));
    }

    public ReplicaState replica(Site site) {
        return replicas.get(site.ordinal());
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
