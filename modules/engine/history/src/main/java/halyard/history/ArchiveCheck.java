package halyard.history;

import halyard.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** Unpacks the whole of a file in the archive, a part at a time, and compares it with its stub. */
final class ArchiveCheck {
    final Stub stub;

    private final Folder folder;
    private final String name;
    private final PackedFile format = new PackedFile();
    private final ByteBuffer frame;
    private final CRC32 crc = new CRC32();
    private long offset;

    ArchiveCheck(Folder folder, Stub stub, String name) {
        this.folder = folder;
        this.stub = stub;
        this.name = name;
        frame = ByteBuffer.allocate(folder.settings.frameBytes());
        offset = stub.start();
    }

    /** Returns true once all has passed. Throws {@link UncheckedIOException} if it is missing or damaged. */
    boolean step(int bytes) {
        long limit = Math.min(stub.end(), offset + bytes);
        try (DiskFile file = folder.archive().openToRead(name)) {
            while (offset < limit) {
                int length = format.read(file, stub, offset, frame.clear());
                crc.update(frame.flip());
                offset += length;
                if (length == 0 || (offset == stub.end() && (int) crc.getValue() != stub.checksum())) {
                    throw new UncheckedIOException(name + " is damaged", new IOException("a checksum differs"));
                }
            }
        }
        return offset == stub.end();
    }
}
