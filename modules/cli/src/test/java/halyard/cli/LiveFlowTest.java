package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import halyard.testbed.ClusterPlan;
import halyard.testbed.LocalCluster;
import halyard.testbed.ScratchCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The running venue must give the same trades as the offline engine: Nasdaq's own, and those worked out by hand. */
@Timeout(900)
class LiveFlowTest {
    private static final Path DATA = Path.of(System.getProperty("halyard.root"), "..", "shared", "data");

    @Test
    void oneSessionReproducesEveryRecordedTrade(@TempDir Path parent) throws Exception {
        assumeTrue(Files.isDirectory(DATA), "the shared data is absent");
        List<Path> flows;
        try (Stream<Path> files = Files.walk(DATA)) {
            flows = files.filter(file -> file.toString().contains(".flow.csv"))
                    .sorted()
                    .toList();
        }
        assertThat(flows).isNotEmpty();

        // Nasdaq's hour is 88,527 round trips, so North and South are next door.
        try (ScratchCluster scratch = new ScratchCluster(parent, "live", new ClusterPlan(1, null, 0.0, 10.0))) {
            scratch.cluster().up(LocalCluster.DEFAULT_PATIENCE);
            for (int i = 0; i < flows.size(); i++) {
                Path flow = flows.get(i);
                List<String> expected = lines(Path.of(flow.toString().replace(".flow.", ".trades.")));

                List<String> trades = SerialSession.trade(scratch.cluster().folder(), flow, i + 1);

                assertThat(trades).as(flow.toString()).isEqualTo(expected.subList(1, expected.size()));
            }
        }
    }

    private static List<String> lines(Path file) throws IOException {
        try (InputStream raw = Files.newInputStream(file);
                InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
        }
    }
}
