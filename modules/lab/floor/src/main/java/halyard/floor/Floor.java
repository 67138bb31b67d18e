package halyard.floor;

import halyard.orders.Site;
import halyard.runtime.NettyLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Measures the least that an ack can cost on this machine: client, gateway, primary, relay, standby and back, with a
 * sync in both sites and nothing else. The clients run in this process and each other part in its own.
 */
public final class Floor {
    private static final int MAX_TRIES = 3;

    private Floor() {}

    /** Leaves no process and no file behind. The folder must exist. */
    public static FloorReport run(FloorSettings settings) throws IOException {
        if (!Files.isDirectory(settings.folder()) || !Files.isWritable(settings.folder())) {
            throw new IllegalArgumentException(
                    settings.folder() + " is not a folder that the journals can be written in");
        }
        for (int tries = 1; ; tries++) {
            try {
                return runOnFreePorts(settings);
            } catch (IOException e) {
                // Another socket can take a port between its choice and its use.
                if (tries == MAX_TRIES) {
                    throw e;
                }
            }
        }
    }

    private static FloorReport runOnFreePorts(FloorSettings settings) throws IOException {
        Layout layout = Layout.onFreePorts(settings.journals());
        try (var nodes = new NodeProcesses()) {
            nodes.start(FloorNode.arguments(FloorNode.Kind.RELAY, Site.NORTH, layout, settings));
            for (Site site : Layout.SITES) {
                nodes.start(FloorNode.arguments(FloorNode.Kind.ENGINE, site, layout, settings));
                nodes.start(FloorNode.arguments(FloorNode.Kind.GATEWAY, site, layout, settings));
            }
            nodes.connect();
            return measure(layout, settings);
        }
    }

    private static FloorReport measure(Layout layout, FloorSettings settings) {
        Map<Site, CompletableFuture<Histogram>> results = new EnumMap<>(Site.class);
        List<NettyLoop> loops = new ArrayList<>();
        var schedule = new Schedule(settings);
        try {
            for (Site site : Layout.SITES) {
                var result = new CompletableFuture<Histogram>();
                results.put(site, result);
                NettyLoop loop = new NettyLoop("client-" + site, settings.spinNs(), result::completeExceptionally);
                loops.add(loop);
                loop.wakePromptly();
                loop.start(started -> new BareClient(started, layout, site, settings, schedule, result));
            }
            Map<Site, FloorReport.Latency> latencyMs = new EnumMap<>(Site.class);
            results.forEach((site, result) -> latencyMs.put(site, FloorReport.Latency.of(result.join())));
            long acked = results.values().stream()
                    .mapToLong(result -> result.join().getTotalCount())
                    .sum();
            return new FloorReport(BareClient.measuredCount(settings) * results.size(), acked, latencyMs);
        } finally {
            loops.forEach(NettyLoop::close);
        }
    }
}
