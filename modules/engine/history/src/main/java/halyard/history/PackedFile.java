package halyard.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The format of a file in the archive: a header, a table of frames, and the frames. Each frame is a fixed length of the
 * log, compressed on its own, so that any block can be read without the rest. For one thread.
 */
final class PackedFile {
    static final int MAX_FRAME_BYTES = 64 << 10;

    /** A frame's position in the file, its length there, and the checksum of what it unpacks to. */
    private static final int ENTRY_BYTES = 16;

    private static final int LEVEL = 1;

    private final byte[] plain = new byte[MAX_FRAME_BYTES];
    private final byte[] packed = new byte[(int) Zstd.compressBound(MAX_FRAME_BYTES)];
    private final ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final CRC32C crc = new CRC32C();

    /** Where the first frame goes. */
    static long endOfTable(long logBytes, int frameBytes) {
        return FileHeader.LENGTH + (logBytes + frameBytes - 1) / frameBytes * ENTRY_BYTES;
    }

    static void writeHeader(DiskFile file, Stub stub, int frameBytes) {
        FileHeader.write(file, stub.start(), stub.end(), stub.checksum(), frameBytes);
    }

    /** Writes the frame that starts at an offset of the log, and returns where the next one goes. */
    long writeFrame(DiskFile file, long position, long number, long offset, byte[] bytes, int length) {
        int packedLength = (int) Zstd.compressByteArray(packed, 0, packed.length, bytes, 0, length, LEVEL);
        file.write(position, ByteBuffer.wrap(packed, 0, packedLength));
        entry.clear().putLong(position).putInt(packedLength).putInt(checksum(offset, bytes, length));
        file.write(FileHeader.LENGTH + number * ENTRY_BYTES, entry.flip());
        return position + packedLength;
    }

    /** Fills the buffer with the log from an offset, as far as the file goes and is intact. Returns the bytes read. */
    int read(DiskFile file, Stub stub, long offset, ByteBuffer into) {
        long[] header = FileHeader.read(file, stub.nameInArchive());
        if (header == null || !new Stub(header[0], header[1], (int) header[2]).equals(stub)) {
            return 0;
        }
        int frameBytes = (int) header[3];
        long next = offset;
        while (into.hasRemaining() && next < stub.end()) {
            long number = (next - stub.start()) / frameBytes;
            long frameStart = stub.start() + number * frameBytes;
            int length = (int) Math.min(frameBytes, stub.end() - frameStart);
            if (!unpack(file, number, frameStart, length)) {
                break;
            }
            int wanted = (int) Math.min(into.remaining(), frameStart + length - next);
            into.put(plain, (int) (next - frameStart), wanted);
            next += wanted;
        }
        return (int) (next - offset);
    }

    private boolean unpack(DiskFile file, long number, long offset, int length) {
        if (file.read(FileHeader.LENGTH + number * ENTRY_BYTES, entry.clear()) < ENTRY_BYTES) {
            return false;
        }
        long position = entry.flip().getLong();
        int packedLength = entry.getInt();
        if (position < 0 || position > file.size() || packedLength <= 0 || packedLength > packed.length) {
            return false;
        }
        try {
            return file.read(position, ByteBuffer.wrap(packed, 0, packedLength)) == packedLength
                    && Zstd.decompressByteArray(plain, 0, plain.length, packed, 0, packedLength) == length
                    && checksum(offset, plain, length) == entry.getInt();
        } catch (ZstdException e) {
            return false;
        }
    }

    /** It covers where the frame belongs too, so that a good frame in the wrong place fails. */
    private int checksum(long offset, byte[] bytes, int length) {
        crc.reset();
        crc.update(bytes, 0, length);
        return (int) crc.getValue() ^ Long.hashCode(offset * 0x9E3779B97F4A7C15L);
    }
}
