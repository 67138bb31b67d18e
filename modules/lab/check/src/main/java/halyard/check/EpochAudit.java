package halyard.check;

import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Epochs may only rise along a shard's positions. If one goes back, a fenced primary's work was reported. */
final class EpochAudit {
    private static final class Extent {
        long lowest = Long.MAX_VALUE;
        long highest;
        long highestSeenAt;

        void widen(long low, long high, long seenAt) {
            lowest = Math.min(lowest, low);
            if (high > highest) {
                highest = high;
                highestSeenAt = seenAt;
            }
        }
    }

    /** By shard in the high half and epoch in the low. */
    private final Long2ObjectHashMap<Extent> extents = new Long2ObjectHashMap<>();

    void add(int shard, Sighting sighting) {
        Stamp stamp = sighting.stamp;
        extent((long) shard << 32 | Integer.toUnsignedLong(stamp.epoch))
                .widen(stamp.position, stamp.position, sighting.seenAt);
    }

    synchronized void addAll(EpochAudit other) {
        other.extents.forEachLong((key, seen) -> extent(key).widen(seen.lowest, seen.highest, seen.highestSeenAt));
    }

    void check(Findings findings) {
        var sorted = new TreeMap<>(extents);
        sorted.forEach((key, extent) -> {
            var next = sorted.higherEntry(key);
            long shard = key >>> 32;
            if (next != null && next.getKey() >>> 32 == shard && next.getValue().lowest <= extent.highest) {
                findings.report(
                        Promise.FENCED,
                        extent.highestSeenAt,
                        "shard " + shard + " reported position " + extent.highest + " from epoch " + key.intValue()
                                + ", but epoch " + next.getKey().intValue() + " had taken over by position "
                                + next.getValue().lowest);
            }
        });
    }

    private Extent extent(long key) {
        return extents.computeIfAbsent(key, (long unused) -> new Extent());
    }
}
