package halyard.fakeruntime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FakeDiskTest {
    private static final int TRIES = 300;

    private final FakeWorld world = new FakeWorld(1);
    private final FakeDisk disk = world.newDisk();

    /** A sector for each character, filled with it. */
    private ByteBuffer sectors(String letters) {
        ByteBuffer bytes = disk.allocateAligned(letters.length() * Inode.SECTOR);
        while (bytes.hasRemaining()) {
            bytes.put((byte) letters.charAt(bytes.position() / Inode.SECTOR));
        }
        return bytes.flip();
    }

    private String read(Disk folder, String name) {
        ByteBuffer bytes = ByteBuffer.allocate(1 << 14);
        int length = folder.open(name).read(0, bytes);
        var letters = new StringBuilder();
        for (int at = 0; at < length; at += Inode.SECTOR) {
            letters.append((char) bytes.get(at));
        }
        assertThat(bytes.flip()).isEqualTo(sectors(letters.toString()));
        return letters.toString().replace('\0', '0');
    }

    private DiskFile durableFile(Disk folder, String letters) {
        DiskFile file = folder.open("f");
        file.truncate(0);
        file.write(0, sectors(letters));
        file.sync();
        folder.syncFolder();
        return file;
    }

    @Test
    void powerLossKeepsWhatWasSyncedAndAnySubsetOfTheRest() {
        Set<String> endings = new HashSet<>();
        for (int i = 0; i < TRIES; i++) {
            durableFile(disk.folder("sub"), "ab").write(Inode.SECTOR, sectors("XY"));
            disk.losePower();
            endings.add(read(disk.folder("sub"), "f"));
        }
        assertThat(endings).containsExactlyInAnyOrder("ab", "aX", "ab0", "aX0", "abY", "aXY");
    }

    @Test
    void powerLossKeepsAPrefixOfFolderChanges() {
        Set<List<String>> endings = new HashSet<>();
        for (int i = 0; i < TRIES; i++) {
            disk.wipe();
            durableFile(disk, "a");
            disk.open("new").sync();
            disk.rename("new", "g");
            disk.delete("f");
            disk.losePower();
            endings.add(disk.list());
        }
        assertThat(endings)
                .containsExactlyInAnyOrder(List.of("f"), List.of("f", "new"), List.of("f", "g"), List.of("g"));
    }

    @Test
    void anArmedCutTearsAWriteThroughWriteAndKillsTheLoop() {
        Set<String> endings = new HashSet<>();
        List<String> cuts = new ArrayList<>();
        for (int i = 0; i < TRIES; i++) {
            durableFile(disk, "a".repeat(8));
            DiskFile file = disk.openWriteThrough("f");
            FakeLoop loop = world.newLoop("node", 0);
            disk.armPowerCut(1, () -> cuts.add("cut"));
            loop.worker("w")
                    .run(
                            () -> {
                                file.write(0, sectors("b".repeat(8)));
                                file.write(0, sectors("c".repeat(8)));
                            },
                            () -> cuts.add("survived"));
            world.runFor(Peer.MS);
            assertThat(loop.isAlive()).isFalse();
            endings.add(read(disk, "f"));
        }
        assertThat(cuts).hasSize(TRIES).containsOnly("cut");
        assertThat(endings).hasSizeGreaterThan(20).allMatch(ending -> ending.matches("[bc]{8}"));
    }

    @Test
    void handlesFollowTheirFileAndTruncatedBytesStayGone() {
        DiskFile file = durableFile(disk, "abc");
        disk.rename("f", "g");
        file.truncate(Inode.SECTOR);
        file.write(2 * Inode.SECTOR, sectors("z"));
        assertThat(read(disk, "g")).isEqualTo("a0z");
        disk.losePower();
        assertThatThrownBy(file::size).isInstanceOf(Crash.class);
    }

    @Test
    void aCopyBringsBackAnOldDiskWithoutLaterDamage() {
        durableFile(disk.folder("sub"), "old");
        FakeDisk copy = disk.copy();
        assertThat(disk.flipRandomBit(path -> true)).isEqualTo("sub/f");
        disk.losePower();
        ByteBuffer damaged = ByteBuffer.allocate(3 * Inode.SECTOR);
        disk.folder("sub").open("f").read(0, damaged);
        assertThat(damaged.flip()).isNotEqualTo(sectors("old"));
        durableFile(disk, "new");
        disk.restore(copy);
        disk.losePower();
        assertThat(disk.paths()).containsExactly("sub/f");
        assertThat(read(disk.folder("sub"), "f")).isEqualTo("old");
    }

    @Test
    void writesAndSyncsFailOnceOrWhileTheDiskIsFull() {
        DiskFile file = durableFile(disk, "a");
        disk.failNextWrite();
        assertThatThrownBy(() -> file.write(0, sectors("x"))).isInstanceOf(UncheckedIOException.class);
        disk.failNextSync();
        assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
        disk.setFreeBytes(Inode.SECTOR);
        assertThatThrownBy(() -> file.write(0, sectors("xyz"))).hasMessageContaining("No space");
        file.write(Inode.SECTOR, sectors("b"));
        file.sync();
        assertThat(read(disk, "f")).isEqualTo("ab");
        assertThat(disk.freeBytes()).isZero();
        disk.delete("f");
        assertThat(disk.freeBytes()).isEqualTo(2 * Inode.SECTOR);
    }

    @Test
    void writeThroughNeedsAlignment() {
        DiskFile file = disk.openWriteThrough("f");
        assertThatThrownBy(() -> file.write(Inode.SECTOR, sectors("12345678"))).hasMessageContaining("aligned");
        assertThatThrownBy(() -> file.write(0, sectors("1234567"))).hasMessageContaining("aligned");
        assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(Disk.BLOCK_SIZE)))
                .hasMessageContaining("aligned");
    }
}
