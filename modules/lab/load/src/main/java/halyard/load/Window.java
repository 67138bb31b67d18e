package halyard.load;

import halyard.orders.Site;
import java.util.Map;

/**
 * What became of the rows that were scheduled in a stretch of the run.
 *
 * @param rejected rows whose first attempt got a retryable reject
 * @param rejectedByShard the same rows, for each shard that had any
 * @param latency by the client's site
 * @param northAndSouth the latency of those two sites together
 * @param cancelLatency of cancels from North and South
 * @param rejectLatency until the first reject that the client handed back, from North and South
 * @param sendLag until the generator gave the row to its client
 * @param sinceSequencing from the time that the primary stamped on an action until its ack, in North and South
 * @param acksArrived the acks that came in this stretch, whenever their rows were scheduled
 * @param longestAckGapMs of the gaps that ended in this stretch
 */
public record Window(
        long fromNs,
        long toNs,
        long offered,
        long acked,
        long rejected,
        Map<Integer, Long> rejectedByShard,
        Map<Site, Latency> latency,
        Latency northAndSouth,
        long cancelsAcked,
        long cancelsRejected,
        Latency cancelLatency,
        Latency rejectLatency,
        Latency sendLag,
        Latency sinceSequencing,
        long acksArrived,
        double longestAckGapMs) {

    /** Scales a count of this stretch to one second. */
    public double perSecond(long count) {
        return count * 1e9 / (double) (toNs - fromNs);
    }

    /** A figure of this stretch, or NaN if none of its rows was sent, since it then shows nothing. */
    public double measured(double figure) {
        return offered == 0 ? Double.NaN : figure;
    }

    public double rejectedPercent() {
        return measured(100.0 * rejected / offered);
    }
}
