package halyard.labcommands;

import halyard.testbed.ClusterPlan;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a new local cluster. Use it as a picocli mixin. */
final class PlanOptions {
    @Option(names = "--shards", paramLabel = "N", description = "Default: 4, or 2 on fewer than 8 cores.")
    @Nullable
    Integer shards;

    @Option(names = "--base-port", paramLabel = "P", description = "The first of 40 ports, and 9 more a shard.")
    @Nullable
    Integer basePort;

    @Option(names = "--near-ms", paramLabel = "MS", description = "The round trip from North to South. Default: 2")
    @Nullable
    Double nearMs;

    @Option(names = "--far-ms", paramLabel = "MS", description = "The round trip from either to West. Default: 70")
    @Nullable
    Double farMs;

    ClusterPlan plan() {
        return new ClusterPlan(shards, basePort, nearMs, farMs);
    }
}
