package halyard.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Whole reads at an offset. */
final class FileReads {
    private FileReads() {}

    /** Fills what remains of a buffer, and returns false if the file ends first. */
    static boolean fill(FileChannel file, long offset, ByteBuffer bytes) {
        long origin = offset - bytes.position();
        try {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, origin + bytes.position()) < 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
