package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.VenueOperator;
import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.testbed.ClusterPlan;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades a venue that a release's own processes wrote, and whose engines were killed under load. */
@Timeout(300)
class ReleasedVenueTest {
    private static final Pattern STORED_PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:|\"port\" : )636(\\d\\d)");

    @TempDir
    Path folder = Path.of("");

    @AfterEach
    void stop() {
        run("down");
    }

    /** The first release stored no operator's name. */
    @ParameterizedTest
    @CsvSource({"0.1.0, ''", "7131027, operator", "0.2.0, operator", "0.3.0, operator", "0.4.0, operator"})
    void aReleasesVenueOpensWhole(String release, String operator) throws IOException, InterruptedException {
        unzip(Path.of("src/test/releases", release + ".zip"), folder);
        moveToFreePorts();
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

    @Test
    void finishingAnUpgradeRestoresTheLastPrices() throws IOException {
        unzip(Path.of("src/test/releases/0.2.0.zip"), folder);
        moveToFreePorts();
        run("up").succeeds();

        List<String> busted = column("sequence", "I0007");
        List<String> fills = column("fill", "I0007");
        assertThat(busted).isNotEmpty();
        for (int i = 0; i < busted.size(); i++) {
            run("desk bust I0007 --sequence " + busted.get(i) + " --fill " + fills.get(i))
                    .succeeds();
        }

        List<String> correctedByBusts = correctionsOf("I0007");
        assertThat(correctedByBusts).allMatch(row -> row.contains("=none"));

        run("upgrade --finish").succeeds();

        List<String> prices = column("price", "I0001");
        assertThat(run("auction show I0001").succeeds())
                .containsPattern("continuous +none +" + prices.get(prices.size() - 1));
        assertThat(run("auction show I0007").succeeds()).containsPattern("continuous +none +none");
        assertThat(correctionsOf("I0001")).isNotEmpty();
        assertThat(correctionsOf("I0007"))
                .as("a price that a run which died would leave")
                .isEqualTo(correctedByBusts);
    }

    private List<String> correctionsOf(String symbol) {
        return JournalCommandTest.journal("controls", "--dir", folder)
                .succeeds()
                .lines()
                .filter(row -> row.contains("price_corrected," + symbol))
                .toList();
    }

    @Test
    void finishingAnUpgradeCountsTheDaysPositions() throws IOException, InterruptedException {
        unzip(Path.of("src/test/releases/0.3.0.zip"), folder);
        moveToFreePorts();
        run("up").succeeds();
        run("instrument list NEW --tick 1 --lot 1").succeeds();
        try (HalyardClient client =
                new StoredVenue(folder, Site.NORTH).builder(1).connect()) {
            trade(client, 1000);
            run("end-of-day").succeeds();
            trade(client, 100);
            trade(client, 20);
            run("desk bust NEW --sequence 6 --fill 1").succeeds();
            run("upgrade --finish").succeeds();
            trade(client, 3);
            run("upgrade --finish").succeeds();
        }

        run("risk limit firm-1 --long 50 --short 50").succeeds();

        assertThat(run("risk show 1 NEW").succeeds()).containsPattern("use +103 +-103");
        assertThat(run("risk show 2 NEW").succeeds()).containsPattern("use +-103 +103");
    }

    private static void trade(HalyardClient client, long quantity) {
        client.submit(Request.limit(2, "NEW", "sell-" + quantity, Side.SELL, quantity, 1))
                .join();
        client.submit(Request.limit(1, "NEW", "buy-" + quantity, Side.BUY, quantity, 1))
                .join();
    }

    private List<String> column(String name, String symbol) {
        List<List<String>> trades = JournalCommandTest.journal("trades", "--dir", folder, "--instrument", symbol)
                .succeeds()
                .lines()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
        return trades.stream()
                .skip(1)
                .map(row -> row.get(trades.get(0).indexOf(name)))
                .toList();
    }

    @Test
    void aNewSymbolDoesNotGetTheBookOfOneThatTheFirstReleaseDelisted() throws IOException {
        unzip(Path.of("src/test/releases/0.1.0.zip"), folder);
        moveToFreePorts();
        Path file = folder.resolve("venue.toml");
        String delisted = Files.readString(file)
                .replace("id = 1\nsymbol = \"I0001\"", "id = 2\nsymbol = \"I0002\"")
                .replace("count = 2400", "count = 2399");
        Files.writeString(file, delisted);
        run("up").succeeds();

        Files.writeString(file, Files.readString(file) + "\n[[instrument]]\nid = 1\nsymbol = \"LOW\"\n");

        Run.of("venue", "apply", file).failsWith("may have used the ID of LOW");
        run("instrument list LOW --tick 1 --lot 1").failsWith("may have used the ID of LOW");
        assertThat(run("instrument halt LOW I0005").err()).contains("may have used the ID of LOW");
        assertThat(run("instrument show LOW I0005").succeeds())
                .containsPattern("LOW .* unlisted")
                .containsPattern("I0005 .* halted");
    }

    /** Credentials name their node's address, so {@code up} is left to make new ones. */
    private void moveToFreePorts() throws IOException {
        int base = Objects.requireNonNull(
                new ClusterPlan(4, null, null, null).onFreePorts().basePort());
        for (Path file : List.of(folder.resolve("venue.toml"), folder.resolve("links.json"))) {
            String text = Files.readString(file).replaceFirst("(?s)\\[credentials].*?\n\n", "");
            Files.writeString(
                    file,
                    STORED_PORT
                            .matcher(text)
                            .replaceAll(port -> Integer.toString(base + Integer.parseInt(port.group(1)))));
        }
    }

    static void unzip(Path archive, Path folder) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path path = folder.resolve(entry.getName());
                if (entry.isDirectory()) {
                    Files.createDirectories(path);
                } else {
                    Files.copy(zip, path);
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
                }
            }
        }
    }

    private Run run(String words) {
        return Run.of(Stream.concat(Arrays.stream(words.split(" ")), Stream.of("--dir", folder))
                .toArray());
    }
}
