package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.orders.Side;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator does after opening a release's venue. */
class ReleasedUpgradeTest extends OnAReleasedVenue {
    @Test
    void finishingAnUpgradeRestoresTheLastPrices() throws IOException {
        unpack("0.2.0");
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
        unpack("0.3.0");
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
        unpack("0.1.0");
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
}
