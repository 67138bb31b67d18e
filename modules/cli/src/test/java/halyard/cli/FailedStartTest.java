package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.testbed.ClusterPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedStartTest {
    @Test
    void anErrorAtTheStartEndsTheProcessThoughItsMonitorHasStarted(@TempDir Path folder) throws Exception {
        Object port = Objects.requireNonNull(
                new ClusterPlan(1, null, null, null).onFreePorts().basePort());
        Run.of(
                        "init",
                        "--dir=" + folder,
                        "--shards=1",
                        "--base-port=" + port,
                        "--engines=north=127.0.0.11",
                        "--engines=south=127.0.0.12",
                        "--engines=west=127.0.0.13",
                        "--gateways=north=127.0.0.15")
                .succeeds();
        Path log = folder.resolve("log");

        // Without the launcher's native libraries, zstd's can't be loaded from such a temporary folder.
        Process engine = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + Files.createFile(folder.resolve("not-a-folder")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Halyard.class.getName(),
                        "node",
                        "--venue=" + folder.resolve("venue.toml"),
                        "--name=north-engine-1")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(engine.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(engine.exitValue()).isOne();
            assertThat(Files.readString(log)).containsPattern("halyard: java.lang.\\w+Error");
        } finally {
            engine.destroyForcibly().waitFor();
        }
    }
}
