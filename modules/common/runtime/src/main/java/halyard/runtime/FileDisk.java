package halyard.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.BufferUtil;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a real folder. Never interrupt a thread that uses it: the JDK would close the file. */
public final class FileDisk implements Disk {
    /** A journal shows every firm's orders. */
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final Path folder;
    private final boolean triesDirectIo;
    private final boolean durable;

    /** Creates the folder, durably, if need be. */
    public FileDisk(Path folder) {
        this(folder, true);
    }

    FileDisk(Path folder, boolean triesDirectIo) {
        this(folder, triesDirectIo, true);
    }

    private FileDisk(Path folder, boolean triesDirectIo, boolean durable) {
        this.durable = durable;
        this.folder = folder.toAbsolutePath();
        this.triesDirectIo = triesDirectIo;
        createDurably(this.folder);
    }

    /** A disk that never syncs, for data that is about to be thrown away. */
    public static FileDisk scratch(Path folder) {
        return new FileDisk(folder, false, false);
    }

    /** Like {@link Files#createDirectories}, which before Java 17.0.14 throws for a link to a folder. */
    public static Path createFolders(Path folder, FileAttribute<?>... attributes) throws IOException {
        return Files.isDirectory(folder) ? folder : Files.createDirectories(folder, attributes);
    }

    /** Claims a folder until the result is closed or the process ends. Throws if it is claimed already. */
    public static AutoCloseable lock(Path folder) {
        createDurably(folder.toAbsolutePath());
        return FolderLock.acquire(folder);
    }

    @Override
    public DiskFile open(String name) {
        return open(name, CREATE, READ, WRITE);
    }

    @Override
    public DiskFile openToRead(String name) {
        return open(name, READ);
    }

    @Override
    public DiskFile openUncached(String name) {
        FileChannel direct = openDirect(resolve(name), READ, ExtendedOpenOption.DIRECT);
        return direct == null ? openToRead(name) : new UncachedFile(resolve(name), direct);
    }

    private DiskFile open(String name, OpenOption... options) {
        Path path = resolve(name);
        try {
            return new ChannelFile(path, FileChannel.open(path, options), null, durable);
        } catch (IOException e) {
            throw failure("open", path, e);
        }
    }

    @Override
    public DiskFile openWriteThrough(String name) {
        Path path = resolve(name);
        try {
            FileChannel cached = FileChannel.open(path, CREATE, READ, WRITE);
            try {
                return new ChannelFile(path, cached, durable ? openSynchronous(path) : cached, durable);
            } catch (IOException e) {
                cached.close();
                throw e;
            }
        } catch (IOException e) {
            throw failure("open", path, e);
        }
    }

    /** O_DSYNC alone makes a write durable; O_DIRECT only makes it quicker, so a refusal is no error. */
    private FileChannel openSynchronous(Path path) throws IOException {
        FileChannel direct = openDirect(path, READ, WRITE, DSYNC, ExtendedOpenOption.DIRECT);
        return direct == null ? FileChannel.open(path, READ, WRITE, DSYNC) : direct;
    }

    private @Nullable FileChannel openDirect(Path path, OpenOption... options) {
        try {
            return triesDirectIo && BLOCK_SIZE % Files.getFileStore(path).getBlockSize() == 0
                    ? FileChannel.open(path, options)
                    : null;
        } catch (IOException | UnsupportedOperationException refused) {
            return null; // Any cause other than O_DIRECT will show again without it.
        }
    }

    @Override
    public List<String> list() {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(FolderLock.FILE_NAME))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw failure("list", folder, e);
        }
    }

    @Override
    public void delete(String name) {
        Path path = resolve(name);
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw failure("delete", path, e);
        }
    }

    @Override
    public void rename(String from, String to) {
        Path source = resolve(from);
        try {
            Files.move(source, resolve(to), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw failure("rename", source, e);
        }
    }

    @Override
    public void syncFolder() {
        if (durable) {
            sync(folder);
        }
    }

    @Override
    public Disk folder(String name) {
        return new FileDisk(resolve(name), triesDirectIo, durable);
    }

    @Override
    public long freeBytes() {
        try {
            return Files.getFileStore(folder).getUsableSpace();
        } catch (IOException e) {
            throw failure("measure the free space of", folder, e);
        }
    }

    @Override
    public FileIdentity identityOf(String name) {
        Path path = resolve(name);
        try {
            return FileIdentity.of(path);
        } catch (IOException e) {
            throw failure("look at", path, e);
        }
    }

    @Override
    public ByteBuffer machineMemory() {
        try {
            return durable ? MachineMemory.OF_THIS_MACHINE.map(folder) : Disk.super.machineMemory();
        } catch (IOException e) {
            throw failure("map memory for", folder, e);
        }
    }

    @Override
    public void deleteOtherMemories(Predicate<ByteBuffer> isUnwanted) {
        try {
            if (durable) {
                MachineMemory.OF_THIS_MACHINE.deleteOthers(folder, isUnwanted);
            }
        } catch (IOException e) {
            throw failure("delete the memory of folders other than", folder, e);
        }
    }

    @Override
    public ByteBuffer mapScratch(int bytes) {
        try (var channel =
                FileChannel.open(Files.createTempFile(folder, "scratch", ""), READ, WRITE, DELETE_ON_CLOSE)) {
            // With holes, a full disk would show only later, as a fault in whatever code touched the page.
            for (var zeros = ByteBuffer.allocate(16 * BLOCK_SIZE); channel.position() < bytes; ) {
                channel.write(zeros.clear());
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
        } catch (IOException e) {
            throw failure("make room for what exceeds the memory budget in", folder, e);
        }
    }

    @Override
    public ByteBuffer allocateAligned(int capacity) {
        return BufferUtil.allocateDirectAligned(capacity, BLOCK_SIZE);
    }

    private Path resolve(String name) {
        if (name.isEmpty() || name.equals(".") || name.equals("..") || name.contains("/")) {
            throw new IllegalArgumentException("'" + name + "' is not the name of a file in " + folder);
        }
        return folder.resolve(name);
    }

    private static void createDurably(Path folder) {
        Path parent = folder.getParent();
        if (parent == null) {
            return;
        }
        if (!Files.isDirectory(parent)) {
            createDurably(parent);
        }
        try {
            createFolders(folder, OWNER_ONLY);
        } catch (IOException e) {
            throw failure("create the folder", folder, e);
        }
        // Also when the folder was there: the process that made it may have died before this step.
        if (Files.isReadable(parent)) {
            sync(parent);
        }
    }

    private static void sync(Path folder) {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        } catch (IOException e) {
            throw failure("sync", folder, e);
        }
    }

    static UncheckedIOException failure(String verb, Path path, IOException cause) {
        return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
    }
}
