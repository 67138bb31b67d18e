package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what is done to the index's runs and slices. */
class CountingDisk implements Disk {
    final AtomicLong reads = new AtomicLong();
    final AtomicLong bytesRead = new AtomicLong();
    final AtomicLong bytesWritten = new AtomicLong();

    /** So many of the next reads of the archive fail. */
    final AtomicLong failingReads;

    private final Disk disk;

    CountingDisk(Disk disk) {
        this(disk, new AtomicLong());
    }

    private CountingDisk(Disk disk, AtomicLong failingReads) {
        this.disk = disk;
        this.failingReads = failingReads;
    }

    /** Each read of a run or slice goes through here. */
    int read(DiskFile file, String name, long position, ByteBuffer into) {
        reads.incrementAndGet();
        bytesRead.addAndGet(into.remaining());
        return file.read(position, into);
    }

    @Override
    public DiskFile open(String name) {
        DiskFile file = disk.open(name);
        return name.startsWith(Run.PREFIX) ? new Counted(file, name) : file;
    }

    @Override
    public DiskFile openToRead(String name) {
        if (failingReads.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
            throw new UncheckedIOException(new IOException("cannot read " + name));
        }
        return disk.openToRead(name);
    }

    @Override
    public DiskFile openUncached(String name) {
        return new Counted(disk.openUncached(name), name);
    }

    @Override
    public DiskFile openWriteThrough(String name) {
        return disk.openWriteThrough(name);
    }

    @Override
    public List<String> list() {
        return disk.list();
    }

    @Override
    public void delete(String name) {
        disk.delete(name);
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(from, to);
    }

    @Override
    public void syncFolder() {
        disk.syncFolder();
    }

    @Override
    public Disk folder(String name) {
        return new CountingDisk(disk.folder(name), failingReads);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public ByteBuffer allocateAligned(int capacity) {
        return disk.allocateAligned(capacity);
    }

    private final class Counted implements DiskFile {
        private final DiskFile file;
        private final String name;

        Counted(DiskFile file, String name) {
            this.file = file;
            this.name = name;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public int read(long position, ByteBuffer into) {
            return CountingDisk.this.read(file, name, position, into);
        }

        @Override
        public void write(long position, ByteBuffer from) {
            bytesWritten.addAndGet(from.remaining());
            file.write(position, from);
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        @Override
        public void sync() {
            file.sync();
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
