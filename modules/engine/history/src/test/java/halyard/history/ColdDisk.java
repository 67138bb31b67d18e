package halyard.history;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.agrona.BufferUtil;

/** Takes the page cache out of a measurement: each cached read of the index also pays for a direct one at a random place. */
final class ColdDisk extends CountingDisk implements AutoCloseable {
    private static final long BYTES = 1L << 30;
    private static final ThreadLocal<ByteBuffer> PAGE =
            ThreadLocal.withInitial(() -> BufferUtil.allocateDirectAligned(BLOCK_SIZE, BLOCK_SIZE));

    private final FileChannel channel;

    ColdDisk(Disk disk, Path scratchFile) throws IOException {
        super(disk);
        channel = FileChannel.open(scratchFile, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE, ExtendedOpenOption.DIRECT);
        ByteBuffer noise = allocateAligned(1 << 20);
        while (noise.hasRemaining()) {
            noise.putLong(ThreadLocalRandom.current().nextLong());
        }
        while (channel.size() < BYTES) {
            channel.write(noise.clear());
        }
    }

    /** The reads a second that the disk gives to threads which do nothing else. */
    double bareRate(int threads, long forNs) {
        long endNs = System.nanoTime() + forNs;
        List<CompletableFuture<Long>> counts = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> readUntil(endNs), task -> new Thread(task).start()))
                .limit(threads)
                .toList();
        return counts.stream().mapToLong(CompletableFuture::join).sum() * 1e9 / forNs;
    }

    @Override
    int read(DiskFile file, String name, long position, ByteBuffer into) {
        if (!name.contains(Run.SLICE_INFIX)) {
            readAnywhere();
        }
        return super.read(file, name, position, into);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private long readUntil(long endNs) {
        long count = 0;
        for (; System.nanoTime() < endNs; count++) {
            readAnywhere();
        }
        return count;
    }

    private void readAnywhere() {
        try {
            channel.read(PAGE.get().clear(), ThreadLocalRandom.current().nextLong(BYTES / BLOCK_SIZE) * BLOCK_SIZE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
