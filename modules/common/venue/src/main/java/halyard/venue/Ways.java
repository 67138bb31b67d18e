package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Loop;
import halyard.runtime.Trunks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** How a node's links to the replicas share connections: one to each crew. A strand names its shard. */
public final class Ways {
    private record Replica(Site site, int shard) {}

    private final Venue venue;
    private final Site from;
    private final ToIntFunction<List<Integer>> dialledShard;
    private final long dialGapNs;
    private final Map<Address, Replica> replicas = new HashMap<>();

    Ways(Venue venue, Site from, Set<Site> to, ToIntFunction<List<Integer>> dialledShard, long dialGapNs) {
        this.venue = venue;
        this.from = from;
        this.dialledShard = dialledShard;
        this.dialGapNs = dialGapNs;
        for (EngineNode engine : venue.engines()) {
            if (to.contains(engine.site())) {
                engine.shards()
                        .forEach(shard ->
                                replicas.put(entrance(engine.site(), shard), new Replica(engine.site(), shard)));
            }
        }
    }

    /** A view of the loop that connects in these ways. */
    public Trunks on(Loop loop) {
        return new Trunks(loop, this::to, venue.tuning().takeoverTimeoutNs(), dialGapNs);
    }

    /**
     * Null for a link that gets a connection of its own. The addresses are those that the process started with, which
     * its roster redirects, but the crews are those of the latest venue file.
     */
    public Trunks.@Nullable Way to(Address address) {
        Replica replica = replicas.get(address);
        if (replica == null) {
            return null;
        }
        List<Integer> crew = venue.credentials().followedLayoutOr(venue).engines().stream()
                .filter(engine -> engine.site() == replica.site)
                .flatMap(engine -> venue.crewsOf(engine).stream())
                .filter(shards -> shards.contains(replica.shard))
                .findFirst()
                .orElseThrow();
        return new Trunks.Way(entrance(replica.site, dialledShard.applyAsInt(crew)), replica.shard);
    }

    private Address entrance(Site site, int shard) {
        return venue.route(from, venue.replicaAddress(shard, site));
    }
}
