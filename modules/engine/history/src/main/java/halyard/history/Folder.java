package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** History's folder, with the files that are open in it. */
class Folder {
    final Disk disk;
    final HistorySettings settings;

    private final long owner;
    private final Set<DiskFile> openFiles = Collections.synchronizedSet(new LinkedHashSet<>());
    private volatile @Nullable Disk archive;

    Folder(Disk disk, HistorySettings settings) {
        this(disk, settings, 0);
    }

    Folder(Disk disk, HistorySettings settings, long owner) {
        this.owner = owner;
        this.disk = disk;
        this.settings = settings;
    }

    DiskFile open(String name) {
        DiskFile file = disk.open(name);
        openFiles.add(file);
        return file;
    }

    /** Slices are far larger than memory and are read at random, so caching their pages would only push others out. */
    DiskFile openRun(String name) {
        DiskFile file = name.contains(Run.SLICE_INFIX) ? disk.openUncached(name) : disk.open(name);
        openFiles.add(file);
        return file;
    }

    void writeHeader(DiskFile file, long... fields) {
        long[] owned = Arrays.copyOf(fields, FileHeader.OWNER + 1);
        owned[FileHeader.OWNER] = owner;
        FileHeader.write(file, owned);
    }

    /** Null if the file is missing, or its header is damaged. */
    long @Nullable [] readHeader(String name) {
        if (!disk.list().contains(name)) {
            return null;
        }
        try (DiskFile file = disk.open(name)) {
            return FileHeader.read(file, name);
        }
    }

    /** Replaces a file that has only a header, in one step. It takes a sync of the folder to make that durable. */
    void replaceWithHeader(String name, long... fields) {
        try (DiskFile file = disk.open(name + RunWriter.UNFINISHED)) {
            writeHeader(file, fields);
            file.sync();
        }
        disk.rename(name + RunWriter.UNFINISHED, name);
    }

    /**
     * At start-up. Sets aside each file of another venue or shard, whose place is then filled like a lost file's. Those
     * that an earlier release wrote get this owner's mark.
     */
    void claimFiles(Loop loop) {
        for (String name : disk.list()) {
            if (name.startsWith(Disk.SET_ASIDE)) {
                continue;
            }
            try (DiskFile file = disk.open(name)) {
                long[] header = FileHeader.read(file, name);
                if (header == null || header[FileHeader.OWNER] == owner) {
                    continue;
                }
                if (header[FileHeader.OWNER] == 0) {
                    writeHeader(file, header);
                } else {
                    loop.log("history: sets " + name + " aside, since it belongs to another venue or shard");
                    disk.setAside(name);
                }
            }
        }
    }

    /** Blocks, perhaps for long. */
    Disk archive() {
        Disk known = archive;
        if (known == null) {
            known = Archive.of(disk);
            archive = known;
        }
        return known;
    }

    void close(DiskFile file) {
        openFiles.remove(file);
        file.close();
    }

    IoBuffer allocate(int capacity) {
        return new IoBuffer(disk.allocateAligned(BitUtil.align(capacity, Disk.BLOCK_SIZE)), capacity);
    }

    void closeAll() {
        openFiles.forEach(DiskFile::close);
        openFiles.clear();
    }
}
