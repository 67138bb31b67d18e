package halyard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.node.Machine;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command's own process gets, and ends with. */
class CommandProcessTest {
    @TempDir
    Path folder = Path.of("");

    @BeforeEach
    void makeAVenue() {
        Run.of(
                        "init",
                        "--dir=" + folder,
                        "--shards=2",
                        "--engines=north=127.0.0.11,127.0.0.11",
                        "--engines=south=127.0.0.12",
                        "--engines=west=127.0.0.13",
                        "--gateways=north=127.0.0.15")
                .succeeds();
    }

    @Test
    void aCommandWhoseOutputIsLostFails() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Halyard.class.getName(),
                        "key",
                        "list",
                        "--dir=" + folder)
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(process.getErrorStream()).asString(UTF_8).contains("its output could not be written");
        assertThat(process.waitFor()).isEqualTo(1);
    }

    @Test
    void theEnginesOfOneHostShareHalfOfItsMemory() {
        assertThat(flagsOf("south-engine-1")).contains(budget(2));
        assertThat(flagsOf("north-engine-2")).contains(budget(4));
    }

    private String flagsOf(String node) {
        return Run.of("node", "--venue", folder.resolve("venue.toml"), "--name", node, "--print-jvm-flags")
                .succeeds();
    }

    private static String budget(int divisor) {
        return "MaxDirectMemorySize=" + Math.max(1024, Machine.here().memoryMb() / divisor) + "m";
    }
}
