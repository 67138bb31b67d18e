package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.orders.MarketControl;
import halyard.referencebook.Script;
import halyard.referencebook.random.Feature;
import halyard.referencebook.random.RandomInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The engine's events against the reference book's steps, with checkpoints written and loaded on the way. */
class RulebookTest {
    private static final int SEEDS = Integer.getInteger("halyard.rulebookSeeds", 40);
    private static final Path MARKET_DATA =
            Path.of(System.getProperty("halyard.root", "../../.."), "../shared/data/market");

    @ParameterizedTest
    @EnumSource
    void eachFeatureAgreesByItself(Feature feature) {
        for (int seed = 0; seed < 3; seed++) {
            compare(seed, Set.of(feature));
        }
    }

    @Test
    void allFeaturesAgreeTogether() {
        for (int seed = 0; seed < SEEDS; seed++) {
            compare(seed, EnumSet.allOf(Feature.class));
        }
    }

    @Test
    void anyMixOfFeaturesAgrees() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < SEEDS; i++) {
            Set<Feature> features = EnumSet.allOf(Feature.class);
            features.removeIf(feature -> random.nextBoolean());
            compare(random.nextLong(), features);
        }
    }

    @Test
    void ourWorkedCasesAgree() throws IOException {
        playCasesIn(Path.of("../../lab/reference-book/src/test/cases"));
    }

    @Test
    void thePublishedAndDerivedCasesAgree() throws IOException {
        assumeTrue(Files.isDirectory(MARKET_DATA), "the recorded data is absent");
        playCasesIn(MARKET_DATA);
    }

    /** The Shanghai Stock Exchange's data, from github.com/fpga2u/AXOrderBook (MIT, copyright 2022 fpga2u). */
    @ParameterizedTest
    @CsvSource({"sse-600519-open, 334", "sse-600519-close, 212"})
    void everyTradeOfARealAuctionComesOutInOrder(String auction, int trades) throws IOException {
        assumeTrue(Files.isDirectory(MARKET_DATA), "the recorded data is absent");
        var shard = new ComparedShard();
        var script = new Script(shard.reference, shard::apply);
        rows("sse.expected.csv")
                .filter(row -> row[0].equals(auction))
                .forEach(row -> script.play("set last=" + row[1]));
        script.play("call");
        int seconds = 0;
        for (String[] row : rows(auction + ".orders.csv").toList()) {
            script.play(
                    row[1].equals("cancel")
                            ? "cancel " + row[2]
                            : String.join(" ", "new", row[2], "1", row[3], row[5], row[4]));
            if (++seconds % 20 == 0) {
                assertThat(script.play("tick " + seconds * 1000)).contains("indicative");
            }
        }

        List<String> real = rows(auction + ".trades.csv")
                .map(row -> "trade " + row[0] + " " + row[1] + " " + row[3] + "@" + row[2])
                .toList();
        assertThat(real).hasSize(trades);
        assertThat(script.play("end")).isEqualTo(String.join("; ", real) + "; continuous");
    }

    private static void compare(long seed, Set<Feature> features) {
        var shard = new ComparedShard();
        var inputs = new RandomInputs(seed, features, shard.reference);
        for (int round = 0; round < 60; round++) {
            int instrument = 1 + round % RandomInputs.INSTRUMENTS;
            List<String> before = shard.ordersOf(instrument);
            var viewed = new ArrayList<String>();
            OrderView view = shard.engine.state.books.view(
                    new OrderFilter(1, Integer.MAX_VALUE, new int[] {instrument}),
                    order -> viewed.add(StepTexts.of(order)));
            if (round % 4 == 3) {
                shard.engine.beginCheckpoint();
            }
            for (int i = 0; i < 40; i++) {
                RandomInputs.Entry entry = inputs.next();
                shard.apply(entry.timeMicros(), entry.input());
                view.advance(i % 2);
            }
            view.advance(Integer.MAX_VALUE);
            assertThat(viewed.stream().sorted().toList())
                    .as("a view that was read amid trading")
                    .isEqualTo(before);
            shard.assertSameOrders(instrument);
            assertThat(shard.engine
                            .state
                            .books
                            .dueEntries(shard.reference.nowMicros(), 0, new SplittableRandom(0))
                            .contains(new MarketControl.Tick(instrument)))
                    .isEqualTo(shard.reference.market(instrument).isTickDue());
        }
        assertThat(shard.engine.checkpointsLoaded).isGreaterThan(10);
    }

    private static void playCasesIn(Path folder) throws IOException {
        int checked = 0;
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".txt")).toList()) {
                String[] cases = ("\n" + Files.readString(file)).split("\ncase ", -1);
                for (int i = 1; i < cases.length; i++, checked++) {
                    play(cases[i].lines().filter(line -> !line.isBlank()).toList());
                }
            }
        }
        assertThat(checked).isGreaterThan(30);
    }

    private static void play(List<String> lines) {
        var shard = new ComparedShard();
        var script = new Script(shard.reference, shard::apply);
        for (String line : lines.subList(1, lines.size())) {
            shard.engine.beginCheckpoint();
            String[] parts = line.split("=>", -1);
            String happened = script.play(parts[0]);
            if (parts.length > 1) {
                assertThat(happened).as("%s: %s", lines.get(0), parts[0]).isEqualTo(parts[1].trim());
            }
            shard.assertSameOrders(1);
        }
    }

    private static Stream<String[]> rows(String file) throws IOException {
        return Files.readAllLines(MARKET_DATA.resolve(file)).stream().skip(1).map(line -> line.split(",", -1));
    }
}
