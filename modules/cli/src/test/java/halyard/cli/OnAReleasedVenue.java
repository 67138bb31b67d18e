package halyard.cli;

import halyard.testbed.ClusterPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** For tests on a venue that a release's own processes wrote, and whose engines were killed under load. */
@Timeout(300)
abstract class OnAReleasedVenue {
    private static final Pattern STORED_PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:|\"port\" : )636(\\d\\d)");

    @TempDir
    Path folder = Path.of("");

    @AfterEach
    void stop() {
        run("down");
    }

    /** Moves it to free ports. Credentials name their node's address, so {@code up} is left to make new ones. */
    void unpack(String release) throws IOException {
        unzip(Path.of("src/test/releases", release + ".zip"), folder);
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

    Run run(String words) {
        return Run.of(Stream.concat(Arrays.stream(words.split(" ")), Stream.of("--dir", folder))
                .toArray());
    }
}
