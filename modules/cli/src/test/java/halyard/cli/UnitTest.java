package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shipped systemd unit. */
class UnitTest {
    @Test
    void itWaitsForTheDataAndTheManualsArchiveAndMayWriteToThat() throws IOException {
        Matcher example =
                Pattern.compile("archive = \"(.*?)\"").matcher(Files.readString(Path.of("../../docs/archive.md")));
        assertThat(example.find()).isTrue();

        assertThat(valuesOf("StateDirectory")).map(name -> "/var/lib/" + name).contains(example.group(1));
        assertThat(valuesOf("RequiresMountsFor")).contains("/var/lib/halyard/data/%i", example.group(1));
    }

    private static List<String> valuesOf(String key) throws IOException {
        return Files.readAllLines(Path.of("src/release/halyard@.service")).stream()
                .filter(line -> line.startsWith(key + "="))
                .flatMap(line -> Stream.of(line.substring(key.length() + 1).split(" ")))
                .toList();
    }
}
