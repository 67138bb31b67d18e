package halyard.node;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFolderTest {
    @TempDir
    Path shared = Path.of("");

    @Test
    void aWarmUpDeletesItsKindsLeftoversButNothingThatALinkLeadsTo() throws IOException {
        Path data = Files.createDirectory(shared.resolve("data"));
        Path journal = Files.writeString(data.resolve("journal"), "acked");
        Path strangers = folder("halyard-warm-up-999999999-1", "rwxrwxrwx", data);
        Path leftover = folder("halyard-warm-up-999999999-2", "rwx------", data);
        Path link = Files.createSymbolicLink(shared.resolve("halyard-warm-up-999999999-3"), data);

        String usual = System.setProperty("java.io.tmpdir", shared.toString());
        try (var scratch = ScratchVenue.start(Security.NONE, Set.of())) {
            Files.createSymbolicLink(scratch.folder().resolve("link"), data);
        } finally {
            System.setProperty("java.io.tmpdir", usual);
        }

        assertThat(journal).hasContent("acked");
        assertThat(leftover).doesNotExist();
        try (var left = Files.list(shared)) {
            assertThat(left).containsExactlyInAnyOrder(data, strangers, link);
        }
    }

    @Test
    void aFolderThatIsInUseOrThatNoNodeMadeStays() throws IOException {
        Path unmarked = Files.createTempDirectory(shared, "halyard-warm-up-");
        try (var first = new ScratchFolder(shared);
                var second = new ScratchFolder(shared)) {
            assertThat(first.path()).exists().isNotEqualTo(second.path());
            assertThat(unmarked).exists();
        }
    }

    private Path folder(String name, String mode, Path linked) throws IOException {
        Path folder = Files.createDirectory(shared.resolve(name));
        Files.createFile(folder.resolve("in-use"));
        Files.createSymbolicLink(folder.resolve("link"), linked);
        return Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString(mode));
    }
}
