package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("timed")
class ScenarioCommandTest {
    @TempDir
    Path folder = Path.of("");

    @Test
    void theFirstIdsOutliveATakeoverAndAnEmptyDisk() {
        Path plot = folder.resolve("plot.svg");
        Path runs = folder.resolve("runs");

        String out = Run.of(
                        "scenario",
                        "long-memory",
                        "--rate",
                        4000,
                        "--actions",
                        10_000,
                        "--seconds",
                        1,
                        "--shards",
                        1,
                        "--id-memory-mb",
                        16,
                        "--dir",
                        runs,
                        "--plot",
                        plot)
                .succeeds();

        assertThat(out)
                .containsPattern("first outcomes after the rebuild +1,000 +>= 1,000 met")
                .containsPattern("found broken +0 ");
        assertThat(plot).content().startsWith("<svg");
        assertThat(runs).isEmptyDirectory();
    }

    @Test
    void impossibleRequestsAreRefusedBeforeAnythingIsMade() {
        Run.of("scenario", "flood", "--dir", folder).failsWith("flood");
        Run.of("scenario", "site-loss", "--dir", folder, "--seconds", 1).failsWith("--seconds must be from 3");
        Run.of("scenario", "surge", "--dir", folder, "--runs", 2).failsWith("needs a new venue");
        Run.of("scenario", "handover", "--dir", folder, "--plot", folder.resolve("no/plot.svg"))
                .failsWith("no such file");
        Run.of("bench", "--dir", folder, "--runs", 0).failsWith("--runs must be from 1");
        assertThat(folder).isEmptyDirectory();
    }
}
