package halyard.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * What tells a file from its copies. It outlasts writes, a rename, a change of owner and a reboot.
 *
 * @param birthNs 0 where the file system doesn't keep it
 */
public record FileIdentity(long inode, long birthNs) {
    public static final FileIdentity UNKNOWN = new FileIdentity(0, 0);

    private static final int WORKING_FOLDER = -100;
    private static final int BIRTH_FIELD = 0x800;
    private static final int STATX_LENGTH = 256;
    private static final int BIRTH_AT = 80;

    /** The birth decides if it can, since a copy often gets the inode of the file that it replaces. */
    public boolean isSameAs(FileIdentity other) {
        return (birthNs != 0 && other.birthNs != 0) ? birthNs == other.birthNs : inode == other.inode;
    }

    /** It asks Linux for the birth, because some JDKs give the time of the last write for it. */
    public static FileIdentity of(Path file) throws IOException {
        var statx = ByteBuffer.allocate(STATX_LENGTH).order(ByteOrder.nativeOrder());
        boolean hasBirth = Linux.call("statx", WORKING_FOLDER, file.toString(), 0, BIRTH_FIELD, statx.array()) == 0
                && (statx.getInt(0) & BIRTH_FIELD) != 0;
        long birthNs = TimeUnit.SECONDS.toNanos(statx.getLong(BIRTH_AT)) + statx.getInt(BIRTH_AT + Long.BYTES);
        return new FileIdentity((Long) Files.getAttribute(file, "unix:ino"), hasBirth ? birthNs : 0);
    }
}
