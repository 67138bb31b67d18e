package halyard.testbed;

import halyard.admin.ReplicaLink;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.node.NodeKind;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster at one moment. As JSON, it is the output of {@code halyard status --json}. Feed nodes are apart, since scripts take any node with HTTP for a gateway. */
public record ClusterStatus(
        List<NodeState> nodes, List<NodeState> feeds, List<ShardState> shards, NetworkFaults faults) {
    /** The pid is null while the node is stopped, and only an engine has a data folder. */
    public record NodeState(
            String name,
            @Nullable Site site,
            NodeKind kind,
            @Nullable Long pid,
            boolean paused,
            String address,
            @Nullable String dataDir,
            @Nullable String http,
            @Nullable String fix,
            @Nullable String monitor) {}

    /** Of a venue on other machines, where only the replicas can be asked. */
    public static ClusterStatus ofShards(Venue venue) {
        return new ClusterStatus(
                List.of(),
                List.of(),
                ReplicaLink.probeAll(venue, venue.credentials().ofOperator()),
                NetworkFaults.NONE);
    }

    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        String nodeRow = "%-18s %-8s %-6s %-8s %-8s %s";
        if (!nodes.isEmpty()) {
            lines.add(Text.format(nodeRow, "node", "kind", "site", "state", "pid", "address"));
        }
        for (NodeState node : Stream.concat(nodes.stream(), feeds.stream()).toList()) {
            String state = node.pid == null ? "stopped" : node.paused ? "paused" : "running";
            lines.add(Text.format(
                    nodeRow, node.name, node.kind, orDash(node.site), state, orDash(node.pid), node.address));
        }
        String replicaRow = "%-6s %-6s %-12s %6s %12s %10s %12s  %s";
        if (!nodes.isEmpty()) {
            lines.add("");
        }
        lines.add(Text.format(
                replicaRow, "shard", "site", "phase", "epoch", "position", "lag bytes", "open orders", "note"));
        for (ShardState shard : shards) {
            for (ReplicaState replica : shard.replicas()) {
                lines.add(Text.format(
                        replicaRow,
                        shard.id(),
                        replica.site(),
                        replica.phase(),
                        replica.epoch(),
                        replica.position(),
                        replica.lagBytes(),
                        replica.openOrders(),
                        replica.note()));
            }
        }
        List<String> pledges = shards.stream().flatMap(ClusterStatus::pledgesIn).toList();
        if (!pledges.isEmpty()) {
            lines.add("");
            lines.addAll(pledges);
        }
        if (!faults.describe().isEmpty()) {
            lines.add("");
            lines.add("faults: " + String.join("; ", faults.describe()));
        }
        return lines;
    }

    /** A giver that is down or recovering knows of none, so its holder speaks for it. */
    private static Stream<String> pledgesIn(ShardState shard) {
        List<String> pledges = new ArrayList<>();
        for (ReplicaState giver : shard.replicas()) {
            for (ReplicaState holder : shard.replicas()) {
                boolean isGiven = giver.pledgedTo() == holder.site();
                boolean isHeld = holder.holdsPledgeOf() == giver.site();
                if (isGiven || isHeld) {
                    pledges.add(Text.format(
                            "shard %d: %s's pledge is %sheld by %s",
                            shard.id(), giver.site(), isHeld ? "" : "not ", holder.site()));
                }
            }
        }
        return pledges.stream();
    }

    private static Object orDash(@Nullable Object value) {
        return Objects.requireNonNullElse(value, "-");
    }
}
