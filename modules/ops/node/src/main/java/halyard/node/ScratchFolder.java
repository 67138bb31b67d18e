package halyard.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import halyard.runtime.FolderTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;

/**
 * A warm-up's private folder in a place that all users share. Its maker locks a file in it, which tells a leftover from
 * a folder in use. A process ID would not, between containers.
 */
final class ScratchFolder implements AutoCloseable {
    private static final String PREFIX = "halyard-warm-up-";
    private static final String LOCK = "in-use";

    private final Path path;
    private final FileChannel lock;

    /** Also deletes the folders of this user's nodes that were killed while they warmed up. */
    ScratchFolder(Path shared) throws IOException {
        path = Files.createTempDirectory(shared, PREFIX);
        // It gets its name only once it is locked, or another node could take this folder for a leftover.
        Path draft = path.resolve(LOCK + ".new");
        lock = FileChannel.open(draft, CREATE_NEW, WRITE);
        lock.lock();
        Files.move(draft, path.resolve(LOCK));
        try (var folders = Files.newDirectoryStream(shared, PREFIX + "*")) {
            for (Path folder : folders) {
                if (!folder.equals(path)) {
                    deleteIfLeftOver(folder);
                }
            }
        }
    }

    Path path() {
        return path;
    }

    @Override
    public void close() {
        try (lock) {
            FolderTree.delete(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void deleteIfLeftOver(Path folder) {
        try {
            if (isAsPrivateAsOwn(folder)) {
                try (FileChannel theirs = FileChannel.open(folder.resolve(LOCK), WRITE, NOFOLLOW_LINKS)) {
                    if (theirs.tryLock() != null) {
                        FolderTree.delete(folder);
                    }
                }
            }
        } catch (IOException | UncheckedIOException | OverlappingFileLockException e) {
            // No node made it, it is in use, or another node is deleting it.
        }
    }

    private boolean isAsPrivateAsOwn(Path folder) throws IOException {
        PosixFileAttributes own = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
        PosixFileAttributes other = Files.readAttributes(folder, PosixFileAttributes.class, NOFOLLOW_LINKS);
        return other.isDirectory()
                && other.owner().equals(own.owner())
                && other.permissions().equals(own.permissions());
    }
}
