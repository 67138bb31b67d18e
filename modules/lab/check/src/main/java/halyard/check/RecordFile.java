package halyard.check;

import halyard.orders.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads a record file, and refuses one that is cut short or damaged. */
final class RecordFile implements RecordSource {
    private static final int MAX_BLOCK_LENGTH = 64 << 20;

    private record Block(long offset, int lane, int plainLength, int packedLength) {
        int length() {
            return RecordFormat.HEADER_LENGTH + packedLength;
        }
    }

    private final Path path;
    private final FileChannel file;
    private final TreeMap<Integer, List<Block>> lanes = new TreeMap<>();
    private final LZ4SafeDecompressor decompressor =
            LZ4Factory.fastestInstance().safeDecompressor();
    private long length;

    RecordFile(Path path, FileChannel file) throws IOException {
        this.path = path;
        this.file = file;
        long offset = RecordFormat.SIGNATURE.length();
        if (file.size() < offset || !ByteBuffer.wrap(bytesAt(0, (int) offset)).equals(RecordFormat.signature())) {
            throw new BadRecordException(path + " is not a record from this version of 'halyard load --record'");
        }
        Block block = headerAt(offset);
        for (; block.lane != RecordFormat.END_LANE; block = headerAt(block.offset + block.length())) {
            lanes.computeIfAbsent(block.lane, lane -> new ArrayList<>()).add(block);
            length += block.plainLength;
        }
        verifiedBytesOf(block);
        if (block.offset + block.length() != file.size()) {
            throw damagedAt(block.offset + block.length());
        }
        // A block with a damaged lane number must not pass for a lane of its own.
        for (List<Block> lane : lanes.values()) {
            verifiedBytesOf(lane.get(0));
        }
    }

    @Override
    public int laneCount() {
        return lanes.isEmpty() ? 0 : lanes.lastKey() + 1;
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public void read(int lane, BlockHandler handler) {
        for (Block block : lanes.getOrDefault(lane, List.of())) {
            byte[] plain = new byte[block.plainLength];
            try {
                byte[] packed = verifiedBytesOf(block);
                int plainLength =
                        decompressor.decompress(packed, RecordFormat.HEADER_LENGTH, block.packedLength, plain, 0);
                handler.onBlock(new UnsafeBuffer(plain), plainLength);
            } catch (LZ4Exception | MalformedDataException e) {
                throw damagedAt(block.offset);
            }
        }
    }

    private Block headerAt(long offset) {
        ByteBuffer header = ByteBuffer.wrap(bytesAt(offset, RecordFormat.HEADER_LENGTH));
        var block = new Block(
                offset,
                header.getInt(RecordFormat.LANE),
                header.getInt(RecordFormat.PLAIN_LENGTH),
                header.getInt(RecordFormat.PACKED_LENGTH));
        if (Math.min(block.plainLength, block.packedLength) < 0
                || Math.max(block.plainLength, block.packedLength) > MAX_BLOCK_LENGTH) {
            throw damagedAt(offset);
        }
        return block;
    }

    private byte[] verifiedBytesOf(Block block) {
        byte[] bytes = bytesAt(block.offset, block.length());
        if (ByteBuffer.wrap(bytes).getInt(RecordFormat.CHECKSUM)
                != RecordFormat.checksum(bytes, block.length(), block.offset)) {
            throw damagedAt(block.offset);
        }
        return bytes;
    }

    private byte[] bytesAt(long offset, int count) {
        ByteBuffer bytes = ByteBuffer.allocate(count);
        if (!FileReads.fill(file, offset, bytes)) {
            throw new BadRecordException(path + " is cut short: its run did not finish, or it was not copied whole");
        }
        return bytes.array();
    }

    private BadRecordException damagedAt(long offset) {
        return new BadRecordException(path + " is damaged in the block at byte " + offset);
    }
}
