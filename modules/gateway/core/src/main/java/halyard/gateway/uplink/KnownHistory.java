package halyard.gateway.uplink;

import halyard.orders.EraPosition;
import halyard.orders.FeatureLevel;
import halyard.runtime.Loop;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * How far a shard's history goes, as this gateway knows now and knew in the last few seconds. After a pause it reads clients and
 * replicas in no order, so a client's message counts only as late as what was known when that reached the host.
 */
public final class KnownHistory {
    /** A message is dated by its turn or its socket's oldest, so it may have come this much later. */
    private static final long SLACK_NS = 30_000_000;

    private static final long SLOT_NS = 25_000_000;
    private static final int SLOTS = 128;
    /** A <em>place</em> is a position with its era above it, so that a later one is greater. */
    private static final int POSITION_BITS = 51;

    private final Loop loop;
    private final int shard;
    private final AtomicLongArray placesOfAllCores;

    // A ring, with the last news of each slot of time that had any.
    private final long[] timesNs = new long[SLOTS];
    private final long[] places = new long[SLOTS];
    private int latest;

    private int featureLevel = FeatureLevel.OLDEST_PEER;

    KnownHistory(CoreLinks core, int shard) {
        this.shard = shard;
        loop = core.context.loop();
        placesOfAllCores = core.uplink.knownPlaces;
    }

    /** The highest that a replica has said to be in force. */
    public int featureLevel() {
        return featureLevel;
    }

    /** What was known when a message came that reached the host no earlier than this, on the loop's clock. */
    public EraPosition at(long sinceNs) {
        long place = placeAt(sinceNs);
        return new EraPosition((int) (place >>> POSITION_BITS), positionOf(place));
    }

    /** The position must be final. */
    public void hear(int era, long position) {
        hear((long) era << POSITION_BITS | positionOf(position));
    }

    public void hearLevel(int level) {
        featureLevel = Math.max(featureLevel, level);
    }

    /** A client's next connection may be at another core, whose links rest. */
    void share() {
        long shared = placesOfAllCores.get(shard);
        hear(shared);
        if (places[latest] > shared) {
            placesOfAllCores.accumulateAndGet(shard, places[latest], Math::max);
        }
    }

    private void hear(long place) {
        if (place > places[latest]) {
            long nowNs = loop.recentNanoTime();
            latest = nowNs / SLOT_NS == timesNs[latest] / SLOT_NS ? latest : (latest + 1) % SLOTS;
            timesNs[latest] = nowNs;
            places[latest] = place;
        }
    }

    private long placeAt(long sinceNs) {
        hear(placesOfAllCores.get(shard));
        for (int age = 0; age < SLOTS; age++) {
            int slot = Math.floorMod(latest - age, SLOTS);
            if (timesNs[slot] - SLACK_NS <= sinceNs) {
                return places[slot];
            }
        }
        return 0;
    }

    private static long positionOf(long place) {
        return place & ((1L << POSITION_BITS) - 1);
    }
}
