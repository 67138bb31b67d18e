package halyard.testbed;

import halyard.admin.ReplicaLink;
import halyard.admin.Wait;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Watches how far West's matching is behind each shard's home site, in time. West matches only what it has synced, so its
 * synced lag is no longer than this.
 */
final class WestLag implements AutoCloseable {
    private static final long LOOK_MS = 100;

    private final Venue venue;
    private final List<PositionTrail> trails;
    private final AtomicLong worstNs = new AtomicLong();
    private final Thread thread = new Thread(this::watch, "west-lag");
    private volatile boolean closed;

    WestLag(Venue venue) {
        this.venue = venue;
        trails = Stream.generate(PositionTrail::new).limit(venue.shardCount()).toList();
        thread.setDaemon(true);
        thread.start();
    }

    /** The worst since the last call. */
    double takeWorstMs() {
        return worstNs.getAndSet(0) / 1e6;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void watch() {
        while (!closed) {
            for (int shard = 0; shard < trails.size(); shard++) {
                long lead = ReplicaLink.probe(venue, shard, venue.homeOf(shard)).position();
                trails.get(shard).add(System.nanoTime(), lead);
                long west = ReplicaLink.probe(venue, shard, Site.WEST).position();
                worstNs.accumulateAndGet(trails.get(shard).ageNs(west, System.nanoTime()), Math::max);
            }
            Wait.sleep(Duration.ofMillis(LOOK_MS));
        }
    }
}
