package halyard.testbed;

import halyard.admin.Wait;
import halyard.node.NodeKind;
import halyard.venue.Service;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Waits out the rush that ends a cold start. Every thread of every gateway takes the directory in at once, and on one
 * machine that can stall a gateway until the replicas close its links.
 */
final class Settling {
    /** A stalled thread's last reading stands for 2 s, so only a longer run of good ones shows that none is stalled. */
    private static final long STEADY_NS = 2_500_000_000L;

    /** The shards serve by then, so a gateway that stays out of touch is left for the status to show. */
    private static final long LIMIT_NS = 20_000_000_000L;

    private static final Duration POLL = Duration.ofMillis(50);

    private Settling() {}

    static void await(LocalCluster cluster, List<Node> started) {
        List<Node> gateways = started.stream()
                .filter(node -> node.kind() == NodeKind.GATEWAY && node.locate(Service.MONITOR) != null)
                .toList();
        await(() -> gateways.parallelStream().noneMatch(node -> missesAShard(cluster, node)), System::nanoTime);
    }

    static void await(BooleanSupplier isInTouch, LongSupplier clockNs) {
        long startNs = clockNs.getAsLong();
        long troubleNs = startNs;
        for (long nowNs = startNs; nowNs - troubleNs < STEADY_NS && nowNs - startNs < LIMIT_NS; ) {
            Wait.sleep(POLL);
            boolean isGood = isInTouch.getAsBoolean();
            nowNs = clockNs.getAsLong();
            troubleNs = isGood ? troubleNs : nowNs;
        }
    }

    private static boolean missesAShard(LocalCluster cluster, Node gateway) {
        try {
            return NodeMetrics.parse(NodeMetrics.fetch(cluster, gateway)).sum("halyard_gateway_shards_out_of_reach")
                    > 0;
        } catch (UncheckedIOException unreadable) {
            return true;
        }
    }
}
