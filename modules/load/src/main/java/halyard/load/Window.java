package halyard.load;

import halyard.orders.Site;
import java.util.Map;

/**
 * What became of the rows that were scheduled in a stretch of the run.
 *
 * @param rejected rows whose first attempt got a retryable reject
 * @param latency by the client's site
 * @param northAndSouth the latency of those two sites together
 */
public record Window(
        long fromNs,
        long toNs,
        long offered,
        long acked,
        long rejected,
        Map<Site, Latency> latency,
        Latency northAndSouth) {}
