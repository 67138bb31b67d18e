package halyard.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The real {@link Disk#machineMemory}: for each folder, a mapped file on a tmpfs. The file is named after the folder's
 * device and inode, so a copy has none, and it ends with the folder's path and the boot's ID. A node without a folder
 * can {@link #take} memory by its name.
 */
public final class MachineMemory {
    public static final MachineMemory OF_THIS_MACHINE = new MachineMemory(Path.of("/dev/shm"));

    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private interface Choice {
        boolean test(Path file, Path owner) throws IOException;
    }

    private final Path tmpfs;

    MachineMemory(Path tmpfs) {
        this.tmpfs = tmpfs;
    }

    /** Does what a power cut would to the folders at or below a path, whether or not they are still there. */
    public void forget(Path folder) {
        try {
            Path real = Files.exists(folder) ? folder.toRealPath() : folder.toAbsolutePath();
            deleteIf(ownFolder(), Disk.MACHINE_MEMORY_SIZE, (file, owner) -> owner.startsWith(real));
            deleteIf(nodesFolder(), NodeMemory.SIZE, (file, owner) -> owner.startsWith(real));
        } catch (IOException e) {
            // No process can have been given memory in a place that can't be used.
        }
    }

    /**
     * Throws if a running process has it.
     *
     * @param owner the path by which {@link #forget} finds it, which need not exist
     */
    public NodeMemory take(String name, Path owner) throws IOException {
        return NodeMemory.open(nodesFolder().resolve(name), labelFor(owner.toAbsolutePath()));
    }

    /** It leaves all other files alone: a folder that seems gone may be in use in another container. */
    ByteBuffer map(Path folder) throws IOException {
        Path home = ownFolder();
        Path file = home.resolve(nameOf(folder));
        byte[] label = labelFor(folder.toRealPath());
        if (!Files.exists(file) || !Arrays.equals(labelOf(file, Disk.MACHINE_MEMORY_SIZE), label)) {
            // Written in full, or on a full tmpfs the first store would kill the process.
            byte[] blank = new byte[Disk.MACHINE_MEMORY_SIZE + label.length];
            System.arraycopy(label, 0, blank, Disk.MACHINE_MEMORY_SIZE, label.length);
            Files.write(file, blank);
        }
        try (FileChannel channel = FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, Disk.MACHINE_MEMORY_SIZE);
        }
    }

    void deleteOthers(Path folder, Predicate<ByteBuffer> isUnwanted) throws IOException {
        Path own = ownFolder().resolve(nameOf(folder));
        deleteIf(
                ownFolder(),
                Disk.MACHINE_MEMORY_SIZE,
                (file, owner) -> !file.equals(own) && isUnwanted.test(ByteBuffer.wrap(Files.readAllBytes(file))));
    }

    Path ownFolder() throws IOException {
        return privateFolder("");
    }

    private Path nodesFolder() throws IOException {
        return privateFolder("-nodes");
    }

    /** Anyone may create names in the tmpfs, so this one is used only if nobody else can have put a file in it. */
    private Path privateFolder(String suffix) throws IOException {
        if (!Files.getFileStore(tmpfs).type().equals("tmpfs")) {
            throw new IOException(tmpfs + " is not a tmpfs");
        }
        Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Path home = tmpfs.resolve("halyard-" + user + suffix);
        try {
            Files.createDirectory(home, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        } catch (FileAlreadyExistsException e) {
            // It is checked below.
        }
        if (!Files.isDirectory(home, NOFOLLOW_LINKS)
                || !Files.getAttribute(home, "unix:uid", NOFOLLOW_LINKS).equals(user)
                || !Files.getPosixFilePermissions(home, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
            throw new IOException(home + " is not a folder of this user's alone");
        }
        return home;
    }

    private static void deleteIf(Path home, int labelAt, Choice isUnwanted) throws IOException {
        List<Path> files;
        try (Stream<Path> listed = Files.list(home)) {
            files = listed.toList();
        }
        for (Path file : files) {
            try {
                String[] label = new String(labelOf(file, labelAt), StandardCharsets.UTF_8).split("\n", 2);
                // One without a label is being written by another process.
                if (label.length == 2 && isUnwanted.test(file, Path.of(label[1]))) {
                    Files.delete(file);
                }
            } catch (NoSuchFileException e) {
                // Another process has just deleted it, or its folder.
            }
        }
    }

    private static byte[] labelFor(Path owner) throws IOException {
        return (BootId.read() + "\n" + owner).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] labelOf(Path file, int labelAt) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        return Arrays.copyOfRange(bytes, Math.min(labelAt, bytes.length), bytes.length);
    }

    private static String nameOf(Path folder) throws IOException {
        return Files.getAttribute(folder, "unix:dev") + "-" + Files.getAttribute(folder, "unix:ino");
    }
}
