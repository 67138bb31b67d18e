package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.testbed.ClusterPlan;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/deployment.md, with a folder for each machine. The hosts have names, so TLS is on; the processes' own
 * hosts file maps them to loopback.
 */
@Timeout(300)
@Tag("timed")
class DeploymentTest {
    private static final List<String> OTHERS = List.of("south-engine-1", "west-engine-1", "north-gateway-1");

    private final Path root;
    private final VenueFolder admin;
    private final List<Process> processes = new ArrayList<>();

    DeploymentTest(@TempDir Path root) {
        this.root = root;
        admin = new VenueFolder(root.resolve("admin"));
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void aVenueTradesOverTlsAndAMachineIsReplacedWhileTheRestRun() throws Exception {
        Files.writeString(
                root.resolve("hosts"),
                "127.0.0.11 old.test\n127.0.0.12 south.test\n127.0.0.13 west.test\n127.0.0.14 new.test\n127.0.0.15 gate.test\n");
        Object port = Objects.requireNonNull(
                new ClusterPlan(1, null, null, null).onFreePorts().basePort());
        Run.of(
                        "init",
                        "--dir=" + admin.root(),
                        "--shards=1",
                        "--base-port=" + port,
                        "--engines=north=old.test",
                        "--engines=south=south.test",
                        "--engines=west=west.test",
                        "--gateways=north=gate.test")
                .succeeds();
        edit("warm_up_seconds = 20", "warm_up_seconds = 0");
        edit("takeover_timeout_ms = 120", "takeover_timeout_ms = 400");
        startNode("north-engine-1", "old");
        for (String node : OTHERS) {
            startNode(node, node);
        }
        awaitLog("north-gateway-1", "sending to");
        tradeAndCheck("before");

        // The old machine is not even dead.
        Path stale = Files.copy(admin.venueFile(), admin.root().resolve("stale.toml"));
        assertRefused("is not lost, since its replica answers", admin.venueFile(), "north", "south", "--lost");
        assertThat(replace(admin.venueFile(), "north", "--only=north-engine-1", "--host=old.test=new.test"))
                .as(log("replace"))
                .isZero();
        // The file no longer leads to the old machine, so that must lead no shard.
        assertThat(start("led", "status", "--venue=" + admin.venueFile()).waitFor())
                .as(log("led"))
                .isZero();
        for (String node : OTHERS) {
            give(node, admin.venueFile());
        }
        assertRefused("north is unreachable", admin.venueFile(), "south");
        startNode("north-engine-1", "new");
        Process tenant = processes.get(processes.size() - 1);

        awaitLog("new", "has caught up");
        awaitLog("south-engine-1", "its credentials are not in the venue file");
        awaitLog("old", "hears neither peer");
        assertRefused("this venue file is old", stale, "north");

        // South lets the old credentials in again, and the tenancy alone keeps that machine out.
        Process south = processes.get(OTHERS.indexOf("south-engine-1") + 1);
        south.destroyForcibly().waitFor();
        Path southsFile =
                Files.copy(stale, root.resolve("south-engine-1/venue.toml"), StandardCopyOption.REPLACE_EXISTING);
        startNode("south-engine-1", "stale", southsFile);
        awaitLog("stale", "a former tenant of north's seat called");
        awaitLog("stale", "its venue file is old");
        give("south-engine-1", admin.venueFile());
        awaitLog("stale", "has read a change");

        give("old", admin.venueFile());
        assertThat(processes.get(0).waitFor()).isOne();
        processes.get(OTHERS.indexOf("west-engine-1") + 1).destroyForcibly().waitFor();
        tradeAndCheck("after");
        assertThat(log("north-gateway-1").split("has read a change", 2)[1]).contains("following north");

        // With West still away, North's machine is lost again. Its gateway has kept its pledge.
        awaitLog("stale", "holds north's soft pledge");
        assertThat(start("status", "status", "--venue=" + admin.venueFile()).waitFor())
                .isZero();
        assertThat(log("status")).contains("shard 0: north's pledge is held by south");
        tenant.destroyForcibly().waitFor();
        startNode("north-engine-1", "emptied");
        awaitLog("emptied", "goes on by its pledge");
        tradeAndCheck("healed");
    }

    private int replace(Path venueFile, String... words) throws Exception {
        var command = new ArrayList<>(List.of("site", "replace", "--venue=" + venueFile));
        command.addAll(List.of(words));
        return start("replace", command.toArray(String[]::new)).waitFor();
    }

    private void assertRefused(String reason, Path venueFile, String... words) throws Exception {
        String before = Files.readString(venueFile) + Files.readString(admin.credentialsOf("south-engine-1"));
        assertThat(replace(venueFile, words)).as(log("replace")).isOne();
        assertThat(log("replace")).contains("nothing was changed", reason);
        assertThat(Files.readString(venueFile) + Files.readString(admin.credentialsOf("south-engine-1")))
                .isEqualTo(before);
    }

    private void tradeAndCheck(String name) throws Exception {
        Path venueFile = give("client", admin.venueFile());
        give("client", admin.authorityCertificate());
        give("client", admin.firmKeys());
        String record = root.resolve(name + ".record").toString();
        Process load = start(
                name,
                "load",
                "--venue=" + venueFile,
                "--profile=normal",
                "--rate=500",
                "--rows=500",
                "--threads=1",
                "--no-warm-up",
                "--record=" + record);

        assertThat(load.waitFor()).as(log(name)).isZero();
        assertThat(log(name)).contains("offered 500  acked 500");
        Run.of("check", record).succeeds();
    }

    private void edit(String from, String to) throws IOException {
        Files.writeString(admin.venueFile(), Files.readString(admin.venueFile()).replace(from, to));
    }

    private Path give(String machine, Path file) throws IOException {
        Path copy = root.resolve(machine).resolve(admin.root().relativize(file));
        Files.createDirectories(copy.getParent());
        return Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
    }

    private void startNode(String node, String machine) throws IOException {
        give(machine, admin.credentialsOf(node));
        startNode(node, machine, give(machine, admin.venueFile()));
    }

    private void startNode(String node, String logName, Path venueFile) throws IOException {
        start(
                logName,
                "node",
                "--venue=" + venueFile,
                "--name=" + node,
                "--exit-with=" + ProcessHandle.current().pid());
    }

    private Process start(String logName, String... words) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djdk.net.hosts.file=" + root.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                Halyard.class.getName()));
        command.addAll(List.of(words));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(root.resolve(logName + ".log").toFile())
                .start();
        processes.add(process);
        return process;
    }

    private String log(String name) throws IOException {
        return Files.readString(root.resolve(name + ".log"));
    }

    private void awaitLog(String name, String words) throws Exception {
        long deadlineNs = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!log(name).contains(words) && System.nanoTime() < deadlineNs) {
            Thread.sleep(100);
        }
        assertThat(log(name)).contains(words);
    }
}
