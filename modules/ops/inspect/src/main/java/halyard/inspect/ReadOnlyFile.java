package halyard.inspect;

import com.sun.nio.file.ExtendedOpenOption;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/** An open file of a {@link ReadOnlyDisk}. */
final class ReadOnlyFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;
    private final Consumer<ReadOnlyFile> onClose;

    /** Reads that pass the page cache by must be aligned. */
    ReadOnlyFile(Path path, boolean passesCache, Consumer<ReadOnlyFile> onClose) {
        this.path = path;
        this.onClose = onClose;
        try {
            channel = passesCache ? openDirect(path) : FileChannel.open(path, StandardOpenOption.READ);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static UnsupportedOperationException refusal(Path path) {
        return new UnsupportedOperationException(path + " is open only for reading");
    }

    /** Whether a failure is only that a running replica has deleted or renamed the file since it was listed. */
    static boolean isGone(UncheckedIOException failure) {
        return failure.getCause() instanceof NoSuchFileException;
    }

    @Override
    public long size() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot measure " + path, e);
        }
    }

    @Override
    public int read(long position, ByteBuffer into) {
        long size = size();
        int total = 0;
        try {
            // Stopping at the size spares a direct read an unaligned second try.
            for (int count = 0; count >= 0 && into.hasRemaining() && position + total < size; ) {
                count = channel.read(into, position + total);
                total += Math.max(0, count);
            }
            return total;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        }
    }

    @Override
    public void write(long position, ByteBuffer from) {
        throw refusal(path);
    }

    @Override
    public void truncate(long size) {
        throw refusal(path);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {
        onClose.accept(this);
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + path, e);
        }
    }

    private static FileChannel openDirect(Path path) throws IOException {
        try {
            if (Disk.BLOCK_SIZE % Files.getFileStore(path).getBlockSize() == 0) {
                return FileChannel.open(path, StandardOpenOption.READ, ExtendedOpenOption.DIRECT);
            }
        } catch (IOException | UnsupportedOperationException refused) {
            // Then the replica writes through the cache too. Any other cause will show again below.
        }
        return FileChannel.open(path, StandardOpenOption.READ);
    }
}
