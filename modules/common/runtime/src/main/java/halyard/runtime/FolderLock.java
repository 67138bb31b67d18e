package halyard.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a second process out of a data folder. The operating system frees the lock when its holder dies. */
final class FolderLock implements AutoCloseable {
    static final String FILE_NAME = ".lock";

    // Closing any handle on a file frees all of the process's locks on it, so a held file must never be opened again.
    // The map also keeps a lock from the garbage collector.
    private static final Map<Path, FolderLock> HELD = new ConcurrentHashMap<>();

    private final Path file;
    private final FileChannel channel;

    private FolderLock(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    static synchronized FolderLock acquire(Path folder) {
        try {
            Path file = folder.toRealPath().resolve(FILE_NAME);
            if (HELD.containsKey(file)) {
                throw new IOException("it is already in use by this process");
            }
            FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                if (channel.tryLock() == null) {
                    throw new IOException("it is already in use by another process (" + Files.readString(file) + ")");
                }
                channel.truncate(0)
                        .write(StandardCharsets.UTF_8.encode(
                                "pid " + ProcessHandle.current().pid()));
            } catch (IOException e) {
                channel.close();
                throw e;
            }
            FolderLock lock = new FolderLock(file, channel);
            HELD.put(file, lock);
            return lock;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot lock " + folder + ": " + explain(e), e);
        }
    }

    /** The message of most failures on a file is only its path. */
    static String explain(IOException failure) {
        if (failure instanceof AccessDeniedException) {
            return "this user has no permission to write " + failure.getMessage()
                    + ". A newly mounted disk belongs to root, so give it to the node's user with chown";
        }
        return failure instanceof FileSystemException ? failure.toString() : String.valueOf(failure.getMessage());
    }

    @Override
    public void close() throws IOException {
        channel.close();
        HELD.remove(file, this);
    }
}
