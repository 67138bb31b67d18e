package halyard.monitor;

import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The latest word of some replicas. It keeps links to them only while somebody looks, and otherwise sleeps. */
final class ReplicaWatch implements Duty {
    /** Over Prometheus's default interval, so that a scraped node doesn't dial anew each time. */
    static final long IDLE_LIMIT_NS = 75_000_000_000L;

    private static final long TICK_NS = 100_000_000;
    private static final long FIRST_LOOK_LIMIT_NS = 750_000_000;
    private static final int MAX_WAITING = 1024;

    /** {@code roundTripNs} is 0 if it isn't known. */
    record Sighting(int shard, ReplicaState state, long roundTripNs) {}

    private final Venue venue;
    private final Site from;
    private final List<Integer> shards;
    private final List<Site> sites;
    private final Loop loop;
    private final List<ReplicaProbe> probes = new ArrayList<>();
    private final List<Consumer<List<Sighting>>> waiting = new ArrayList<>();
    private long firstLookNs;
    private long lastLookNs;

    ReplicaWatch(Venue venue, Site from, List<Integer> shards, List<Site> sites, Loop loop) {
        this.venue = venue;
        this.from = from;
        this.shards = shards;
        this.sites = sites;
        this.loop = loop;
    }

    /** Shows the replicas by shard and then by site: at once, or within 750 ms if they must first be dialled. */
    void look(Consumer<List<Sighting>> viewer) {
        lastLookNs = loop.nanoTime();
        if (probes.isEmpty()) {
            firstLookNs = lastLookNs;
            shards.forEach(
                    shard -> sites.forEach(site -> probes.add(new ReplicaProbe(venue, from, shard, site, loop))));
            loop.wake();
        }
        if (isSettled(lastLookNs) || waiting.size() == MAX_WAITING) {
            viewer.accept(sightings());
        } else {
            waiting.add(viewer);
        }
    }

    @Override
    public long work(long nowNs) {
        if (nowNs - lastLookNs > IDLE_LIMIT_NS) {
            probes.forEach(ReplicaProbe::close);
            probes.clear();
        }
        probes.forEach(probe -> probe.work(nowNs));
        if (!waiting.isEmpty() && isSettled(nowNs)) {
            List<Consumer<List<Sighting>>> viewers = List.copyOf(waiting);
            waiting.clear();
            List<Sighting> sightings = sightings();
            viewers.forEach(viewer -> viewer.accept(sightings));
        }
        return probes.isEmpty() ? Long.MAX_VALUE : nowNs + TICK_NS;
    }

    private boolean isSettled(long nowNs) {
        return nowNs - firstLookNs >= FIRST_LOOK_LIMIT_NS || probes.stream().allMatch(probe -> probe.state() != null);
    }

    private List<Sighting> sightings() {
        return probes.stream()
                .map(probe -> new Sighting(
                        probe.shard,
                        Objects.requireNonNullElse(probe.state(), ReplicaState.unreachable(probe.site, "no answer")),
                        probe.roundTripNs()))
                .toList();
    }
}
