package halyard.cli;

import static halyard.cli.JournalCommandTest.journal;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of two shards seeds a site that splits them in another way. */
class SeededEngineTest {
    @TempDir
    Path folder = Path.of("");

    @Test
    void itGetsOnlyItsOwnShardsAndMayTakeThemFromSeveralBackups() throws IOException {
        OnAReleasedVenue.unzip(Path.of("src/test/releases/0.5.0-market.zip"), folder);
        Path backup = folder.resolve("backups/full");
        Path venueFile = backup.resolve("venue.toml");
        String whole = Files.readString(venueFile).split("\\[routes", 2)[0];
        Path data = folder.resolve("west-engine");

        Files.writeString(venueFile, withWestSplit(whole, 0, 1));
        journal("restore", backup, "--as", "west", "--to", data).succeeds();
        assertThat(data.resolve("shard-1")).doesNotExist();
        assertThat(journal("restore", backup, "--as", "west", "--to", data).err())
                .contains("holds shard-0");

        Files.writeString(venueFile, withWestSplit(whole, 1, 0));
        journal("restore", backup, "--as", "west", "--to", data).succeeds();
        assertThat(data.resolve("shard-0")).isDirectory();
        assertThat(data.resolve("shard-1")).isDirectory();
    }

    private static String withWestSplit(String venue, int shardOfFirst, int shardOfSecond) {
        return venue.replace("[credentials]\n", "[credentials]\nsecond = \"" + "0".repeat(64) + "\"\n")
                .replace("28032\"\nshards = [0, 1]", """
                        28032"
                        shards = [%d]

                        [[engine]]
                        name = "second"
                        site = "west"
                        address = "127.0.0.2:28056"
                        shards = [%d]""".formatted(shardOfFirst, shardOfSecond));
    }
}
