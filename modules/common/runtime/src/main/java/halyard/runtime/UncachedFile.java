package halyard.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Path;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;

/** A file of a {@link FileDisk} that is only read, with direct I/O. */
final class UncachedFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;

    UncachedFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    @Override
    public long size() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw FileDisk.failure("measure", path, e);
        }
    }

    @Override
    public int read(long position, ByteBuffer into) {
        try {
            return into.isDirect() && ChannelFile.isAligned(position, into)
                    ? Math.max(0, channel.read(into, position))
                    : readUnaligned(position, into);
        } catch (IOException e) {
            throw FileDisk.failure("read", path, e);
        }
    }

    @Override
    public void write(long position, ByteBuffer from) {
        throw new NonWritableChannelException();
    }

    @Override
    public void truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public void sync() {}

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw FileDisk.failure("close", path, e);
        }
    }

    /** Java 17 fails to free the aligned memory that it would take for a heap buffer. */
    private int readUnaligned(long position, ByteBuffer into) throws IOException {
        int skipped = (int) (position % Disk.BLOCK_SIZE);
        ByteBuffer memory =
                ByteBuffer.allocateDirect(BitUtil.align(skipped + into.remaining(), Disk.BLOCK_SIZE) + Disk.BLOCK_SIZE);
        try {
            ByteBuffer blocks = memory.alignedSlice(Disk.BLOCK_SIZE);
            int length = Math.max(0, Math.min(into.remaining(), channel.read(blocks, position - skipped) - skipped));
            into.put(blocks.slice(skipped, length));
            return length;
        } finally {
            BufferUtil.free(memory);
        }
    }
}
