package halyard.check;

import halyard.runtime.TrickledOutput;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Compresses and writes blocks on a thread of its own. Recorders wait only if the disk falls 128 MB behind. */
final class RecordFileSink implements BlockSink {
    private static final int MAX_WAITING_BLOCKS = 1024;

    private record Block(int lane, ExpandableArrayBuffer bytes, int length) {}

    private final BlockingQueue<Block> waiting = new ArrayBlockingQueue<>(MAX_WAITING_BLOCKS);
    private final BlockingQueue<ExpandableArrayBuffer> spare = new ArrayBlockingQueue<>(MAX_WAITING_BLOCKS);
    private final LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    private final Thread thread = new Thread(this::writeUntilEnd, "record-writer");
    private final TrickledOutput file;
    private ByteBuffer packed = ByteBuffer.allocate(0);
    private long fileLength;
    private @Nullable IOException failure;

    RecordFileSink(Path path) throws IOException {
        file = new TrickledOutput(path);
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public ExpandableArrayBuffer exchange(int lane, ExpandableArrayBuffer block, int length) {
        try {
            waiting.put(new Block(lane, block, length));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException("interrupted while writing the record"));
        }
        ExpandableArrayBuffer next = spare.poll();
        return next != null ? next : new ExpandableArrayBuffer(BLOCK_LENGTH + BLOCK_LENGTH / 8);
    }

    @Override
    public void finish() throws IOException {
        try (file) {
            waiting.put(new Block(RecordFormat.END_LANE, new ExpandableArrayBuffer(), 0));
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while finishing the record");
        }
        if (failure != null) {
            throw new IOException("the record could not be written: " + failure.getMessage(), failure);
        }
    }

    private void writeUntilEnd() {
        try {
            Block block;
            do {
                block = waiting.take();
                // After a failure the blocks are still taken, so that the run can end and report it.
                if (failure == null) {
                    write(block);
                }
                spare.offer(block.bytes);
            } while (block.lane != RecordFormat.END_LANE);
        } catch (InterruptedException e) {
            failure = new InterruptedIOException("the record's writer was interrupted");
        }
    }

    private void write(Block block) {
        int room = RecordFormat.HEADER_LENGTH + compressor.maxCompressedLength(block.length);
        if (packed.capacity() < room) {
            packed = ByteBuffer.allocate(2 * room);
        }
        int packedLength = compressor.compress(
                block.bytes.byteArray(), 0, block.length, packed.array(), RecordFormat.HEADER_LENGTH);
        packed.clear().limit(RecordFormat.HEADER_LENGTH + packedLength);
        packed.putInt(RecordFormat.LANE, block.lane);
        packed.putInt(RecordFormat.PLAIN_LENGTH, block.length);
        packed.putInt(RecordFormat.PACKED_LENGTH, packedLength);
        try {
            if (fileLength == 0) {
                append(RecordFormat.signature());
            }
            append(packed.putInt(
                    RecordFormat.CHECKSUM, RecordFormat.checksum(packed.array(), packed.limit(), fileLength)));
        } catch (IOException e) {
            failure = e;
        }
    }

    private void append(ByteBuffer bytes) throws IOException {
        int start = bytes.arrayOffset() + bytes.position();
        file.write(bytes.array(), start, bytes.remaining());
        fileLength += bytes.remaining();
    }
}
