package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** History's folder, with the files that are open in it. */
class Folder {
    final Disk disk;
    final HistorySettings settings;

    private final List<DiskFile> openFiles = Collections.synchronizedList(new ArrayList<>());
    private volatile @Nullable Disk archive;

    Folder(Disk disk, HistorySettings settings) {
        this.disk = disk;
        this.settings = settings;
    }

    DiskFile open(String name) {
        DiskFile file = disk.open(name);
        openFiles.add(file);
        return file;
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
