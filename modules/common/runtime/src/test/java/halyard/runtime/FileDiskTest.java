package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
    private static final int BLOCK = Disk.BLOCK_SIZE;

    @Test
    void aLinkToAFolderIsAFolder(@TempDir Path folder) throws IOException {
        Path target = Files.createDirectory(folder.resolve("target"));

        new FileDisk(Files.createSymbolicLink(folder.resolve("link"), target))
                .open("a")
                .close();

        assertThat(target.resolve("a")).exists();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void uncachedReadsNeedNoAlignment(boolean direct, @TempDir Path folder) {
        Disk disk = new FileDisk(folder, direct);
        try (DiskFile file = disk.open("a")) {
            file.write(BLOCK - 2, text("hello"));
        }

        try (DiskFile file = disk.openUncached("a")) {
            assertThat(read(file, BLOCK - 1, 3)).isEqualTo("ell");
            assertThat(read(file, BLOCK + 1, 100)).isEqualTo("lo");
            assertThat(read(file, BLOCK + 50, 100)).isEmpty();
            assertThat(file.read(0, disk.allocateAligned(2 * BLOCK))).isEqualTo(BLOCK + 3);
            assertThat(file.read(2 * BLOCK, disk.allocateAligned(BLOCK))).isZero();
        }
    }

    @Test
    void aPacedWriterWaitsOutEachGapEvenIfItIsWoken(@TempDir Path folder) {
        try (DiskFile file = new FileDisk(folder).openWriteThrough("a")) {
            long startNs = System.nanoTime();
            for (int write = 0; write < 4; write++) {
                LockSupport.unpark(Thread.currentThread());
                file.pace(10_000_000);
            }

            assertThat(System.nanoTime() - startNs).isGreaterThan(29_000_000);
        }
    }

    @Test
    void aWriteOfManyPiecesLandsWhole(@TempDir Path folder) throws IOException {
        byte[] bytes = new byte[700_001];
        new Random(1).nextBytes(bytes);
        Files.write(folder.resolve("streamed"), new byte[800_000]);

        try (DiskFile file = new FileDisk(folder).open("placed");
                var stream = new TrickledOutput(folder.resolve("streamed"))) {
            file.write(9, ByteBuffer.wrap(bytes, 9, bytes.length - 9));
            file.write(0, ByteBuffer.wrap(bytes, 0, 9));
            stream.write(bytes[0]);
            stream.write(bytes, 1, bytes.length - 1);
        }

        assertThat(folder.resolve("placed")).hasBinaryContent(bytes);
        assertThat(folder.resolve("streamed")).hasBinaryContent(bytes);
    }

    @Test
    void readsStopAtTheEndOfTheFile(@TempDir Path folder) {
        try (DiskFile file = new FileDisk(folder.resolve("new/nested")).open("a")) {
            file.write(2, text("hello"));
            file.sync();
            assertThat(read(file, 4, 100)).isEqualTo("llo");
            assertThat(read(file, 50, 100)).isEmpty();
            file.truncate(5);
            assertThat(file.size()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writeThroughShowsAtOnceInAHandleThatHadCachedTheOldBytes(boolean direct, @TempDir Path folder) {
        Disk disk = new FileDisk(folder, direct);
        ByteBuffer block = disk.allocateAligned(BLOCK);
        try (DiskFile writer = disk.openWriteThrough("a");
                DiskFile reader = disk.open("a")) {
            for (String word : List.of("first", "later")) {
                block.clear().put(text(word)).clear();
                writer.write(BLOCK, block);
                assertThat(read(reader, BLOCK, 5)).isEqualTo(word);
                assertThat(read(writer, BLOCK + 1, 4)).isEqualTo(word.substring(1));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unalignedWriteThroughIsRefused(boolean direct, @TempDir Path folder) {
        Disk disk = new FileDisk(folder, direct);
        ByteBuffer blocks = disk.allocateAligned(2 * BLOCK);
        try (DiskFile file = disk.openWriteThrough("segment")) {
            assertThatThrownBy(() -> file.write(1, blocks)).hasMessageContaining("segment");
            assertThatThrownBy(() -> file.write(0, blocks.slice(0, 100))).hasMessageContaining("not aligned");
            assertThatThrownBy(() -> file.write(0, blocks.slice(8, BLOCK))).hasMessageContaining("not aligned");
            assertThat(file.size()).isZero();
        }
    }

    @Test
    void handlesOutliveRenameAndDelete(@TempDir Path folder) {
        Disk disk = new FileDisk(folder);
        try (DiskFile file = disk.open("b")) {
            file.write(0, text("kept"));
            disk.open("c").close();
            disk.open("a").close();
            disk.folder("inner").open("d").close();
            disk.rename("b", "c");
            disk.syncFolder();
            assertThat(disk.list()).containsExactly("a", "c");
            disk.delete("c");
            disk.delete("absent");
            assertThat(disk.list()).containsExactly("a");
            assertThat(read(file, 0, 4)).isEqualTo("kept");
            assertThat(disk.freeBytes()).isPositive();
        }
    }

    @Test
    void failuresNameTheFile(@TempDir Path folder) {
        Disk disk = new FileDisk(folder);
        DiskFile closed = disk.open("closed");
        closed.close();
        assertThatThrownBy(closed::sync)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(folder.resolve("closed").toString());
        assertThatThrownBy(() -> disk.rename("absent", "b")).hasMessageContaining("absent");
        assertThatThrownBy(() -> disk.open("../outside")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aLockedFolderRefusesThisProcessAndOthersUntilItIsFreed(@TempDir Path folder) throws Exception {
        try (AutoCloseable unused = FileDisk.lock(folder)) {
            assertThatThrownBy(() -> FileDisk.lock(folder)).hasMessageContaining("already in use");
            assertThat(lockInAnotherProcess(folder))
                    .contains("in use by another process (pid "
                            + ProcessHandle.current().pid());
            assertThat(new FileDisk(folder).list()).isEmpty();
        }
        assertThat(lockInAnotherProcess(folder)).contains("locked");
    }

    private static String lockInAnotherProcess(Path folder) throws IOException {
        String java = Paths.get(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Locker.class.getName(), folder.toString())
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    static final class Locker {
        private Locker() {}

        public static void main(String[] arguments) throws Exception {
            FileDisk.lock(Path.of(arguments[0])).close();
            System.out.println("locked");
        }
    }

    private static ByteBuffer text(String text) {
        return StandardCharsets.US_ASCII.encode(text);
    }

    private static String read(DiskFile file, long position, int length) {
        byte[] bytes = new byte[length];
        return new String(bytes, 0, file.read(position, ByteBuffer.wrap(bytes)), StandardCharsets.US_ASCII);
    }
}
