package halyard.history;

import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The start of each of history's files: a checksum, the format's version, and numbers that the kind of file defines. */
final class FileHeader {
    static final int LENGTH = 128;
    static final int VERSION = 1;

    private static final int VERSION_OFFSET = 4;
    private static final int FIELDS_OFFSET = 8;

    /** The last number is the mark of the file's venue and shard, or 0 for one that has none yet. */
    static final int OWNER = (LENGTH - FIELDS_OFFSET) / Long.BYTES - 1;

    private FileHeader() {}

    static void write(DiskFile file, long... fields) {
        var header = new IoBuffer(ByteBuffer.allocate(LENGTH), LENGTH);
        header.view.putInt(VERSION_OFFSET, VERSION);
        for (int i = 0; i < fields.length; i++) {
            header.view.putLong(FIELDS_OFFSET + i * Long.BYTES, fields[i]);
        }
        header.view.putInt(0, checksum(header));
        file.write(0, header.range(0, LENGTH));
    }

    /** The numbers, or null if the header is damaged. An intact header of another version is refused. */
    static long @Nullable [] read(DiskFile file, String name) {
        var header = new IoBuffer(ByteBuffer.allocate(LENGTH), LENGTH);
        if (file.read(0, header.range(0, LENGTH)) < LENGTH || header.view.getInt(0) != checksum(header)) {
            return null;
        }
        int version = header.view.getInt(VERSION_OFFSET);
        if (version != VERSION) {
            throw new IllegalStateException("the history file " + name + " has format version " + version
                    + ", and this program reads only version " + VERSION);
        }
        long[] fields = new long[OWNER + 1];
        Arrays.setAll(fields, i -> header.view.getLong(FIELDS_OFFSET + i * Long.BYTES));
        return fields;
    }

    /** An offset as it appears in a file's name, so that names sort in the order of history. */
    static String inName(long offset) {
        return HexFormat.of().toHexDigits(offset);
    }

    private static int checksum(IoBuffer header) {
        return header.checksum(VERSION_OFFSET, LENGTH - VERSION_OFFSET);
    }
}
