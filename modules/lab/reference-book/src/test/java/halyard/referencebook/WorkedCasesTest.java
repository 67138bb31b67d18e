package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class WorkedCasesTest {
    static final Path MARKET_DATA = Path.of(System.getProperty("halyard.root", "../../.."), "../shared/data/market");

    @TestFactory
    List<DynamicTest> ourCases() throws IOException {
        return casesIn(Path.of("src/test/cases"));
    }

    /** Examples that Deutsche Börse, Binance and Deribit publish, and those of a separate model of the rules. */
    @TestFactory
    List<DynamicTest> publishedAndDerivedCases() throws IOException {
        assumeTrue(Files.isDirectory(MARKET_DATA), "the recorded data is absent");
        return casesIn(MARKET_DATA);
    }

    private static List<DynamicTest> casesIn(Path folder) throws IOException {
        var tests = new ArrayList<DynamicTest>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".txt"))
                    .sorted()
                    .toList()) {
                Stream.of(("\n" + Files.readString(file)).split("\ncase ", -1))
                        .skip(1)
                        .map(text ->
                                text.lines().filter(line -> !line.isBlank()).toList())
                        .forEach(lines -> tests.add(dynamicTest(lines.get(0), () -> play(lines))));
            }
        }
        assertThat(tests).isNotEmpty();
        return tests;
    }

    private static void play(List<String> lines) {
        assertThat(lines).anyMatch(line -> line.contains("=>"));
        var script = new Script();
        for (String line : lines.subList(1, lines.size())) {
            String[] parts = line.split("=>", -1);
            String happened = script.play(parts[0]);
            if (parts.length > 1) {
                assertThat(happened).as("%s: %s", lines.get(0), parts[0]).isEqualTo(parts[1].trim());
            }
        }
    }
}
