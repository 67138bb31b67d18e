package halyard.fakeruntime;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileIdentity;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Names for files, and the changes to them that a power cut could still undo. */
final class FakeFolder implements Disk {
    private final Device device;
    private final TreeMap<String, FakeFolder> folders = new TreeMap<>();
    private final TreeMap<String, Inode> files = new TreeMap<>();
    private final TreeMap<String, Inode> durable = new TreeMap<>();
    private final List<Consumer<Map<String, Inode>>> unsynced = new ArrayList<>();
    private byte[] memory = new byte[MACHINE_MEMORY_SIZE];

    private boolean away;

    FakeFolder(Device device) {
        this.device = device;
    }

    @Override
    public DiskFile open(String name) {
        requireHere();
        return new FakeFile(device, name, findOrCreate(name), false);
    }

    @Override
    public DiskFile openWriteThrough(String name) {
        return new FakeFile(device, name, findOrCreate(name), true);
    }

    @Override
    public List<String> list() {
        requireHere();
        return List.copyOf(files.keySet());
    }

    @Override
    public void delete(String name) {
        requireHere();
        if (files.containsKey(name)) {
            change(names -> names.remove(name));
        }
    }

    @Override
    public void rename(String from, String to) {
        requireHere();
        if (!files.containsKey(from)) {
            throw new UncheckedIOException(new NoSuchFileException(from));
        }
        change(names -> names.put(to, names.remove(from)));
    }

    @Override
    public void syncFolder() {
        requireHere();
        device.beforeSync();
        keepChanges(unsynced.size());
    }

    @Override
    public Disk folder(String name) {
        return child(name);
    }

    @Override
    public long freeBytes() {
        return device.freeBytes();
    }

    @Override
    public FileIdentity identityOf(String name) {
        return new FileIdentity(0, Objects.requireNonNull(files.get(name)).birth);
    }

    @Override
    public ByteBuffer machineMemory() {
        return ByteBuffer.wrap(memory);
    }

    @Override
    public ByteBuffer allocateAligned(int capacity) {
        return FakeFile.allocateAligned(capacity);
    }

    void setAway(boolean away) {
        this.away = away;
    }

    private void requireHere() {
        if (away) {
            throw Device.failure("the folder's storage is not mounted");
        }
    }

    long usedBytes() {
        long bytes = 0;
        for (Inode file : files.values()) {
            bytes += file.size();
        }
        for (FakeFolder folder : folders.values()) {
            bytes += folder.usedBytes();
        }
        return bytes;
    }

    /** Adds the files here and below, by their paths. */
    void collect(String prefix, Map<String, Inode> into) {
        files.forEach((name, file) -> into.put(prefix + name, file));
        folders.forEach((name, folder) -> folder.collect(prefix + name + "/", into));
    }

    void losePower() {
        memory = new byte[MACHINE_MEMORY_SIZE];
        keepChanges(device.dice.nextInt(unsynced.size() + 1));
        files.clear();
        files.putAll(durable);
        files.values().forEach(file -> file.losePower(device.dice));
        folders.values().forEach(FakeFolder::losePower);
    }

    void wipe() {
        files.clear();
        durable.clear();
        unsynced.clear();
        folders.values().forEach(FakeFolder::wipe);
    }

    void copyFrom(FakeFolder source) {
        source.files.forEach((name, file) -> files.put(name, file.copy()));
        durable.putAll(files);
        source.folders.forEach((name, folder) -> child(name).copyFrom(folder));
    }

    void loseMemory() {
        memory = new byte[MACHINE_MEMORY_SIZE];
        folders.values().forEach(FakeFolder::loseMemory);
    }

    void copyMemoryFrom(FakeFolder source) {
        memory = source.memory.clone();
        source.folders.forEach((name, folder) -> child(name).copyMemoryFrom(folder));
    }

    private FakeFolder child(String name) {
        return folders.computeIfAbsent(name, absent -> new FakeFolder(device));
    }

    private Inode findOrCreate(String name) {
        Inode found = files.get(name);
        if (found != null) {
            return found;
        }
        var created = new Inode(++device.filesMade);
        change(names -> names.put(name, created));
        return created;
    }

    private void change(Consumer<Map<String, Inode>> change) {
        device.beforeChange();
        change.accept(files);
        unsynced.add(change);
    }

    private void keepChanges(int count) {
        unsynced.subList(0, count).forEach(change -> change.accept(durable));
        unsynced.clear();
    }
}
