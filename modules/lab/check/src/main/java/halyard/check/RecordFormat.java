package halyard.check;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * The layout of a record file: a signature, then blocks compressed with LZ4, then an empty block that marks the end. A
 * block's checksum covers its place in the file too, so that one can't go missing or move unnoticed.
 */
final class RecordFormat {
    static final String SIGNATURE = "Halyard record 1\n";
    static final int END_LANE = -1;

    // A block's header.
    static final int CHECKSUM = 0;
    static final int LANE = 4;
    static final int PLAIN_LENGTH = 8;
    static final int PACKED_LENGTH = 12;
    static final int HEADER_LENGTH = 16;

    private RecordFormat() {}

    static ByteBuffer signature() {
        return ByteBuffer.wrap(SIGNATURE.getBytes(StandardCharsets.US_ASCII));
    }

    /** The checksum of a block that starts at index 0 of the array. */
    static int checksum(byte[] block, int length, long fileOffset) {
        var crc = new CRC32C();
        crc.update(block, LANE, length - LANE);
        return (int) crc.getValue() ^ Long.hashCode(fileOffset);
    }
}
