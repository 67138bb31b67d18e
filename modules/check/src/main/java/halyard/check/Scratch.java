package halyard.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Keeps chunks of bytes until they are taken back: on the heap up to a budget, and then in a temporary file. */
final class Scratch implements AutoCloseable {
    /** Either the bytes themselves, or where they are in the file. */
    static final class Chunk {
        private final byte @Nullable [] bytes;
        private final long offset;
        final int length;

        private Chunk(byte @Nullable [] bytes, long offset, int length) {
            this.bytes = bytes;
            this.offset = offset;
            this.length = length;
        }
    }

    private final Path folder;
    private final AtomicLong budget;
    private final AtomicLong fileLength = new AtomicLong();
    private @Nullable FileChannel file;

    Scratch(Path folder, long memoryBytes) {
        this.folder = folder;
        budget = new AtomicLong(memoryBytes);
    }

    Chunk keep(byte[] bytes, int length) {
        if (budget.addAndGet(-length) >= 0) {
            return new Chunk(Arrays.copyOf(bytes, length), 0, length);
        }
        budget.addAndGet(length);
        long offset = fileLength.getAndAdd(length);
        try {
            for (ByteBuffer rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
                file().write(rest, offset + rest.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the check needs temporary space in " + folder + ": " + e.getMessage(), e);
        }
        return new Chunk(null, offset, length);
    }

    void take(Chunk chunk, byte[] target, int targetOffset) {
        if (chunk.bytes != null) {
            System.arraycopy(chunk.bytes, 0, target, targetOffset, chunk.length);
            budget.addAndGet(chunk.length);
        } else if (!FileReads.fill(
                Objects.requireNonNull(file), chunk.offset, ByteBuffer.wrap(target, targetOffset, chunk.length))) {
            throw new IllegalStateException("the check's temporary file was cut short");
        }
    }

    @Override
    public synchronized void close() {
        CloseHelper.close(file);
    }

    private synchronized FileChannel file() throws IOException {
        if (file == null) {
            Path path = Files.isWritable(folder)
                    ? Files.createTempFile(folder, "halyard-check", ".tmp")
                    : Files.createTempFile("halyard-check", ".tmp");
            file = FileChannel.open(
                    path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
        }
        return file;
    }
}
