package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadCommandsTest {
    @TempDir
    Path folder = Path.of("");

    @Test
    void aFolderWithoutAClusterIsNamed() {
        Run.of("status", "--dir", folder).failsWith("there is no cluster in " + folder);
        Run.of("down", "--dir", folder).failsWith("there is no cluster in " + folder);
        Run.of("fault", "--dir", folder, "heal").failsWith("there is no cluster in " + folder);
        Run.of("fault", "heal", "--dir", folder).failsWith("there is no cluster in " + folder);
    }

    @Test
    void impossibleSizesAreRefusedBeforeAnythingIsMade() {
        Run.of("up", "--dir", folder, "--shards", 0).failsWith("--shards must be from 1");
        Run.of("up", "--dir", folder, "--base-port", 65_530).failsWith("--base-port must be from 1024");
        Run.of("up", "--dir", folder, "--near-ms", -1).failsWith("round trip");
        Run.of("demo", "--dir", folder, "--seconds", 1).failsWith("the spike needs at least");
        Run.of("demo", "--dir", folder, "--shards", 0).failsWith("--shards must be from 1");
        Run.of("chaos", "--dir", folder, "--faults", 0).failsWith("at least 1 fault");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void unknownNamesListTheKnownOnes() {
        ClusterFolder.openOrCreate(folder, ClusterPlan.DEFAULT.onFreePorts());

        Run.of("fault", "--dir", folder, "isolate", "east").failsWith("must be north, south or west, not 'east'");
        Run.of("fault", "--dir", folder, "kill", "nobody").failsWith("north-gateway-1");
        Run.of("fault", "--dir", folder, "cut", "west", "west").failsWith("two different sites");
        Run.of("fault", "--dir", folder, "pause", "west").failsWith("west is not running");
        Run.of("fault", "--dir", folder).failsWith("halyard fault --help");
        Run.of("node", "--venue", folder.resolve("venue.toml"), "--name", "nobody")
                .failsWith("link-north-south");
        Run.of("handover", "--dir", folder, "--shard", 9, "--to", "south").failsWith("there is no shard 9");
        Run.of("handover", "--dir", folder, "--to", "south").failsWith("north is unreachable (not listening)");
    }
}
