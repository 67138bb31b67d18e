package halyard.admin;

import halyard.orders.Site;
import halyard.venue.EngineNode;
import halyard.venue.Succession;
import halyard.venue.Venue;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Gives seats to new tenants, unless the running venue shows that this would halt a shard or reuse a tenancy. */
public final class SiteReplacement {
    private final Succession succession;
    private final Venue venue;

    private SiteReplacement(Succession succession, Venue venue) {
        this.succession = succession;
        this.venue = venue;
    }

    /** Returns the venue as it then is, or throws {@link ClusterException} and changes nothing. */
    public static Venue carryOut(Succession succession, Path venueFile) {
        return succession.applyTo(venueFile, before -> new SiteReplacement(succession, before).requireSafe());
    }

    private void requireSafe() {
        List<Integer> shards = succession.enginesIn(venue).stream()
                .map(EngineNode::shards)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
        shards.parallelStream()
                .flatMap(shard -> Arrays.stream(Site.values())
                        .flatMap(site -> objectionOf(shard, site).stream())
                        .map(objection -> "shard " + shard + ": " + objection))
                .findFirst()
                .ifPresent(objection -> {
                    throw new ClusterException("nothing was changed; " + objection);
                });
    }

    private Optional<String> objectionOf(int shard, Site site) {
        boolean isNamed = succession.sites().contains(site);
        boolean areLost = succession.sites().size() > 1;
        ReplicaLink.Seat seat = ReplicaLink.askSeat(venue, shard, site);
        if (seat.isFileOld()) {
            return Optional.of(seat.state().note());
        }
        if (isNamed) {
            return areLost && seat.answers()
                    ? Optional.of(site + " is not lost, since its replica answers; replace one site at a time")
                    : Optional.empty();
        }
        if (areLost) {
            return seat.answers()
                    ? Optional.empty()
                    : Optional.of("the site that is left must answer, but " + seat.state());
        }
        return seat.counts()
                ? Optional.empty()
                : Optional.of("a new tenant recovers from both other sites, but " + seat.state()
                        + ". Wait until that one counts as a copy");
    }
}
