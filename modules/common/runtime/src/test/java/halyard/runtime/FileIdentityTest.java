package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileIdentityTest {
    @Test
    void itOutlastsChangesToTheFileButNotCopying(@TempDir Path folder) throws Exception {
        Path file = Files.writeString(folder.resolve("file"), "old");
        FileIdentity original = FileIdentity.of(file);
        Thread.sleep(20); // Births are as coarse as the kernel's tick.

        Path changed = change(file);
        Path copy = Files.copy(changed, folder.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);

        assertThat(FileIdentity.of(changed).isSameAs(original)).isTrue();
        assertThat(FileIdentity.of(copy).isSameAs(original)).isFalse();
    }

    @Test
    void aReusedInodeIsAnotherFile() {
        assertThat(new FileIdentity(5, 100).isSameAs(new FileIdentity(5, 200))).isFalse();
        assertThat(new FileIdentity(5, 100).isSameAs(new FileIdentity(5, 0))).isTrue();
    }

    private static Path change(Path file) throws IOException {
        Files.writeString(file, "new");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        return Files.move(file, file.resolveSibling("renamed"));
    }
}
