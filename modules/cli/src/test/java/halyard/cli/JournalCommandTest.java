package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.journal.JournalCommand;
import halyard.journal.DivergenceMark;
import halyard.testbed.ClusterPlan;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Real processes, sockets and files. */
@Timeout(300)
class JournalCommandTest {
    private static final String FLOW = """
            time_us,site,account,instrument,action,client_id,side,price,quantity
            0,north,17,I0001,new,=1+1,sell,10050,300
            300000,north,17,I0001,new,other,sell,10051,1
            600000,north,942,I0001,new,taker,buy,10060,100
            """;

    @TempDir
    Path folder = Path.of("");

    @AfterEach
    void stopTheCluster() {
        Run.of("down", "--dir", folder.resolve("cluster"));
    }

    @Test
    void whatAClusterTradedCanBeReadFromItsFoldersAndDamageHasItsOwnExitStatus() throws IOException {
        Path cluster = folder.resolve("cluster");
        Path backup = folder.resolve("backup");
        Object basePort = Objects.requireNonNull(
                new ClusterPlan(1, null, null, null).onFreePorts().basePort());
        Run.of("up", "--dir", cluster, "--feeds", 0, "--shards", 1, "--base-port", basePort)
                .succeeds();
        Run.of("load", "--dir", cluster, "--flow", Files.writeString(folder.resolve("flow.csv"), FLOW))
                .succeeds();
        assertThat(journal("verify", "--dir", cluster).succeeds()).contains("Verified 3 replicas: no damage.");
        Run.of("down", "--dir", cluster).succeeds();

        assertThat(journal("compare", "--dir", cluster).succeeds()).contains("north, south, west are the same");
        journal("backup", "--dir", cluster, "--to", backup).failsWith("choose it with --site");
        journal("backup", "--dir", cluster, "--site", "south", "--to", backup).succeeds();
        Run trades = journal("trades", backup);
        assertThat(trades.succeeds())
                .hasLineCount(2)
                .contains(",I0001,3,1,100.50,100,buy,firm-1,17,'=1+1,1,firm-1,942,taker,3,");
        String mark = trades.err().substring(trades.err().lastIndexOf(' ')).strip();
        assertThat(journal("trades", backup, "--after", mark).succeeds()).hasLineCount(1);
        assertThat(journal("trades", backup, "--to", "2020-01-01").succeeds()).hasLineCount(1);

        Path north = cluster.resolve("data/north-engine");
        assertThat(journal("book", north, "--instrument", "i0001", "--sequence", 1)
                        .succeeds())
                .endsWith("\nsell,100.50,300,0,1,1,firm-1,17,'=1+1,\n");
        assertThat(journal("trace", north, "--instrument", "I0001", "--account", 17, "--id", "=1+1")
                        .succeeds())
                .hasLineCount(3)
                .contains("maker_fill");
        journal("book", north, "--instrument", "NOPE").failsWith("the venue has no instrument NOPE");
        journal("compare", north).failsWith("only one replica");
        journal("verify", folder).failsWith("holds no replica");
        assertThat(journal("verify", folder).status()).isEqualTo(1);
        assertThat(journal("trades", backup, "--from", "yesterday").status()).isEqualTo(2);

        Path west = cluster.resolve("data/west-engine");
        DivergenceMark.putDisputeIn(west.resolve("shard-0"));
        assertThat(journal("trades", west).status()).isEqualTo(3);
        assertThat(journal("trades", west, "--as-is").err()).contains("differed from its only peer's");
        assertThat(journal("trades", west, "--unconfirmed").err()).contains("differed from its only peer's");
        assertThat(journal("verify", west, "--as-is").err()).contains("differed from its only peer's");
        DivergenceMark.putIn(west.resolve("shard-0"));
        assertThat(journal("trades", west).status()).isEqualTo(3);
        assertThat(journal("book", west, "--instrument", "I0001").status()).isEqualTo(3);
        assertThat(journal("book", west, "--instrument", "I0001", "--sequence", 1)
                        .status())
                .isEqualTo(3);
        assertThat(journal("trades", west, "--as-is").err()).contains("divergence alarm");
        assertThat(journal("trades", "--dir", cluster).succeeds()).hasLineCount(2);

        Files.writeString(north.resolve("shard-0/checkpoint"), "not a checkpoint");
        Run damaged = journal("verify", "--dir", cluster);
        assertThat(damaged.status()).isEqualTo(3);
        assertThat(damaged.out()).contains("shard 0 in north: DAMAGED", "shard 0 in south: sound");
    }

    @Test
    void aReplicaThatIsBehindNeverPassesForCurrent() throws IOException {
        Path cluster = folder.resolve("cluster");
        Path west = cluster.resolve("data/west-engine");
        Object basePort = Objects.requireNonNull(
                new ClusterPlan(1, null, null, null).onFreePorts().basePort());
        Run.of("up", "--dir", cluster, "--feeds", 0, "--shards", 1, "--base-port", basePort)
                .succeeds();
        trade(cluster, "first");
        assertThat(journal("trades", west).succeeds()).hasLineCount(2);
        Run.of("fault", "kill", "west", "--dir", cluster).succeeds();
        trade(cluster, "second");

        // A machine of its own has the venue file, a node's credentials and no other folder.
        Path machine = folder.resolve("machine");
        Path venueFile = Files.copy(
                cluster.resolve("venue.toml"),
                Files.createDirectories(machine.resolve("credentials")).resolveSibling("venue.toml"));
        String credentials = "credentials/west-engine.pem";
        Files.copy(cluster.resolve(credentials), machine.resolve(credentials), StandardCopyOption.COPY_ATTRIBUTES);
        assertStale("the running replica", "trades", west, "--venue", venueFile);
        assertStale("is behind", "verify", west);
        assertStale("is behind", "backup", west, "--to", folder.resolve("backup"));
        assertStale("is behind", "book", west, "--instrument", "I0001");
        assertStale("is behind", "book", west, "--instrument", "I0001", "--sequence", 1);
        assertThat(folder.resolve("backup")).doesNotExist();
        assertThat(journal("trades", west, "--as-is").succeeds()).hasLineCount(2);
        Path keptAmongData = cluster.resolve("data/backup-of-west");
        journal("backup", west, "--as-is", "--to", keptAmongData).succeeds();
        assertThat(journal("trades", keptAmongData).succeeds()).hasLineCount(2);
        assertStale("is behind", "trades", west, "--to", "2020-01-01"); // A later primary's clock may be behind.
        Path north = cluster.resolve("data/north-engine");
        assertThat(journal("trades", north, "--venue", venueFile).succeeds()).hasLineCount(3);

        Run.of("down", "--dir", cluster).succeeds();
        assertStale("is behind", "trades", west);
        assertThat(journal("trades", north).succeeds()).hasLineCount(3);
        assertStale("may be behind", "trades", west, "--venue", venueFile);
        assertThat(journal("verify", west, "--venue", venueFile).err()).contains("may be behind");
        assertStale("may be behind", "backup", north, "--venue", venueFile, "--to", folder.resolve("backup"));
    }

    @Test
    void aShardThatWasMovedIsStaleOnItsOldEngine() throws IOException {
        Path cluster = folder.resolve("cluster");
        Object basePort = Objects.requireNonNull(
                new ClusterPlan(2, null, null, null).onFreePorts().basePort());
        Run.of("up", "--dir", cluster, "--feeds", 0, "--shards", 2, "--base-port", basePort)
                .succeeds();
        Run.of("down", "--dir", cluster).succeeds();
        Path machine = folder.resolve("machine");
        Run.of(
                        "init",
                        "--dir=" + machine,
                        "--shards=2",
                        "--base-port=" + basePort,
                        "--engines=north=127.0.0.11,127.0.0.21",
                        "--engines=south=127.0.0.12",
                        "--engines=west=127.0.0.13",
                        "--gateways=north=127.0.0.15")
                .succeeds();
        Path venueFile = machine.resolve("venue.toml");
        String id =
                "%016x".formatted(VenueFile.read(cluster.resolve("venue.toml")).id());
        String newId = "%016x".formatted(VenueFile.read(venueFile).id());
        Files.writeString(venueFile, Files.readString(venueFile).replace(newId, id));
        Path old = Files.move(
                cluster.resolve("data/north-engine"),
                Files.createDirectory(machine.resolve("data")).resolve("north-engine-1"));

        assertStale("no longer gives that shard to north-engine-1", "verify", old);
        assertStale("no longer gives", "trades", old);
        assertStale("no longer gives", "backup", old, "--to", folder.resolve("backup"));
        journal("verify", old, "--shard", 0).succeeds();
    }

    @Test
    void aBackupHasEveryShardOfItsEngineAndTheLiveVenueFileOrItFails() throws IOException {
        Path cluster = folder.resolve("cluster");
        Path venueFile = cluster.resolve("venue.toml");
        Path west = cluster.resolve("data/west-engine");
        Object basePort = Objects.requireNonNull(
                new ClusterPlan(2, null, null, null).onFreePorts().basePort());
        Run.of("up", "--dir", cluster, "--feeds", 0, "--shards", 2, "--base-port", basePort)
                .succeeds();
        Path monday = folder.resolve("monday");
        journal("backup", west, "--to", monday).succeeds();
        Run.of("key", "add", "firm-1", "--dir", cluster, "--out", folder.resolve("key"))
                .succeeds();
        Run.of("down", "--dir", cluster).succeeds();

        // What a restore leaves behind.
        Files.copy(monday.resolve("venue.toml"), west.resolve("venue.toml"));
        journal("backup", west, "--to", folder.resolve("tuesday")).succeeds();
        assertThat(folder.resolve("tuesday/venue.toml")).hasSameTextualContentAs(venueFile);
        Path elsewhere = Files.move(west, folder.resolve("elsewhere"));
        Path never = folder.resolve("never");
        journal("backup", elsewhere, "--as-is", "--to", never).failsWith("give the venue file");

        Files.move(elsewhere.resolve("shard-1"), folder.resolve("lost"));
        journal("backup", elsewhere, "--venue", venueFile, "--as-is", "--to", never)
                .failsWith("shard-1: the folder is missing");
        Files.move(elsewhere, west);
        journal("backup", west, "--to", never).failsWith("shard-1: the folder is missing");
        assertThat(never).doesNotExist();
        Files.move(monday.resolve("shard-0"), folder.resolve("lost-too"));
        assertThat(List.of(journal("verify", west), journal("verify", monday))).allMatch(run -> run.status() == 3);
    }

    private void trade(Path cluster, String name) throws IOException {
        String flow = """
                time_us,site,account,instrument,action,client_id,side,price,quantity
                0,north,17,I0001,new,%1$s,sell,10050,1
                1000,north,942,I0001,new,%1$s,buy,10050,1
                """.formatted(name);
        Run.of("load", "--dir", cluster, "--flow", Files.writeString(folder.resolve(name + ".csv"), flow))
                .succeeds();
    }

    private static void assertStale(String why, Object... words) {
        Run run = journal(words);
        assertThat(run.status()).as(run.out() + run.err()).isEqualTo(4);
        assertThat(run.err()).contains(why);
    }

    static Run journal(Object... words) {
        var out = new StringWriter();
        var err = new StringWriter();
        CommandLine root = Halyard.commandLine().setErr(new PrintWriter(err, true));
        Objects.requireNonNull(root.getSubcommands().get("journal")).<JournalCommand>getCommand().out = out;
        int status = root.execute(
                Stream.concat(Stream.of("journal"), Stream.of(words).map(Object::toString))
                        .toArray(String[]::new));
        return new Run(status, out.toString(), err.toString());
    }
}
