package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
final class MachineMemoryTest {
    private final Path data;
    private final MachineMemory memory;
    private final Path folder;

    static final class OnTmpfs implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "junit");
        }
    }

    MachineMemoryTest(@TempDir Path data, @TempDir(factory = OnTmpfs.class) Path tmpfs) {
        this.data = data;
        memory = new MachineMemory(tmpfs);
        folder = data.resolve("node/journal");
    }

    @BeforeEach
    void remember() throws IOException {
        memory.map(Files.createDirectories(folder)).putLong(0, 42);
    }

    @Test
    void aFolderFindsItsOwnByAnyPathAndNoOtherDoes() throws IOException {
        assertThat(read(Files.createSymbolicLink(data.resolve("link"), folder))).isEqualTo(42);
        assertThat(read(Files.createDirectory(data.resolve("other")))).isZero();
        assertThat(read(folder)).isEqualTo(42);
    }

    @Test
    void aCopyInTheFoldersPlaceHasNone() throws IOException {
        Path copy = Files.copy(folder, data.resolve("copy"));
        Files.delete(folder);

        assertThat(read(Files.move(copy, folder))).isZero();
    }

    @Test
    void oneFromAnotherBootIsNotUsed() throws IOException {
        Path file = files().get(0);
        byte[] bytes = Files.readAllBytes(file);
        byte[] boot = "00000000".getBytes(StandardCharsets.UTF_8);
        System.arraycopy(boot, 0, bytes, Disk.MACHINE_MEMORY_SIZE, boot.length);
        Files.write(file, bytes);

        assertThat(read(folder)).isZero();
    }

    @Test
    void aNodeFindsWhatItsLastProcessLeftUntilThePowerIsCut() throws IOException {
        try (NodeMemory first = memory.take("gateway", data.resolve("gateway"))) {
            first.bytes().putLong(8, 7);
        }
        try (NodeMemory next = memory.take("gateway", data.resolve("gateway"))) {
            assertThat(next.bytes().getLong(8)).isEqualTo(7);
        }

        memory.forget(data);

        try (NodeMemory later = memory.take("gateway", data.resolve("gateway"))) {
            assertThat(later.bytes().getLong(8)).isZero();
        }
    }

    @Test
    void aNodeGetsNoMemoryThatIsInUse() throws IOException {
        try (NodeMemory first = memory.take("gateway", data)) {
            first.bytes().putLong(0, 7);

            assertThatThrownBy(() -> memory.take("gateway", data)).hasMessageContaining("another process of its name");
            assertThat(first.bytes().getLong(0)).isEqualTo(7);
        }
    }

    @Test
    void forgettingTakesOnlyWhatIsBelowThePath() throws IOException {
        Path neighbour = Files.createDirectory(data.resolve("node-2"));
        memory.map(neighbour).putLong(0, 7);

        memory.forget(data.resolve("node"));

        assertThat(read(folder)).isZero();
        assertThat(read(neighbour)).isEqualTo(7);
    }

    @Test
    void thatOfAFolderWhichAnotherContainerCannotSeeIsLeftAlone() throws IOException {
        Path other = Files.createDirectory(data.resolve("other"));
        Path hidden = Files.move(folder, data.resolve("hidden"));

        memory.map(other);
        memory.forget(other);

        assertThat(read(Files.move(hidden, folder))).isEqualTo(42);
    }

    @Test
    void aPlaceThatOthersCouldHaveWrittenToIsRefused() throws IOException {
        Path home = memory.ownFolder();
        Files.setPosixFilePermissions(home, PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThatThrownBy(() -> memory.map(folder)).hasMessageContaining("not a folder of this user's alone");

        Files.setPosixFilePermissions(home, PosixFilePermissions.fromString("rwx------"));
        Files.createSymbolicLink(home, Files.move(home, home.resolveSibling("elsewhere")));
        assertThatThrownBy(() -> memory.map(folder)).hasMessageContaining("not a folder of this user's alone");
    }

    private long read(Path of) throws IOException {
        return memory.map(of).getLong(0);
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> listed = Files.list(memory.ownFolder())) {
            return listed.toList();
        }
    }
}
