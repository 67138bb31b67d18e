package halyard.referencebook;

import static halyard.referencebook.WorkedCasesTest.MARKET_DATA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The real opening and closing auctions of 600519 on 2023-02-07. The data is the Shanghai Stock Exchange's Level-2 feed,
 * from github.com/fpga2u/AXOrderBook (MIT, copyright 2022 fpga2u), and is no part of this repository.
 */
class ShanghaiAuctionsTest {
    @ParameterizedTest
    @CsvSource({"sse-600519-open, 334, 126, 125", "sse-600519-close, 212, 60, 60"})
    void everyRealTradeComesOutInOrder(String auction, int trades, int indicatives, int asPublished)
            throws IOException {
        assumeTrue(Files.isDirectory(MARKET_DATA), "the recorded data is absent");
        String[] expected = rows("sse.expected.csv").stream()
                .filter(row -> row[0].equals(auction))
                .findAny()
                .orElseThrow();
        List<String[]> orders = rows(auction + ".orders.csv");
        List<String[]> published = rows(auction + ".indicative.csv");
        var script = new Script();
        script.play("set last=" + expected[1]);
        script.play("call");

        int played = 0;
        for (String[] row : published) {
            for (; played < Integer.parseInt(row[1]); played++) {
                play(script, orders.get(played));
            }
            assertThat(script.play("indicative")).as(row[0]).isEqualTo(row[5] + " " + row[3] + " " + row[4]);
        }
        // Shanghai breaks a tie midway between two limits. The last column has the price by our rule.
        assertThat(published)
                .hasSize(indicatives)
                .filteredOn(row -> row[2].equals(row[5]))
                .hasSize(asPublished);
        orders.subList(played, orders.size()).forEach(order -> play(script, order));

        assertThat(script.play("indicative")).isEqualTo(expected[2] + " " + expected[3] + " " + expected[4]);
        List<String> real = rows(auction + ".trades.csv").stream()
                .map(row -> "trade " + row[0] + " " + row[1] + " " + row[3] + "@" + row[2])
                .toList();
        assertThat(real).hasSize(trades);
        assertThat(script.play("end")).isEqualTo(String.join("; ", real) + "; continuous");
        assertThat(script.play("official opening")).isEqualTo(expected[3] + "@" + expected[2]);
    }

    private static void play(Script script, String[] order) {
        String id = order[2];
        boolean cancels = order[1].equals("cancel");
        String line = cancels ? "cancel " + id : String.join(" ", "new", id, id, order[3], order[5], order[4]);
        assertThat(script.play(line)).isEqualTo(id + (cancels ? " CANCELLED" : " RESTED"));
    }

    private static List<String[]> rows(String file) throws IOException {
        return Files.readAllLines(MARKET_DATA.resolve(file)).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }
}
