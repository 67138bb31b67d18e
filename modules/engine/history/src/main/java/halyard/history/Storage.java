package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;

/** A running replica's folder, with the tasks that use its files, so that all can be ended at once. */
final class Storage extends Folder {
    final Loop loop;
    final List<Lane> archiveLanes = new ArrayList<>();
    volatile BooleanSupplier isOverBudget = () -> false;

    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private final AtomicLong namesMade = new AtomicLong();
    private Set<String> taken = Set.of();
    private volatile boolean closed;

    Storage(Loop loop, Disk disk, HistorySettings settings, long owner) {
        super(disk, settings, owner);
        this.loop = loop;
    }

    /** At start-up: the names that {@link #freshName} must not give. */
    void avoidNames(List<String> names) {
        taken = Set.copyOf(names);
    }

    /** A name that no file has had since opening, so that deleting a damaged file can't hit its successor. */
    String freshName(String stem) {
        String name;
        do {
            name = stem + "-" + namesMade.incrementAndGet();
        } while (taken.contains(name));
        return name;
    }

    /** See {@link History#overflowWhile}. */
    IoBuffer allocateForTail(int capacity) {
        return isOverBudget.getAsBoolean() ? new IoBuffer(disk.mapScratch(capacity), capacity) : allocate(capacity);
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
    @Override
    void closeAll() {
        closed = true;
        closing.writeLock().lock();
        try {
            super.closeAll();
        } finally {
            closing.writeLock().unlock();
        }
    }
}
