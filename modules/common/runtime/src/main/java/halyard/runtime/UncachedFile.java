package halyard.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Path;
import org.agrona.BitUtil;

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
            if (ChannelFile.isAligned(position, into)) {
                return Math.max(0, channel.read(into, position));
            }
            int skipped = (int) (position % Disk.BLOCK_SIZE);
            var blocks = ByteBuffer.allocate(BitUtil.align(skipped + into.remaining(), Disk.BLOCK_SIZE));
            int length = Math.max(0, Math.min(into.remaining(), channel.read(blocks, position - skipped) - skipped));
            into.put(blocks.array(), skipped, length);
            return length;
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
}
