package halyard.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.BufferUtil;

/**
 * One folder of files. Every call may block, so it belongs in a {@link Worker} task or in start-up. Failures are
 * thrown as {@link java.io.UncheckedIOException}. Safe for many threads.
 */
public interface Disk {
    /** The alignment of positions, lengths and memory for {@link #openWriteThrough}. */
    int BLOCK_SIZE = 4096;

    int MACHINE_MEMORY_SIZE = 128;

    /** What {@link #setAside} puts before a name. */
    String SET_ASIDE = "foreign-";

    /** Opens a file, creating it if need be. Writes survive a power cut only after {@link DiskFile#sync}. */
    DiskFile open(String name);

    /** Opens a file that must be there already, and that need not be writable. */
    default DiskFile openToRead(String name) {
        if (!list().contains(name)) {
            throw new UncheckedIOException(new NoSuchFileException(name));
        }
        return open(name);
    }

    /** Opens a file that no longer changes, for reads that pass the page cache by where the file system allows it. */
    default DiskFile openUncached(String name) {
        return open(name);
    }

    /** Opens a file for aligned writes that pass the page cache by and are durable when they return. */
    DiskFile openWriteThrough(String name);

    /** The names of the files here, sorted, without folders. */
    List<String> list();

    /** Deletes the file if it exists. Open handles go on working. */
    void delete(String name);

    /** Renames atomically, replacing any file at the new name. Open handles go on working. */
    void rename(String from, String to);

    /** Makes the creations, renames and deletions so far survive a power cut. */
    void syncFolder();

    /** A folder inside this one, created durably if need be. */
    Disk folder(String name);

    long freeBytes();

    /** Of a file that is there. */
    default FileIdentity identityOf(String name) {
        return FileIdentity.UNKNOWN;
    }

    /** Takes a file that belongs elsewhere out of use, durably. It is kept, since it may be the only copy. */
    default void setAside(String name) {
        rename(name, SET_ASIDE + name);
        syncFolder();
    }

    /**
     * This folder's {@link #MACHINE_MEMORY_SIZE} bytes, at first zeros. They may outlive the process, but never the
     * machine, and no copy of the folder holds them. Using them makes no system call.
     */
    default ByteBuffer machineMemory() {
        return ByteBuffer.allocate(MACHINE_MEMORY_SIZE);
    }

    /** Deletes the {@link #machineMemory} of every other folder on this machine for which the test holds. */
    default void deleteOtherMemories(Predicate<ByteBuffer> isUnwanted) {}

    /**
     * Zeroed memory that takes up room here instead of counting as direct memory, until it is collected or the process
     * ends. It leaves no file.
     */
    default ByteBuffer mapScratch(int bytes) {
        return BufferUtil.allocateDirectAligned(bytes, BLOCK_SIZE);
    }

    /** Zeroed memory that suits {@link #openWriteThrough}. */
    ByteBuffer allocateAligned(int capacity);
}
