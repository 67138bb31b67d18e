package halyard.testbed;

import halyard.node.NodeKind;
import halyard.runtime.ThreadCpu;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a cluster and the load on it have used by one moment.
 *
 * @param pages the metrics of each engine and gateway
 * @param packets on the machine's loopback interface, whoever sent them
 */
record ClusterReading(
        long atNs,
        Map<String, ThreadCpu> ownThreads,
        double relaySeconds,
        long writtenBytes,
        long packets,
        Map<Node, String> pages) {

    static ClusterReading take(LocalCluster cluster) {
        return new ClusterReading(
                System.nanoTime(),
                ThreadCpu.byName(),
                Usage.of(cluster, NodeKind.LINK).cpuSeconds(),
                Usage.of(cluster, NodeKind.ENGINE).writtenBytes(),
                loopbackPackets(),
                Node.all(cluster.venue(), List.of()).parallelStream()
                        .collect(Collectors.toMap(node -> node, node -> NodeMetrics.fetch(cluster, node))));
    }

    private static long loopbackPackets() {
        Path path = Path.of("/proc/net/dev");
        try {
            return Files.readAllLines(path).stream()
                    .map(line -> line.strip().split("[:\\s]+", -1))
                    .filter(words -> words[0].equals("lo"))
                    .mapToLong(words -> Long.parseLong(words[2]))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + path, e);
        }
    }
}
