package halyard.testbed;

import halyard.node.NodeKind;

/** The resident memory of all engines and gateways, a third of the way through a stretch of load and at its end. */
final class MemoryGrowth {
    private double earlyMb = Double.NaN;
    private double lateMb = Double.NaN;

    /** Returns at the end of the stretch. */
    void watch(LocalCluster cluster, CheckedLoad load, long fromNs, long toNs) {
        load.awaitElapsed(fromNs + (toNs - fromNs) / 3);
        earlyMb = residentMb(cluster);
        load.awaitElapsed(toNs);
        lateMb = residentMb(cluster);
    }

    void judge(Scorecard card, String stage) {
        // The share alone would hide gigabytes, since the heaps are touched from the start.
        card.atMost(stage + ": growth of memory, MB", lateMb - earlyMb, 500);
        card.atMost(stage + ": growth of memory, %", 100 * (lateMb - earlyMb) / earlyMb, 10);
    }

    private static double residentMb(LocalCluster cluster) {
        return (Usage.of(cluster, NodeKind.ENGINE).residentBytes()
                        + Usage.of(cluster, NodeKind.GATEWAY).residentBytes())
                / 1e6;
    }
}
