package halyard.admin;

import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.Directory;
import halyard.venue.DirectoryPlan;
import halyard.venue.EngineNode;
import halyard.venue.InvalidVenueException;
import halyard.venue.Venue;
import java.util.List;
import java.util.Optional;

/** Holds an operator's venue file against the running nodes' files, and against the directory. It waits for no shard. */
public record FileCheck(Venue venue, List<ShardState> shards) {
    /** Those whose file says anything else. A gateway is seen only through a replica that it reaches. */
    public List<String> nodesWithOtherFiles() {
        long fingerprint = venue.fingerprint();
        return venue.engines().parallelStream()
                .filter(this::answers)
                .flatMap(engine ->
                        ReplicaLink.nodesWithOtherFiles(venue, engine.shards().get(0), engine.site(), fingerprint)
                                .stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** What to tell the operator, unless the directory says just what the file does or no primary has one. */
    public Optional<String> differenceFromDirectory() {
        return shards.stream()
                .flatMap(shard -> Optional.ofNullable(shard.primary())
                        .map(primary -> ReplicaLink.read(venue, shard.id(), primary, false))
                        .stream())
                .findFirst()
                .map(reading -> reading.rules().definitions().directory())
                .filter(Directory::isInForce)
                .flatMap(this::differenceFrom);
    }

    private Optional<String> differenceFrom(Directory directory) {
        try {
            int changes = new DirectoryPlan(venue, directory)
                    .requireNoOldKeys(false)
                    .follow()
                    .inWords()
                    .size();
            return changes == 0
                    ? Optional.empty()
                    : Optional.of("changes in this venue file that are not in force: " + changes
                            + "; see 'halyard venue apply --dry-run'");
        } catch (InvalidVenueException e) {
            return Optional.of("this venue file can't be applied: " + e.getMessage());
        }
    }

    private boolean answers(EngineNode engine) {
        return shards.get(engine.shards().get(0)).replica(engine.site()).phase() != Standing.UNREACHABLE;
    }
}
