package halyard.admin;

import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Site;
import halyard.venue.EngineNode;
import halyard.venue.Succession;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Gives seats to new tenants, unless the running venue shows that this would halt a shard or reuse a tenancy. */
public final class SiteReplacement {
    /** For a replica that is in a takeover. */
    private static final Duration SETTLE_LIMIT = Duration.ofSeconds(2);

    private final Set<Site> named;
    private final Venue venue;
    private final List<Integer> shards;

    private SiteReplacement(Succession succession, Venue venue) {
        this.venue = venue;
        named = succession.sites();
        shards = succession.enginesIn(venue).stream()
                .map(EngineNode::shards)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Returns the venue as it then is. It throws {@link ClusterException} if it has changed nothing, and {@link
     * UnfinishedException} if it may have handed shards over.
     */
    public static Venue carryOut(Succession succession, Path venueFile, Consumer<ShardState> onHandover) {
        var effects = new Effects();
        effects.run(
                () -> succession.applyTo(
                        venueFile, before -> new SiteReplacement(succession, before).vacate(effects, onHandover)),
                "shards may have been handed over, but nothing was replaced");
        return VenueFile.read(venueFile);
    }

    /** Why this replica rules out the replacement of the named sites. */
    static Optional<String> objectionOf(ReplicaLink.Seat seat, Set<Site> named) {
        Site site = seat.state().site();
        boolean areLost = named.size() > 1;
        if (seat.isFileOld()) {
            return Optional.of(seat.state().note());
        }
        if (named.contains(site)) {
            return areLost && seat.answers()
                    ? Optional.of(site + " is not lost, since its replica answers; replace one site at a time")
                    : Optional.empty();
        }
        if (areLost) {
            return seat.answers()
                    ? Optional.empty()
                    : Optional.of("the site that is left must answer, but " + seat.state());
        }
        // One that only counts as a copy may be stuck, cut off, or without the older events.
        return seat.counts() && seat.state().serves()
                ? Optional.empty()
                : Optional.of("the other two sites must carry the shard alone, but " + seat.state()
                        + ". Wait until that one is a primary or a backup");
    }

    /** The new file no longer leads to the old replicas, so this is the last chance to take the lead from them. */
    private void vacate(Effects effects, Consumer<ShardState> onHandover) {
        requireNoObjection("nothing was changed; ");
        boolean hasHandedOver = false;
        for (int shard : named.size() == 1 ? shards : List.<Integer>of()) {
            Site old = named.iterator().next();
            if (ReplicaLink.probe(venue, shard, old).phase() == ReplicaState.Standing.PRIMARY) {
                Site successor = venue.geography().nearestTo(old);
                onHandover.accept(new ShardOperator(venue, shard).handOver(successor, effects));
                hasHandedOver = true;
            }
        }
        if (hasHandedOver) {
            requireNoObjection(""); // Only now does it show whether the other two hear each other.
        }
    }

    private void requireNoObjection(String prefix) {
        Wait.poll(SETTLE_LIMIT, this::firstObjection, Optional::isEmpty).ifPresent(objection -> {
            throw new ClusterException(prefix + objection);
        });
    }

    private Optional<String> firstObjection() {
        return shards.parallelStream()
                .flatMap(shard -> Arrays.stream(Site.values())
                        .flatMap(site -> objectionOf(ReplicaLink.askSeat(venue, shard, site), named).stream())
                        .map(objection -> "shard " + shard + ": " + objection))
                .findFirst();
    }
}
