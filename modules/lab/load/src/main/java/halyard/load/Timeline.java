package halyard.load;

import halyard.orders.Site;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/** Counts and latencies in slices of scheduled time. Slices start at 100 ms and double to keep their number bounded. */
final class Timeline {
    /** A slice has a latency for each site, and then these. */
    static final int CANCELS = Site.COUNT;

    static final int REJECTS = CANCELS + 1;
    static final int SEND_LAG = REJECTS + 1;
    static final int SINCE_SEQUENCING = SEND_LAG + 1;

    private static final int MAX_SLICES = 2048;
    private static final int DIGITS = 2;

    private List<Slice> slices = new ArrayList<>();
    private long sliceNs = 100_000_000;

    Slice at(long scheduledNs) {
        while (scheduledNs >= sliceNs * MAX_SLICES) {
            coarsen();
        }
        int index = (int) (scheduledNs / sliceNs);
        while (slices.size() <= index) {
            slices.add(new Slice());
        }
        return slices.get(index);
    }

    /** Takes the slices that start in the range. */
    Window window(long fromNs, long toNs) {
        var sum = new Slice();
        int first = firstSliceFrom(fromNs);
        int end = Math.max(first, firstSliceFrom(toNs));
        slices.subList(first, end).forEach(sum::add);
        var latency = new EnumMap<Site, Latency>(Site.class);
        var near = new Histogram(Latency.MAX_MICROS, DIGITS);
        for (Site site : Site.values()) {
            latency.put(site, Latency.of(sum.latencyOf(site.ordinal())));
            if (site != Site.WEST) {
                near.add(sum.latencyOf(site.ordinal()));
            }
        }
        var rejectedByShard = new HashMap<Integer, Long>();
        sum.rejectedByShard.forEach((shard, count) -> rejectedByShard.put((int) shard, count));
        return new Window(
                first * sliceNs,
                end * sliceNs,
                sum.offered,
                sum.acked,
                sum.rejected,
                rejectedByShard,
                latency,
                Latency.of(near),
                sum.cancelsAcked,
                sum.cancelsRejected,
                Latency.of(sum.latencyOf(CANCELS)),
                Latency.of(sum.latencyOf(REJECTS)),
                Latency.of(sum.latencyOf(SEND_LAG)),
                Latency.of(sum.latencyOf(SINCE_SEQUENCING)),
                sum.acksArrived,
                Latency.micros(sum.longestAckGapNs) / 1e3);
    }

    List<Window> slices() {
        var windows = new ArrayList<Window>();
        for (int i = 0; i < slices.size(); i++) {
            windows.add(window(i * sliceNs, (i + 1) * sliceNs));
        }
        return windows;
    }

    private int firstSliceFrom(long ns) {
        return ns <= 0 ? 0 : (int) Math.min(slices.size(), (ns - 1) / sliceNs + 1);
    }

    private void coarsen() {
        var merged = new ArrayList<Slice>();
        for (int i = 0; i < slices.size(); i++) {
            if (i % 2 == 0) {
                merged.add(slices.get(i));
            } else {
                merged.get(i / 2).add(slices.get(i));
            }
        }
        slices = merged;
        sliceNs *= 2;
    }

    static final class Slice {
        final Long2LongCounterMap rejectedByShard = new Long2LongCounterMap(0);
        long offered;
        long acked;
        long rejected;
        long cancelsAcked;
        long cancelsRejected;
        long acksArrived;
        private long longestAckGapNs;
        private final @Nullable AbstractHistogram[] latencies = new AbstractHistogram[SINCE_SEQUENCING + 1];

        void noteAckGap(long ns) {
            longestAckGapNs = Math.max(longestAckGapNs, ns);
        }

        AbstractHistogram latencyOf(int kind) {
            AbstractHistogram latency = latencies[kind];
            if (latency == null) {
                latency = new IntCountsHistogram(Latency.MAX_MICROS, DIGITS);
                latencies[kind] = latency;
            }
            return latency;
        }

        private void add(Slice other) {
            offered += other.offered;
            acked += other.acked;
            rejected += other.rejected;
            other.rejectedByShard.forEach(rejectedByShard::addAndGet);
            cancelsAcked += other.cancelsAcked;
            cancelsRejected += other.cancelsRejected;
            acksArrived += other.acksArrived;
            noteAckGap(other.longestAckGapNs);
            for (int kind = 0; kind < latencies.length; kind++) {
                if (other.latencies[kind] != null) {
                    latencyOf(kind).add(other.latencies[kind]);
                }
            }
        }
    }
}
