package halyard.inspect;

import halyard.journal.CommitLog;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.BufferUtil;

/** A folder that can only be read. It creates nothing, takes no lock, and closes the files that were opened through it. */
final class ReadOnlyDisk implements Disk, AutoCloseable {
    private final Path folder;
    private final boolean passesCache;
    private final Set<ReadOnlyFile> openFiles;

    ReadOnlyDisk(Path folder) {
        this(folder, false, new HashSet<>());
    }

    private ReadOnlyDisk(Path folder, boolean passesCache, Set<ReadOnlyFile> openFiles) {
        this.folder = folder;
        this.passesCache = passesCache;
        this.openFiles = openFiles;
    }

    /**
     * The journal's writes pass the page cache by. Reading through it could give old bytes, and would leave pages that
     * each write on the path of an ack must first throw out.
     */
    Disk journal() {
        return new ReadOnlyDisk(folder.resolve("journal"), true, openFiles);
    }

    /** Where the commit log and its kept copies lie: above a shard's folder, or on the device that is linked from there. */
    Disk logFolder() {
        Path log = folder.resolve("..").resolve(CommitLog.NAME);
        try {
            Path real = Files.exists(log) ? log.toRealPath() : log;
            return new ReadOnlyDisk(real.resolveSibling(""), true, openFiles);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Disk history() {
        return folder("history");
    }

    @Override
    public DiskFile open(String name) {
        var file = new ReadOnlyFile(folder.resolve(name), passesCache, openFiles::remove);
        openFiles.add(file);
        return file;
    }

    @Override
    public DiskFile openToRead(String name) {
        return open(name);
    }

    @Override
    public DiskFile openWriteThrough(String name) {
        return open(name);
    }

    @Override
    public List<String> list() {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException | NotDirectoryException e) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public FileIdentity identityOf(String name) {
        try {
            return FileIdentity.of(folder.resolve(name));
        } catch (NoSuchFileException renamedMeanwhile) {
            return FileIdentity.UNKNOWN;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Disk folder(String name) {
        return new ReadOnlyDisk(folder.resolve(name), passesCache, openFiles);
    }

    @Override
    public ByteBuffer allocateAligned(int capacity) {
        return BufferUtil.allocateDirectAligned(capacity, BLOCK_SIZE);
    }

    @Override
    public long freeBytes() {
        return 0;
    }

    @Override
    public void syncFolder() {}

    @Override
    public void delete(String name) {
        throw ReadOnlyFile.refusal(folder.resolve(name));
    }

    @Override
    public void rename(String from, String to) {
        throw ReadOnlyFile.refusal(folder.resolve(from));
    }

    @Override
    public void close() {
        List.copyOf(openFiles).forEach(ReadOnlyFile::close);
    }
}
