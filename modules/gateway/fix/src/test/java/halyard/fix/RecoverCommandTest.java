package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.ClusterException;
import halyard.admin.RecoverCommand;
import halyard.orders.Site;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The operator's commands after North and South are lost, as a FIX session sees them. */
class RecoverCommandTest {
    @TempDir
    Path folder = Path.of("");

    @Test
    void cancelsAreTakenFirstAndOrdersOnlyAfterTheOpening() {
        try (var venue = new TestVenue(folder)) {
            RawClient before = RawClient.loggedOn(venue.address(Site.WEST), ACME_KEY, 71);
            before.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
            before.logOut();
            assertThat(recover("--from", "WEST", "--accept-loss"))
                    .as("on a venue that trades")
                    .isOne();
            venue.lose(Site.NORTH);
            venue.lose(Site.SOUTH);
            assertThat(recover("--from", "WEST", "--accept-loss", "--era", "1"))
                    .as("with no stand-in")
                    .isOne();
            Stream.of("north-0", "north-1")
                    .forEach(shard -> IoUtil.delete(folder.resolve(shard).toFile(), false));
            venue.startEngine(Site.NORTH);
            assertThat(recover("--from", "WEST"))
                    .as("without the operator's word")
                    .isOne();
            assertThat(recover("--open")).isOne();

            assertThat(recover("--from", "WEST", "--accept-loss", "--era", "1")).isZero();

            try (RawClient after = venue.trader(Site.WEST)) {
                after.ask("35=F|11=c|41=a|1=1|55=S1|54=1").has("150=4");
                after.ask(order("b", 1, "S1", "buy", "1", "5")).has("35=j|20020=RECOVERING");
                assertThat(recover("--open")).isZero();
                after.ask(order("b", 1, "S1", "buy", "1", "5")).has("150=0|97=");
            }
        }
    }

    private int recover(String... options) {
        return new CommandLine(new RecoverCommand())
                .setOut(new PrintWriter(Writer.nullWriter()))
                .setExecutionExceptionHandler((failure, command, parsed) -> failure instanceof ClusterException ? 1 : 5)
                .execute(Stream.concat(
                                Stream.of(
                                        "--venue", folder.resolve("venue.toml").toString()),
                                Stream.of(options))
                        .toArray(String[]::new));
    }
}
