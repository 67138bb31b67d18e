package halyard.inspect;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileDisk;
import halyard.runtime.FolderTree;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Objects;

/** A private folder that gets its name only once it is whole and on disk. Closing it any sooner deletes it. */
final class DraftFolder implements AutoCloseable {
    static final String VENUE_FILE = "venue.toml";

    private static final int CHUNK = 1 << 20;

    /** A large flush would delay the journals on the same disk. */
    private static final int BYTES_A_SYNC = 4 * CHUNK;

    final Path path;
    private final Path target;
    private final ByteBuffer chunk;

    /** It may lie inside none of its {@code sources}. */
    DraftFolder(Path name, Collection<Path> sources) throws IOException {
        target = name.toAbsolutePath().normalize();
        if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
            throw new IllegalArgumentException(name + " is there already; give a new folder");
        }
        for (Path source : sources) {
            if (parent().toRealPath().startsWith(source.toRealPath())) {
                throw new IllegalArgumentException(name + " is inside the folder that is to be copied");
            }
        }
        path = Files.createTempDirectory(parent(), target.getFileName() + ".unfinished-");
        chunk = new FileDisk(path).allocateAligned(CHUNK);
    }

    static void write(Path file, byte[] bytes) throws IOException {
        Files.write(file, bytes, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    }

    void addVenueFile(Path venueFile) throws IOException {
        write(path.resolve(VENUE_FILE), Files.readAllBytes(venueFile));
    }

    void copyFile(Disk from, Disk to, String name, long maxBytes) {
        to.delete(name);
        try (DiskFile in = from.open(name);
                DiskFile out = to.open(name)) {
            long size = Math.min(maxBytes, in.size());
            for (long position = 0; position < size; position += CHUNK) {
                int length = in.read(position, chunk.clear());
                out.write(position, chunk.flip().limit((int) Math.min(length, size - position)));
                if ((position + CHUNK) % BYTES_A_SYNC == 0) {
                    out.sync();
                }
            }
            out.sync();
        }
        to.syncFolder();
    }

    void finish() throws IOException {
        new FileDisk(path).syncFolder();
        Files.move(path, target);
        new FileDisk(parent()).syncFolder();
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(path)) {
            FolderTree.delete(path);
        }
    }

    private Path parent() {
        return Objects.requireNonNull(target.getParent());
    }
}
