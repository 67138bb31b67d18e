package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ReplicaLink;
import halyard.admin.Wait;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Rules;
import halyard.runtime.Address;
import halyard.venue.Seed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Waits until a cluster's running nodes all do their work, or says why they don't. */
final class Readiness {
    private static final Duration POLL = Duration.ofMillis(50);

    private final LocalCluster cluster;
    private final NodeProcesses processes;
    private final List<Node> started;

    /** Replicas that were already running may be cut off on purpose, so only the started ones must serve. */
    Readiness(LocalCluster cluster, NodeProcesses processes, List<Node> started) {
        this.cluster = cluster;
        this.processes = processes;
        this.started = started;
    }

    /** A big recovery may take any time, so the patience runs out only while no awaited replica moves on. */
    List<ShardState> await(Duration patience) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        long progress = 0;
        while (true) {
            requireRunning();
            List<ShardState> shards = cluster.shards();
            Optional<String> obstacle = obstacle(shards);
            if (obstacle.isEmpty()) {
                return shards;
            }
            long recovered = shards.stream()
                    .flatMap(shard -> waitedFor(shard).stream())
                    .mapToLong(ReplicaState::position)
                    .sum();
            if (recovered > progress) {
                progress = recovered;
                deadlineNs = System.nanoTime() + patience.toNanos();
            } else if (System.nanoTime() > deadlineNs) {
                List<String> reasons = new ArrayList<>(List.of(obstacle.get()));
                reasons.addAll(cluster.faults().describe());
                throw new ClusterException("not ready after " + patience.toSeconds() + " s without progress; "
                        + String.join("; ", reasons));
            }
            Wait.sleep(POLL);
        }
    }

    void awaitListening(Duration patience) {
        Wait.until(patience, () -> {
            requireRunning();
            return firstDeaf().isEmpty();
        });
        firstDeaf().ifPresent(reason -> {
            throw new ClusterException(reason);
        });
    }

    private void requireRunning() {
        for (Node node : started) {
            if (processes.running(node.name()).isEmpty()) {
                throw new ClusterException(processes.obituary(node.name()));
            }
        }
    }

    private Optional<String> obstacle(List<ShardState> shards) {
        return shards.stream()
                .filter(shard -> shard.primary() == null || !waitedFor(shard).isEmpty())
                .map(ShardState::toString)
                .findFirst()
                .or(this::firstDeaf)
                .or(() -> firstUnseeded(shards));
    }

    /** Throws if the venue file contradicts a shard that has no directory yet, since no gateway can then begin one. */
    private Optional<String> firstUnseeded(List<ShardState> shards) {
        var seed = new Seed(cluster.venue());
        return shards.parallelStream()
                .filter(shard -> {
                    Rules rules = ReplicaLink.rules(seed.venue(), shard.id(), Objects.requireNonNull(shard.primary()));
                    if (rules != null && !rules.definitions().directory().isInForce()) {
                        seed.requireAgreesWith(rules.definitions());
                        return true;
                    }
                    return rules == null || !rules.definitions().isSeeded();
                })
                .map(shard -> "shard " + shard.id() + " has yet to take the directory from a gateway")
                .findFirst();
    }

    private Optional<String> firstDeaf() {
        return started.stream()
                .filter(node -> !Ports.accepts(node.addresses().get(0)))
                .map(node -> node.name() + " is not listening; " + processes.lastWords(node.name()))
                .findFirst();
    }

    private List<ReplicaState> waitedFor(ShardState shard) {
        return shard.replicas().stream()
                .filter(replica -> !replica.serves())
                .filter(replica -> {
                    Address address = cluster.venue().replicaAddress(shard.id(), replica.site());
                    return started.stream().anyMatch(node -> node.addresses().contains(address));
                })
                .toList();
    }
}
