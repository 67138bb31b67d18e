package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.testbed.ClusterPlan;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
        Run.of("up", "--dir", cluster, "--shards", 1, "--base-port", basePort).succeeds();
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
                .endsWith("\nsell,100.50,300,0,1,1,firm-1,17,'=1+1\n");
        assertThat(journal("trace", north, "--instrument", "I0001", "--account", 17, "--id", "=1+1")
                        .succeeds())
                .hasLineCount(3)
                .contains("maker_fill");
        journal("book", north, "--instrument", "NOPE").failsWith("the venue has no instrument NOPE");
        journal("compare", north).failsWith("only one replica");
        journal("verify", folder).failsWith("holds no replica");
        assertThat(journal("verify", folder).status()).isEqualTo(1);
        assertThat(journal("trades", backup, "--from", "yesterday").status()).isEqualTo(2);

        Files.writeString(north.resolve("shard-0/checkpoint"), "not a checkpoint");
        Run damaged = journal("verify", "--dir", cluster);
        assertThat(damaged.status()).isEqualTo(3);
        assertThat(damaged.out()).contains("shard 0 in north: DAMAGED", "shard 0 in south: sound");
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
