package halyard.fakeruntime;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileIdentity;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in memory, with faults. It outlives the loops that use it. Faults reach its folders too. */
public final class FakeDisk implements Disk {
    private final FakeWorld world;
    private final Device device;

    FakeDisk(FakeWorld world) {
        this.world = world;
        device = new Device(world);
    }

    /**
     * Keeps a random subset of the unsynced 512-byte sectors, one of each file's unsynced sizes, and a prefix of each
     * folder's unsynced changes, and none of the machine's memory. Kill the disk's loops first: a file that was open now throws {@link Crash}.
     */
    public void losePower() {
        device.losePower();
    }

    /**
     * Lets that many writes, syncs and folder changes pass, and loses power in the middle of the next. Even a
     * write-through write is torn. The call throws {@link Crash}, which kills its loop silently, and {@code then} runs
     * as the world's next event.
     */
    public void armPowerCut(int changesBefore, Runnable then) {
        device.armPowerCut(new Fuse(changesBefore, true), then);
    }

    public void disarmPowerCut() {
        device.armPowerCut(null, () -> {});
    }

    /** A new disk that durably holds what a reader of this one sees now. */
    public FakeDisk copy() {
        var copy = new FakeDisk(world);
        copy.restore(this);
        return copy;
    }

    /** Replaces the contents with those of a {@link #copy}, as a snapshot of the whole device would. */
    public void restore(FakeDisk copy) {
        wipe();
        device.root.copyFrom(copy.device.root);
        device.filesMade = Math.max(device.filesMade, copy.device.filesMade);
    }

    /** The same as cp would do it, with new files. */
    public void restoreFiles(FakeDisk copy) {
        restore(copy);
        filesByPath().values().forEach(file -> file.birth = ++device.filesMade);
    }

    /** Gives this disk's machine the {@link #machineMemory} of another's, which copying and wiping leave alone. */
    public void takeMemoryOf(FakeDisk other) {
        device.root.copyMemoryFrom(other.device.root);
    }

    /** Clears the {@link #machineMemory} alone. */
    public void loseMemory() {
        device.root.loseMemory();
    }

    public void wipe() {
        device.life++;
        device.root.wipe();
    }

    /** The paths of all files, such as {@code journal/0001}, sorted. */
    public List<String> paths() {
        return List.copyOf(filesByPath().keySet());
    }

    public void flipBit(String path, long position, int bit) {
        Inode file = filesByPath().get(path);
        if (file == null || position >= file.size()) {
            throw new IllegalArgumentException(path + " has no byte " + position);
        }
        file.flipBit(position, bit);
    }

    /** Flips a bit in one of the files whose paths pass the test. Returns its path, or null if all are empty. */
    public @Nullable String flipRandomBit(Predicate<String> pathTest) {
        Map<String, Inode> files = filesByPath();
        files.entrySet().removeIf(file -> file.getValue().size() == 0 || !pathTest.test(file.getKey()));
        if (files.isEmpty()) {
            return null;
        }
        Map.Entry<String, Inode> file = List.copyOf(files.entrySet()).get(device.dice.nextInt(files.size()));
        file.getValue().flipBit(device.dice.nextLong(file.getValue().size()), device.dice.nextInt(Byte.SIZE));
        return file.getKey();
    }

    /** The next sync of a file or folder, or the next write-through write, throws and makes nothing durable. */
    public void failNextSync() {
        device.failsNextSync = true;
    }

    /** The next write throws and changes nothing. */
    public void failNextWrite() {
        device.failsNextWrite = true;
    }

    public void disarmFailures() {
        device.failsNextSync = false;
        device.failsNextWrite = false;
    }

    /** While a folder inside a fake disk is away, none of its files can be opened, listed, renamed or deleted. */
    public static void setAway(Disk folder, boolean away) {
        ((FakeFolder) folder).setAway(away);
    }

    /** Writes that grow files by more than this fail. Deleting and truncating give space back. */
    public void setFreeBytes(long bytes) {
        device.capacityBytes = device.root.usedBytes() + bytes;
    }

    @Override
    public DiskFile open(String name) {
        return device.root.open(name);
    }

    @Override
    public DiskFile openWriteThrough(String name) {
        return device.root.openWriteThrough(name);
    }

    @Override
    public List<String> list() {
        return device.root.list();
    }

    @Override
    public void delete(String name) {
        device.root.delete(name);
    }

    @Override
    public void rename(String from, String to) {
        device.root.rename(from, to);
    }

    @Override
    public void syncFolder() {
        device.root.syncFolder();
    }

    @Override
    public Disk folder(String name) {
        return device.root.folder(name);
    }

    @Override
    public long freeBytes() {
        return device.freeBytes();
    }

    @Override
    public FileIdentity identityOf(String name) {
        return device.root.identityOf(name);
    }

    @Override
    public ByteBuffer machineMemory() {
        return device.root.machineMemory();
    }

    @Override
    public ByteBuffer allocateAligned(int capacity) {
        return device.root.allocateAligned(capacity);
    }

    private Map<String, Inode> filesByPath() {
        Map<String, Inode> files = new TreeMap<>();
        device.root.collect("", files);
        return files;
    }

    /** Overwrites a file of the top folder with zeros. */
    public void erase(String name) {
        try (DiskFile file = open(name)) {
            file.write(0, ByteBuffer.allocate((int) file.size()));
            file.sync();
        }
    }
}
