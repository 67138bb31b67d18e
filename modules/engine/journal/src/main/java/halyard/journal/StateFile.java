package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The few facts that a replica keeps beside its journal. The file has two slots, written in turn, so a torn write
 * leaves the previous facts.
 */
public final class StateFile {
    /** The version of everything in a replica's folder that has no version of its own. */
    public static final int FORMAT_VERSION = 5;

    public static final int OLDEST_FORMAT = 3;

    static final String NAME = "state";
    private static final long MAGIC = 0x44524159_4C414801L;
    private static final int VERSION_AT = 8;
    private static final int WRITES_AT = 32;
    private static final int CHECKSUM_AT = 124;

    private final ReplicaIdentity identity;
    private final DiskFile file;
    private final ByteBuffer slot;
    private long writes;
    private int segmentSize;
    private int promised;
    private int incarnation;
    private boolean incomplete = true;
    private long syncedAtLeast;
    private long logTag;
    private boolean dirty = true;
    private boolean writing;

    StateFile(Disk disk, ReplicaIdentity identity, int newSegmentSize) {
        this.identity = identity;
        segmentSize = newSegmentSize;
        slot = disk.allocateAligned(Disk.BLOCK_SIZE).order(ByteOrder.LITTLE_ENDIAN);
        if (readNewest(disk, slot)) {
            load();
        }
        file = disk.openWriteThrough(NAME);
        file.sync(); // What was just read may so far be only in the page cache.
        disk.syncFolder();
    }

    /** The highest epoch promised. It is on disk once {@link #isDurable}. */
    public int promised() {
        return promised;
    }

    public void promise(int epoch) {
        dirty |= epoch > promised;
        promised = Math.max(promised, epoch);
    }

    /** The last epoch that an operator forced without one replica, or 0. */
    public int incarnation() {
        return incarnation;
    }

    public void setIncarnation(int epoch) {
        incarnation = epoch;
        dirty = true;
    }

    /** Whether the folder was found empty or damaged, and has not been filled from the peers since. */
    public boolean isIncomplete() {
        return incomplete;
    }

    public void setIncomplete(boolean incomplete) {
        dirty |= this.incomplete != incomplete;
        this.incomplete = incomplete;
    }

    /** Blocks. For a start, which must not mend the signs of a loss before the loss itself is on disk. */
    void markIncompleteNow() {
        setIncomplete(true);
        if (stage()) {
            write();
            onWritten();
        }
    }

    public boolean isDurable() {
        return !dirty && !writing;
    }

    int segmentSize() {
        return segmentSize;
    }

    /** A journal that is found to end before this was damaged, not torn. */
    long syncedAtLeast() {
        return syncedAtLeast;
    }

    void setSyncedAtLeast(long offset) {
        dirty |= syncedAtLeast != offset;
        syncedAtLeast = offset;
    }

    /** What marks this journal's records in the commit log, or 0. */
    long logTag() {
        return logTag;
    }

    void setLogTag(long tag) {
        logTag = tag;
        dirty = true;
    }

    /** Stages any change for {@link #write}. */
    boolean stage() {
        if (!dirty) {
            return false;
        }
        slot.clear().putLong(MAGIC).putInt(FORMAT_VERSION).putLong(identity.venueId());
        slot.putInt(identity.shardCount()).putInt(identity.shard()).putInt(identity.site());
        slot.putLong(++writes).putInt(segmentSize).putInt(promised).putInt(incarnation);
        slot.putInt(incomplete ? 1 : 0).putLong(syncedAtLeast).putLong(logTag);
        slot.putInt(CHECKSUM_AT, checksum(slot));
        dirty = false;
        writing = true;
        return true;
    }

    /** Blocks. */
    void write() {
        file.write((writes & 1) * Disk.BLOCK_SIZE, slot.clear());
    }

    void onWritten() {
        writing = false;
    }

    /** Whose folder this is, or null if no slot is intact. */
    static @Nullable ReplicaIdentity ownerOf(Disk disk) {
        ByteBuffer slot = disk.allocateAligned(Disk.BLOCK_SIZE).order(ByteOrder.LITTLE_ENDIAN);
        return readNewest(disk, slot) ? readOwner(slot) : null;
    }

    /** Fills the buffer from the intact slot that was written last. The other may be of the format before. */
    private static boolean readNewest(Disk disk, ByteBuffer slot) {
        ByteBuffer read = disk.allocateAligned(Disk.BLOCK_SIZE).order(ByteOrder.LITTLE_ENDIAN);
        long newest = 0;
        try (DiskFile file = disk.open(NAME)) {
            for (int i = 0; i < 2; i++) {
                if (file.read((long) i * Disk.BLOCK_SIZE, read.clear()) != Disk.BLOCK_SIZE
                        || read.getInt(CHECKSUM_AT) != checksum(read)
                        || read.getLong(0) != MAGIC) {
                    continue;
                }
                if (read.getInt(VERSION_AT) > FORMAT_VERSION) {
                    throw unreadable(read.getInt(VERSION_AT), "a later release wrote it");
                }
                if (read.getLong(WRITES_AT) > newest) {
                    newest = read.getLong(WRITES_AT);
                    slot.clear().put(read.clear());
                }
            }
        }
        return newest > 0;
    }

    private static ReplicaIdentity readOwner(ByteBuffer slot) {
        int version = slot.position(VERSION_AT).getInt();
        if (version < OLDEST_FORMAT) {
            throw unreadable(version, "run the venue once on release 0.1.0, which converts it");
        }
        return new ReplicaIdentity(slot.getLong(), slot.getInt(), slot.getInt(), slot.getInt());
    }

    private static IllegalStateException unreadable(int version, String advice) {
        return new IllegalStateException("the data folder has format " + version + ", and this release has format "
                + FORMAT_VERSION + "; " + advice);
    }

    private void load() {
        ReplicaIdentity owner = readOwner(slot);
        if (!owner.equals(identity)) {
            throw new IllegalStateException("the data folder belongs to " + owner + ", not to " + identity);
        }
        writes = slot.getLong();
        segmentSize = slot.getInt();
        promised = slot.getInt();
        incarnation = slot.getInt();
        incomplete = slot.getInt() != 0;
        syncedAtLeast = slot.getLong();
        logTag = slot.getLong();
        dirty = false;
    }

    private static int checksum(ByteBuffer slot) {
        var crc = new CRC32C();
        crc.update(slot.slice(0, CHECKSUM_AT));
        return (int) crc.getValue();
    }
}
