package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.VenueOperator;
import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleasedVenueTest extends OnAReleasedVenue {
    /** The first release stored no operator's name. */
    @ParameterizedTest
    @CsvSource({
        "0.1.0, ''",
        "7131027, operator",
        "0.2.0, operator",
        "0.3.0, operator",
        "0.4.0, operator",
        "0.5.0, operator"
    })
    void aReleasesVenueOpensWhole(String release, String operator) throws IOException, InterruptedException {
        unpack(release);
        List<String> expected = Files.readAllLines(folder.resolve("expected.txt"));
        assertThat(expected.stream().map(line -> line.substring(0, line.indexOf(' '))))
                .contains("book", "update", "reports", "fill", "cancelled", "open", "outcome");

        run("up").succeeds();

        List<StoredVenue> bySite = Stream.of(Site.values())
                .map(site -> new StoredVenue(folder, site))
                .toList();
        bySite.stream().map(StoredVenue::readReports).toList().forEach(CompletableFuture::join);
        for (Site site : Site.values()) {
            assertThat(bySite.get(site.ordinal()).describe()).as("from " + site).isEqualTo(expected);
            assertThat(Files.readString(folder.resolve("logs/" + site + "-engine.log")))
                    .containsPattern("shard-0 starts at position [1-9]")
                    .doesNotContainPattern("damaged|ignores|copies");
        }
        assertThat(run("firm show").succeeds())
                .containsPattern("firm-2 .* blocked")
                .containsPattern("firm-4 .* 5,?000/s");
        assertThat(run("instrument show ACME I0002 I0003").succeeds())
                .containsPattern("ACME .* 0.05 +10 +open")
                .containsPattern("I0002 .* open +25 +0.95 +1.05")
                .containsPattern("I0003 .* halted");
        try (HalyardClient client =
                new StoredVenue(folder, Site.NORTH).builder(1).connect()) {
            assertThat(client.submit(Request.limit(1, "ACME", "after", Side.BUY, 1, 1))
                            .join()
                            .outcome())
                    .isEqualTo(Outcome.RESTED);
        }
        assertThat(JournalCommandTest.journal("controls", "--dir", folder).succeeds())
                .contains(Stream.of("halted,I0003,", "listed,ACME,", "limits,I0002,")
                        .map(row -> "Z," + operator + "," + row)
                        .toList());
        assertThat(new VenueOperator(VenueFile.read(folder.resolve("venue.toml"))).allRules())
                .allMatch(rules -> rules.oldBands().isEmpty());
        run("down").succeeds();
        JournalCommandTest.journal("verify", "--dir", folder).succeeds();
        JournalCommandTest.journal("compare", "--dir", folder).succeeds();
    }
}
