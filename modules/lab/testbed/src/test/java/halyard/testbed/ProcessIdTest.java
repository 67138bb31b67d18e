package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.Wait;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessIdTest {
    private static final Duration LIMIT = Duration.ofSeconds(20);

    @Test
    void anotherProcessWithTheSameNumberIsLeftAlone() throws IOException {
        Process sleeper = new ProcessBuilder("sleep", "60").start();
        try {
            ProcessId real = ProcessId.of(sleeper.pid());
            ProcessId earlier = new ProcessId(sleeper.pid(), "an earlier birth");

            ProcessId.signal("KILL", List.of(earlier));
            ProcessId.signal("STOP", List.of(real));

            assertThat(earlier.isRunning()).isFalse();
            assertThat(Wait.until(LIMIT, real::isPaused)).isTrue();
            assertThat(real.isRunning()).isTrue();
        } finally {
            sleeper.destroyForcibly();
        }
    }

    @Test
    void aZombieIsNotRunning() throws IOException {
        Process neverReaps = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec sleep 60").start();
        try (BufferedReader out = neverReaps.inputReader(StandardCharsets.UTF_8)) {
            ProcessId child = ProcessId.of(Long.parseLong(out.readLine()));
            assertThat(Wait.until(
                            LIMIT, () -> neverReaps.info().command().orElse("").endsWith("sleep")))
                    .isTrue();
            assertThat(child.isRunning()).isTrue();

            ProcessId.signal("KILL", List.of(child));

            assertThat(Wait.until(LIMIT, () -> !child.isRunning())).isTrue();
            assertThat(Path.of("/proc/" + child.pid())).exists();
        } finally {
            neverReaps.destroyForcibly();
        }
    }
}
