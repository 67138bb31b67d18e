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
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A private folder that gets its name only once it is whole and on disk. Closing it any sooner deletes it. */
final class DraftFolder implements AutoCloseable {
    static final String VENUE_FILE = "venue.toml";

    private static final String OF_A_NEW_FILE_SYSTEM = "lost+found";
    private static final int CHUNK = 1 << 20;

    /** A large flush would delay the journals on the same disk. */
    private static final int BYTES_A_SYNC = 4 * CHUNK;

    final Path path;
    private final Path target;
    private final Path home;
    private final ByteBuffer chunk;

    private DraftFolder(Path name, boolean fillsTarget, Collection<Path> sources) throws IOException {
        target = name.toAbsolutePath().normalize();
        home = fillsTarget ? target : Objects.requireNonNull(target.getParent());
        for (Path source : sources) {
            if (home.toRealPath().startsWith(source.toRealPath())) {
                throw new IllegalArgumentException(name + " is inside the folder that is to be copied");
            }
        }
        if (Files.isDirectory(home) && !Files.isWritable(home)) {
            throw new IllegalArgumentException("this user has no permission to write in " + home);
        }
        path = Files.createTempDirectory(home, target.getFileName() + ".unfinished-");
        chunk = new FileDisk(path).allocateAligned(CHUNK);
    }

    /** It may lie inside none of its {@code sources}. */
    static DraftFolder named(Path name, Collection<Path> sources) throws IOException {
        if (Files.exists(name.toAbsolutePath().normalize(), LinkOption.NOFOLLOW_LINKS)) {
            throw new IllegalArgumentException(name + " is there already; give a new folder");
        }
        return new DraftFolder(name, false, sources);
    }

    /**
     * Also takes a folder that is empty but for names that it {@code mayHold}. That may be a mount point, so the draft is made
     * inside it, and its contents move up.
     */
    static DraftFolder newOrEmpty(Path name, Collection<Path> sources, Predicate<String> mayHold) throws IOException {
        Path folder = name.toAbsolutePath().normalize();
        if (!Files.isDirectory(folder)) {
            return named(name, sources);
        }
        for (Path inside : contentsOf(folder)) {
            if (!inside.endsWith(OF_A_NEW_FILE_SYSTEM) && !mayHold.test(String.valueOf(inside.getFileName()))) {
                throw new IllegalArgumentException(
                        name + " is there already, and holds " + inside.getFileName() + "; give a new or empty folder");
            }
        }
        return new DraftFolder(name, true, sources);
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
        if (home.equals(target)) {
            moveContentsUp();
        } else {
            Files.move(path, target);
        }
        new FileDisk(home).syncFolder();
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(path)) {
            FolderTree.delete(path);
        }
    }

    /** Each folder that moves is whole, and an engine takes a shard that lacks its folder for a lost one. */
    private void moveContentsUp() throws IOException {
        if (Files.getOwner(target).equals(Files.getOwner(path))) {
            Files.setPosixFilePermissions(target, Files.getPosixFilePermissions(path));
        }
        for (Path inside : contentsOf(path)) {
            // The draft no longer shields it, and the target may be another user's.
            Files.setPosixFilePermissions(
                    inside, PosixFilePermissions.fromString(Files.isDirectory(inside) ? "rwx------" : "rw-------"));
            Files.move(inside, target.resolve(path.relativize(inside)));
        }
        Files.delete(path);
    }

    private static List<Path> contentsOf(Path folder) throws IOException {
        try (Stream<Path> inside = Files.list(folder)) {
            return inside.sorted().toList();
        }
    }
}
