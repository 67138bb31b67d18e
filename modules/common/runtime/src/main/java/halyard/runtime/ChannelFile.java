package halyard.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** An open file of a {@link FileDisk}. Reads need no alignment. */
final class ChannelFile implements DiskFile {
    private static final int WRITE_ONLY_AND_NOT_INHERITED = 0x80001;

    private final Path path;
    private final FileChannel cached;
    private final @Nullable FileChannel writeThrough;

    private final boolean durable;
    private final Trickle trickle;
    private final WriteGap gap = new WriteGap();

    ChannelFile(Path path, FileChannel cached, @Nullable FileChannel writeThrough, boolean durable) {
        this.durable = durable;
        this.path = path;
        trickle = new Trickle(path);
        this.cached = cached;
        this.writeThrough = writeThrough;
    }

    @Override
    public long size() {
        try {
            return cached.size();
        } catch (IOException e) {
            throw FileDisk.failure("measure", path, e);
        }
    }

    @Override
    public int read(long position, ByteBuffer into) {
        try {
            int total = 0;
            if (writeThrough != null && into.isDirect() && isAligned(position, into)) {
                // The page cache's read-ahead could race with a write that passes it by, and keep the old bytes.
                total = Math.max(0, writeThrough.read(into, position));
            }
            while (into.hasRemaining()) {
                int count = cached.read(into, position + total);
                if (count < 0) {
                    break;
                }
                total += count;
            }
            return total;
        } catch (IOException e) {
            throw FileDisk.failure("read", path, e);
        }
    }

    @Override
    public void write(long position, ByteBuffer from) {
        try {
            if (writeThrough != null) {
                requireAligned(position, from);
                writeAll(writeThrough, position, from);
            } else if (durable) {
                trickle.write(from, (piece, written) -> cached.write(piece, position + written));
            } else {
                writeAll(cached, position, from);
            }
        } catch (IOException e) {
            throw FileDisk.failure("write", path, e);
        }
    }

    @Override
    public void pace(long gapNs) {
        gap.await(gapNs);
    }

    private static void writeAll(FileChannel channel, long position, ByteBuffer from) throws IOException {
        for (long next = position; from.hasRemaining(); ) {
            next += channel.write(from, next);
        }
    }

    /** Checked here so that a mistake shows on every file system, not only on those that take O_DIRECT. */
    private void requireAligned(long position, ByteBuffer from) {
        if (!isAligned(position, from)) {
            throw new IllegalArgumentException("a write of " + from.remaining() + " bytes at " + position + " to "
                    + path + " is not aligned to " + Disk.BLOCK_SIZE + " in position, length and memory");
        }
    }

    static boolean isAligned(long position, ByteBuffer bytes) {
        return position % Disk.BLOCK_SIZE == 0
                && bytes.remaining() % Disk.BLOCK_SIZE == 0
                && (!bytes.isDirect() || bytes.alignmentOffset(bytes.position(), Disk.BLOCK_SIZE) == 0);
    }

    @Override
    public void truncate(long size) {
        try {
            cached.truncate(size);
        } catch (IOException e) {
            throw FileDisk.failure("truncate", path, e);
        }
    }

    @Override
    public boolean reserve(long size) {
        int descriptor = Linux.call("open", path.toString(), WRITE_ONLY_AND_NOT_INHERITED);
        if (descriptor == Linux.FAILED) {
            return false;
        }
        boolean reserved = Linux.call("fallocate", descriptor, 0, 0L, size) == 0;
        Linux.call("close", descriptor);
        sync();
        return reserved;
    }

    @Override
    public void sync() {
        try {
            if (durable) {
                cached.force(false);
            }
        } catch (IOException e) {
            throw FileDisk.failure("sync", path, e);
        }
    }

    @Override
    public void close() {
        trickle.close();
        try (cached) {
            if (writeThrough != null) {
                writeThrough.close();
            }
        } catch (IOException e) {
            throw FileDisk.failure("close", path, e);
        }
    }
}
