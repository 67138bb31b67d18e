package halyard.cli;

import static halyard.cli.JournalCommandTest.journal;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What releases stored of every order type, timer, guard and FIX mark. See src/test/releases/store-market. */
@ParameterizedClass
@ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
class ReleasedMarketTest {
    @TempDir
    Path folder = Path.of("");

    @Parameter
    String release = "";

    @BeforeEach
    void unzip() throws IOException {
        OnAReleasedVenue.unzip(Path.of("src/test/releases", release + "-market.zip"), folder);
    }

    /** Verifying matches the journal again, from its start or its checkpoint, and compares each block with the stored one. */
    @ParameterizedTest
    @ValueSource(strings = {"early", "late"})
    void itsJournalReplaysToTheSameBytes(String name) throws IOException {
        assertThat(journal("verify", folder.resolve(name)).succeeds())
                .isEqualTo(Files.readString(folder.resolve(name + ".txt")));
    }

    @Test
    void itsChainOfBackupsRestoresWhole() {
        Path restored = folder.resolve("restored");
        Path venue = folder.resolve("backups/next/venue.toml");

        journal("restore", folder.resolve("backups/next"), "--to", restored).succeeds();

        journal("verify", restored).succeeds();
        assertThat(journal("trades", restored, "--venue", venue, "--as-is")
                        .succeeds()
                        .lines())
                .hasSizeGreaterThan(20_000)
                .isEqualTo(journal("trades", folder.resolve("late"), "--venue", venue, "--as-is")
                        .succeeds()
                        .lines()
                        .toList());
    }
}
