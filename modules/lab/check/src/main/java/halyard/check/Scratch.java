package halyard.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Keeps chunks of bytes, compressed, until they are taken back: on the heap up to a budget, and then in a temporary file. */
final class Scratch implements AutoCloseable {
    /** Either the bytes themselves, or where they are in the file. */
    static final class Chunk {
        private final byte @Nullable [] bytes;
        private final long offset;
        private final int length;

        private Chunk(byte @Nullable [] bytes, long offset, int length) {
            this.bytes = bytes;
            this.offset = offset;
            this.length = length;
        }
    }

    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private final Path folder;
    private final AtomicLong budget;
    private final AtomicLong fileLength = new AtomicLong();
    private @Nullable FileChannel file;

    Scratch(Path folder, long memoryBytes) {
        this.folder = folder;
        budget = new AtomicLong(memoryBytes);
    }

    Chunk keep(byte[] bytes) {
        byte[] packed = LZ4.fastCompressor().compress(bytes);
        if (budget.addAndGet(-packed.length) >= 0) {
            return new Chunk(packed, 0, packed.length);
        }
        budget.addAndGet(packed.length);
        long offset = fileLength.getAndAdd(packed.length);
        try {
            for (ByteBuffer rest = ByteBuffer.wrap(packed); rest.hasRemaining(); ) {
                file().write(rest, offset + rest.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the check needs temporary space in " + folder + ": " + e.getMessage(), e);
        }
        return new Chunk(null, offset, packed.length);
    }

    void take(Chunk chunk, byte[] target, int targetOffset) {
        byte[] packed = chunk.bytes;
        if (packed != null) {
            budget.addAndGet(chunk.length);
        } else {
            packed = new byte[chunk.length];
            if (!FileReads.fill(Objects.requireNonNull(file), chunk.offset, ByteBuffer.wrap(packed))) {
                throw new IllegalStateException("the check's temporary file was cut short");
            }
        }
        LZ4.safeDecompressor().decompress(packed, 0, packed.length, target, targetOffset);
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
