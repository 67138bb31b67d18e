package halyard.fakeruntime;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;

/** An open handle on an {@link Inode}. */
final class FakeFile implements DiskFile {
    /** Heap memory has no address, so aligned memory is known by starting this far into its array. */
    private static final int ALIGNED_ARRAY_OFFSET = 24;

    private final Device device;
    private final String name;
    private final Inode inode;
    private final boolean writeThrough;
    private final int life;
    private boolean closed;

    FakeFile(Device device, String name, Inode inode, boolean writeThrough) {
        this.device = device;
        this.name = name;
        this.inode = inode;
        this.writeThrough = writeThrough;
        life = device.life;
    }

    static ByteBuffer allocateAligned(int capacity) {
        return ByteBuffer.allocate(ALIGNED_ARRAY_OFFSET + capacity).slice(ALIGNED_ARRAY_OFFSET, capacity);
    }

    @Override
    public long size() {
        requireOpen();
        return inode.size();
    }

    @Override
    public int read(long position, ByteBuffer into) {
        requireOpen();
        return inode.read(position, into);
    }

    @Override
    public void write(long position, ByteBuffer from) {
        requireOpen();
        requireAligned(position, from);
        if (device.failsNextWrite) {
            device.failsNextWrite = false;
            throw Device.failure("Input/output error in a write to " + name);
        }
        long end = position + from.remaining();
        if (end > inode.size() && end - inode.size() > device.freeBytes()) {
            throw Device.failure("No space left on device");
        }
        device.beforeChange(() -> inode.write(position, from));
        inode.write(position, from);
        if (writeThrough) {
            if (device.failsNextSync) {
                device.beforeSync();
            }
            inode.sync(position, end);
        }
    }

    @Override
    public void truncate(long size) {
        if (size < size()) {
            device.beforeChange();
            inode.resize(size);
        }
    }

    @Override
    public void sync() {
        requireOpen();
        device.beforeSync();
        inode.sync();
    }

    @Override
    public void close() {
        closed = true;
    }

    private void requireOpen() {
        if (life != device.life) {
            throw new Crash(name + " was opened before the disk lost power or was swapped");
        }
        if (closed) {
            throw Device.failure(name + " is closed");
        }
    }

    private void requireAligned(long position, ByteBuffer buffer) {
        if (writeThrough && (position | buffer.remaining() | memoryOffset(buffer)) % Disk.BLOCK_SIZE != 0) {
            throw new IllegalArgumentException(name + " is write-through, so position " + position + ", length "
                    + buffer.remaining() + " and the memory must all be aligned");
        }
    }

    private static int memoryOffset(ByteBuffer buffer) {
        if (buffer.isDirect()) {
            return buffer.alignmentOffset(buffer.position(), Disk.BLOCK_SIZE);
        }
        return buffer.arrayOffset() + buffer.position() - ALIGNED_ARRAY_OFFSET;
    }
}
