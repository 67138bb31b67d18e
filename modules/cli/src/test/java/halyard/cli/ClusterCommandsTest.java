package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, sockets and files. */
@Timeout(300)
@Tag("timed")
class ClusterCommandsTest {
    @TempDir
    Path folder = Path.of("");

    @AfterEach
    void stopTheCluster() {
        Run.of("down", "--dir", folder);
    }

    @Test
    void aClusterLivesThroughEachFaultAndKeepsItsData() throws Exception {
        upWithOneShard();
        JsonNode first = status();
        assertThat(first.get("nodes"))
                .hasSize(12)
                .allMatch(node -> node.get("pid").isNumber());
        assertThat(Path.of(node(first, "west-engine").get("data_dir").asText())).isNotEmptyDirectory();
        assertThat(first.get("feeds"))
                .hasSize(3)
                .allMatch(node -> node.get("pid").isNumber());
        assertThat(first.at("/shards/0/primary").isTextual()).isTrue();

        fault("kill", "north");
        awaitPrimary("south", "west");
        assertThat(node(status(), "north-gateway-2").get("pid").isNull()).isTrue();
        assertThat(Run.of("up", "--dir", folder).succeeds()).contains("Nodes started: 4.");
        assertThat(node(status(), "south-engine")).isEqualTo(node(first, "south-engine"));

        fault("pause", "north");
        awaitPrimary("south", "west");
        assertThat(Run.of("status", "--dir", folder).succeeds()).containsPattern("north-engine .* paused");
        fault("resume", "north");
        fault("isolate", "south");
        awaitPrimary("north", "west");
        assertThat(Run.of("up", "--dir", folder).succeeds()).contains("north and south are cut apart");
        fault("heal");

        int epoch = status().at("/shards/0/epoch").asInt();
        fault("pause", "west-engine");
        assertThat(Run.of("down", "--dir", folder).succeeds()).contains("Nodes stopped: 15.");
        assertThat(status().get("nodes")).allMatch(node -> node.get("pid").isNull());
        Run.of("up", "--dir", folder).succeeds();
        assertThat(status().at("/shards/0/epoch").asInt()).isGreaterThan(epoch);
    }

    @Test
    void anOperatorCanMoveAShardAndOverrideItsHalt() throws Exception {
        upWithOneShard();
        awaitPrimary("north");
        assertThat(Run.of("handover", "--dir", folder, "--to", "south").succeeds())
                .contains("Shard 0 is led by south");

        fault("kill", "west-engine");
        fault("kill", "south");
        Path inTheWay =
                Path.of(node(status(), "south-engine").get("data_dir").asText()).resolveSibling("west-engine");
        Files.move(inTheWay, inTheWay.resolveSibling("lost"));
        Files.writeString(inTheWay, "not a folder");
        assertThat(Run.of("up", "--dir", folder, "--without", "west").succeeds())
                .contains("Nodes started: 4. Shards serving: 0.");
        Run.of("up", "--dir", folder).failsWith("west-engine has exited");
        awaitStatus(status -> status.at("/shards/0/replicas/1/phase").asText().equals("recovering")
                && status.at("/shards/0/primary").isNull());

        Run halted = Run.of("status", "--dir", folder);
        halted.failsWith("no primary, and take no orders: [0]");
        assertThat(halted.status()).isEqualTo(3);
        assertThat(halted.out()).contains("recovering");

        Run refused = Run.of("resume", "--dir", folder, "--shard", 0, "--without", "west");
        refused.failsWith("--accept-loss");
        assertThat(refused.out()).contains("lost for good");
        assertThat(status().at("/shards/0/primary").isNull()).isTrue();
        fault("kill", "south-gateway-1");
        Run.of("resume", "--dir", folder, "--shard", 0, "--without", "west", "--accept-loss")
                .failsWith("add --stopped south-gateway-1");
        Run.of("resume", "--dir", folder, "--shard", 0, "--without", "west", "--stopped", "south-engine")
                .failsWith("not 'south-engine'");
        // An earlier override, which these disks know nothing of.
        Files.createFile(folder.resolve("eras/shard-0-era-2"));
        assertThat(Run.of(
                                "resume",
                                "--dir",
                                folder,
                                "--shard",
                                0,
                                "--without",
                                "west",
                                "--accept-loss",
                                "--stopped",
                                "south")
                        .succeeds())
                .contains("in effect: era 3 has begun", "Keep west's folder");
        assertThat(Run.of("resume", "--dir", folder, "--shard", 0, "--without", "west")
                        .out())
                .contains("The last override that took effect began era 3.");
        awaitPrimary("north", "south");
        assertThat(status().at("/shards/0/epoch").asInt()).isBetween(3_000_000, 3_000_100);
        assertThat(folder.resolve("eras/shard-0-era-3")).exists();
    }

    @Test
    void aSmallDemoPassesAndCleansUp() {
        String report = Run.of("demo", "--dir", folder, "--rate", 1000, "--seconds", 10, "--shards", 2)
                .succeeds();

        assertThat(report).contains("North has lost power", "North has caught up", "PASSED");
        assertThat(folder).isEmptyDirectory();
    }

    /** With no warm-up, since these tests send no load. */
    private void upWithOneShard() throws IOException {
        ClusterFolder.openOrCreate(
                folder, new ClusterPlan(1, null, null, null).withFeeds(1).onFreePorts());
        Path file = folder.resolve("venue.toml");
        Files.writeString(file, Files.readString(file).replaceFirst("warm_up_seconds = .*", "warm_up_seconds = 0"));
        Run.of("up", "--dir", folder).succeeds();
    }

    private void fault(String... words) {
        List<Object> command = new ArrayList<>(List.of("fault", "--dir", folder));
        command.addAll(List.of(words));
        Run.of(command.toArray()).succeeds();
    }

    private JsonNode status() throws IOException {
        return new ObjectMapper()
                .readTree(Run.of("status", "--dir", folder, "--json").succeeds());
    }

    private static JsonNode node(JsonNode status, String name) {
        return status.get("nodes")
                .valueStream()
                .filter(node -> node.get("name").asText().equals(name))
                .findAny()
                .orElseThrow();
    }

    private void awaitPrimary(String... sites) throws Exception {
        awaitStatus(
                status -> List.of(sites).contains(status.at("/shards/0/primary").asText()));
    }

    private void awaitStatus(Predicate<JsonNode> goal) throws Exception {
        long deadlineNs = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        JsonNode status = status();
        for (; !goal.test(status) && System.nanoTime() < deadlineNs; status = status()) {
            Thread.sleep(100);
        }
        assertThat(goal).accepts(status);
    }
}
