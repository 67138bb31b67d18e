package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.agrona.BitUtil;

/** History's folder, with the files that are open in it and the tasks that use them, so that all can be ended at once. */
final class Storage {
    final Loop loop;
    final Disk disk;
    final HistorySettings settings;

    private final List<DiskFile> openFiles = Collections.synchronizedList(new ArrayList<>());
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private final AtomicLong namesMade = new AtomicLong();
    private volatile boolean closed;

    Storage(Loop loop, Disk disk, HistorySettings settings) {
        this.loop = loop;
        this.disk = disk;
        this.settings = settings;
    }

    DiskFile open(String name) {
        DiskFile file = disk.open(name);
        openFiles.add(file);
        return file;
    }

    /** A name that no file has had since opening, so that deleting a damaged file can't hit its successor. */
    String freshName(String stem) {
        List<String> taken = disk.list();
        String name;
        do {
            name = stem + "-" + namesMade.incrementAndGet();
        } while (taken.contains(name));
        return name;
    }

    void close(DiskFile file) {
        openFiles.remove(file);
        file.close();
    }

    IoBuffer allocate(int capacity) {
        return new IoBuffer(disk.allocateAligned(BitUtil.align(capacity, Disk.BLOCK_SIZE)), capacity);
    }

    boolean isClosed() {
        return closed;
    }

    /** Runs a helper thread's task, unless history has been closed. */
    void runIfOpen(Runnable task) {
        closing.readLock().lock();
        try {
            if (!closed) {
                task.run();
            }
        } finally {
            closing.readLock().unlock();
        }
    }

    /** Waits for the tasks that are running, and closes every file. */
    void closeAll() {
        closed = true;
        closing.writeLock().lock();
        try {
            openFiles.forEach(DiskFile::close);
            openFiles.clear();
        } finally {
            closing.writeLock().unlock();
        }
    }
}
