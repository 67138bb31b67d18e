package halyard.journal;

import halyard.orders.FeatureLevel;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileIdentity;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The few facts that a replica keeps beside its journal. The file has two slots, written in turn, so a torn write
 * leaves the previous facts.
 */
public final class StateFile {
    /** The version of everything in a replica's folder that has no version of its own, once its shard has the highest level. */
    public static final int FORMAT_VERSION = FeatureLevel.CURRENT;

    public static final int OLDEST_FORMAT = 3;

    public static final int NO_SOURCE = -1;

    static final String NAME = "state";
    private static final long MAGIC = 0x44524159_4C414801L;
    private static final int VERSION_AT = 8;
    private static final int WRITES_AT = 32;
    private static final int SEGMENT_SIZE_AT = 40;
    private static final int CHECKSUM_AT = 124;
    /** They follow the first checksum, so that an earlier release can still tell that a later one wrote the slot. */
    private static final int TENANCIES_AT = 128;

    private static final int SECOND_CHECKSUM_AT = 140;
    /** All zeros, with its checksum, unless there is one. */
    private static final int PLEDGE_AT = 144;

    private static final int THIRD_CHECKSUM_AT = PLEDGE_AT + GivenPledge.LENGTH;

    private static final int SITES = 3;
    /** The three sites' run numbers share 8 bytes. */
    private static final int RUN_BITS = 21;

    private static final int LAST_RUN = (1 << RUN_BITS) - 1;

    private static final int INCOMPLETE = 1;
    private static final int COPIED = 2;
    private static final int REPLACES_LOST = 4;
    private static final int TAG_IS_LOGGED = 8;
    private static final int DIVERGED = 16;
    private static final int SYNCED_IS_FINAL = 32;
    private static final int SOURCE_SHIFT = 6;
    private static final int SOURCE = 3 << SOURCE_SHIFT;

    private final DiskFile file;
    private final ByteBuffer slot;
    private final int[] orderCapacities = new int[SITES];
    private final int[] tenancies = new int[SITES];
    private final int[] storedTenancies = new int[SITES];
    private ReplicaIdentity identity;
    private long writes;
    private int format = FeatureLevel.RAISES;
    private int segmentSize;
    private int promised;
    private int incarnation;
    private int flags = INCOMPLETE;
    private long syncedAtLeast;
    private long logTag;
    private int syncedChecksum;
    private int promisedInOverride;
    private FileIdentity stamp = FileIdentity.UNKNOWN;
    private long disputedPosition;
    private long runs;
    private GivenPledge pledge = GivenPledge.NONE;
    private boolean awaitsRecovery;
    private boolean dirty = true;
    private boolean writing;
    /** Whether a change waits that the journal's writes may pass. */
    private boolean hasNote;

    private boolean writingOnlyNote;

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

    /** It follows the shard's {@link FeatureLevel}, so that the release before can open the folder until that is raised. */
    public int format() {
        return format;
    }

    public void raiseFormat(int level) {
        dirty |= level > format;
        format = Math.max(format, level);
    }

    /** The highest epoch promised. It is on disk once {@link #isDurable}. */
    public int promised() {
        return promised;
    }

    public void promise(int epoch) {
        if (epoch > promised) {
            // Not sooner, so that an engine which was refused by its peers can go back to their release.
            raiseFormat(FeatureLevel.OLDEST_PEER);
            promised = epoch;
            dirty = true;
        }
    }

    /** The last epoch that an operator forced without one replica, or 0. */
    public int incarnation() {
        return incarnation;
    }

    public void setIncarnation(int epoch) {
        incarnation = epoch;
        dirty = true;
    }

    /** The last epoch that it promised as one of the two that an operator let go on, or 0. */
    public int promisedInOverride() {
        return promisedInOverride;
    }

    public void setPromisedInOverride(int epoch) {
        promisedInOverride = epoch;
        dirty = true;
    }

    /** Whether the folder was found empty, damaged or copied, and has not been filled from the peers since. */
    public boolean isIncomplete() {
        return has(INCOMPLETE | COPIED);
    }

    /** Every recovery with the peers ends by setting it to false, and counts only once that is durable. */
    public void setIncomplete(boolean incomplete) {
        set(incomplete ? INCOMPLETE : INCOMPLETE | COPIED | REPLACES_LOST, incomplete);
        if (awaitsRecovery && !incomplete) {
            awaitsRecovery = false;
            dirty = true;
        }
    }

    /** Has the end of this run's recovery wait for a write, even if the folder is whole. It is not stored. */
    void awaitRecovery() {
        awaitsRecovery = true;
    }

    /** Whether the replica may confirm entries once the state is written as it is now. */
    boolean letsReplicaConfirm() {
        return !isIncomplete() && !awaitsRecovery;
    }

    /** Whether it began empty on a node that was in use, and has not been filled since. Its shard is then not new. */
    public boolean replacesLostFolder() {
        return has(REPLACES_LOST);
    }

    void markAsReplacingLostFolder() {
        set(REPLACES_LOST, true);
    }

    /** Whether its books or events were found to be wrong. That lasts as long as the folder. */
    public boolean hasDiverged() {
        return has(DIVERGED);
    }

    public void markDiverged() {
        set(DIVERGED, true);
    }

    /** Where its state differed from one peer's with no third to ask, or 0 once a peer has agreed with it again. */
    public long disputedPosition() {
        return disputedPosition;
    }

    public void setDisputedPosition(long position) {
        disputedPosition = position;
        dirty = true;
    }

    /** The site whose checkpoint it took, until the third has agreed with it. Otherwise {@link #NO_SOURCE}. */
    public int source() {
        return ((flags & SOURCE) >>> SOURCE_SHIFT) - 1;
    }

    public void setSource(int site) {
        set(SOURCE, false);
        set((site + 1) << SOURCE_SHIFT, true);
    }

    /** How many resting orders a peer last had room for, or 0 if it has not said. */
    public int orderCapacity(int site) {
        return orderCapacities[site];
    }

    public void setOrderCapacity(int site, int orders) {
        dirty |= orderCapacities[site] != orders;
        orderCapacities[site] = orders;
    }

    /** The highest number that a run of a site's replica is known to have had, or 0. */
    public int latestRun(int site) {
        return (int) (runs >>> (site * RUN_BITS)) & LAST_RUN;
    }

    /** A number never falls, and stays at the last one that fits. */
    public void noteRun(int site, int run) {
        if (run > latestRun(site) && latestRun(site) < LAST_RUN) {
            runs += (long) (Math.min(run, LAST_RUN) - latestRun(site)) << (site * RUN_BITS);
            dirty = true;
        }
    }

    /** The highest tenancy that a site's seat is known to have had. */
    public int tenancy(int site) {
        return tenancies[site];
    }

    /** Returns whether that was news. A tenancy never falls. */
    public boolean noteTenancy(int site, int tenancy) {
        if (tenancy <= tenancies[site]) {
            return false;
        }
        raiseFormat(FeatureLevel.TENANCIES);
        tenancies[site] = tenancy;
        dirty = true;
        return true;
    }

    public boolean isTenancyStored(int site) {
        return storedTenancies[site] == tenancies[site];
    }

    /** It rises with each of them, so it tells an earlier state from a later one. */
    long sumOfStoredTenancies() {
        return (long) storedTenancies[0] + storedTenancies[1] + storedTenancies[2];
    }

    /** Whether its format has a place for {@link #pledge}. */
    public boolean storesPledges() {
        return format >= FeatureLevel.STORED_PLEDGES;
    }

    public GivenPledge pledge() {
        return pledge;
    }

    public void setPledge(GivenPledge given) {
        if (storesPledges() && !given.equals(pledge)) {
            pledge = given;
            dirty = true;
        }
    }

    /** See {@link Stamp}. */
    FileIdentity stamp() {
        return stamp;
    }

    void setStamp(FileIdentity file) {
        dirty |= !stamp.equals(file);
        stamp = file;
    }

    void setCopied(boolean copied) {
        set(COPIED, copied);
    }

    /** How many writes are known to be on disk. */
    long durableWrites() {
        return writing ? writes - 1 : writes;
    }

    /** Blocks. For a start, which must not mend the signs of a loss before the loss itself is on disk. */
    void markIncompleteNow() {
        setIncomplete(true);
        writeNow();
    }

    /** Blocks. */
    void writeNow() {
        if (stage()) {
            write();
            onWritten();
        }
    }

    /** Blocks. Makes it another site's, in both slots. */
    void giveTo(int site) {
        identity = new ReplicaIdentity(identity.venueId(), identity.shardCount(), identity.shard(), site);
        pledge = GivenPledge.NONE;
        for (int slots = 0; slots < 2; slots++) {
            touch();
            writeNow();
        }
    }

    /** Has it written again as it is, which shows how slow the disk is. */
    public void touch() {
        dirty = true;
    }

    public boolean isDurable() {
        return !dirty && !hasNote && !writing;
    }

    /** A note only helps a start to tell damage from a torn write, so no batch needs to wait for it. */
    public boolean isDurableButForNotes() {
        return !dirty && (!writing || writingOnlyNote);
    }

    /** Like {@link #setSyncedAtLeast}, and only a note unless the offset falls. */
    void noteProgress(long offset, int checksum, boolean isFinal, boolean isTagLogged) {
        boolean binds = dirty || offset < syncedAtLeast;
        setSyncedAtLeast(offset, checksum, isFinal);
        if (isTagLogged) {
            set(TAG_IS_LOGGED, true);
        }
        hasNote |= dirty;
        dirty = binds;
    }

    /** Has the state written again as it is, which shows whether its disk works. */
    void repeatNote() {
        hasNote = true;
    }

    int segmentSize() {
        return segmentSize;
    }

    /** A journal that is found to end before this was damaged, not torn. */
    long syncedAtLeast() {
        return syncedAtLeast;
    }

    /** Of the batch that ends at {@link #syncedAtLeast}, or 0 if it is not known. */
    int syncedChecksum() {
        return syncedChecksum;
    }

    /** Whether all before {@link #syncedAtLeast} is known to be final. No batch can say that of itself. */
    boolean isSyncedFinal() {
        return has(SYNCED_IS_FINAL);
    }

    void setSyncedAtLeast(long offset, int checksum, boolean isFinal) {
        set(SYNCED_IS_FINAL, isFinal);
        dirty |= syncedAtLeast != offset || syncedChecksum != checksum;
        syncedAtLeast = offset;
        syncedChecksum = checksum;
    }

    /** What marks this journal's records in the commit log, or 0. */
    long logTag() {
        return logTag;
    }

    void setLogTag(long tag) {
        logTag = tag;
        set(TAG_IS_LOGGED, false);
        dirty = true;
    }

    /** Whether the commit log has been written under the tag. One that doesn't show it is then not this node's. */
    boolean isTagLogged() {
        return has(TAG_IS_LOGGED);
    }

    private boolean has(int anyOfFlags) {
        return (flags & anyOfFlags) != 0;
    }

    private void set(int someFlags, boolean on) {
        int changed = on ? flags | someFlags : flags & ~someFlags;
        dirty |= changed != flags;
        flags = changed;
    }

    /** Stages any change for {@link #write}. */
    boolean stage() {
        if (!dirty && !hasNote) {
            return false;
        }
        slot.clear().putLong(MAGIC).putInt(format).putLong(identity.venueId());
        slot.putInt(identity.shardCount()).putInt(identity.shard()).putInt(identity.site());
        slot.putLong(++writes).putInt(segmentSize).putInt(promised).putInt(incarnation);
        slot.putInt(format < FeatureLevel.STORED_DOUBTS ? flags & ~SOURCE : flags)
                .putLong(syncedAtLeast)
                .putLong(logTag)
                .putInt(syncedChecksum)
                .putInt(promisedInOverride);
        slot.putLong(stamp.inode()).putLong(stamp.birthNs()).putLong(disputedPosition);
        for (int orders : orderCapacities) {
            slot.putInt(orders);
        }
        slot.putLong(runs);
        slot.putInt(checksum(slot, CHECKSUM_AT));
        for (int tenancy : tenancies) {
            slot.putInt(tenancy);
        }
        slot.putInt(checksum(slot, SECOND_CHECKSUM_AT));
        pledge.write(slot);
        slot.putInt(thirdChecksum(slot));
        writingOnlyNote = !dirty;
        dirty = false;
        hasNote = false;
        writing = true;
        return true;
    }

    /** Blocks. */
    void write() {
        file.write((writes & 1) * Disk.BLOCK_SIZE, slot.clear());
    }

    void onWritten() {
        if (writing) {
            readTenancies(storedTenancies);
        }
        writing = false;
    }

    void close() {
        file.close();
    }

    /** The size that a folder was made with, or the given one if no slot is intact. */
    static int segmentSizeOf(Disk disk, int otherwise) {
        ByteBuffer slot = disk.allocateAligned(Disk.BLOCK_SIZE).order(ByteOrder.LITTLE_ENDIAN);
        return readNewest(disk, slot) ? slot.getInt(SEGMENT_SIZE_AT) : otherwise;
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
                        || read.getInt(CHECKSUM_AT) != checksum(read, CHECKSUM_AT)
                        || read.getLong(0) != MAGIC) {
                    continue;
                }
                if (read.getInt(VERSION_AT) > FORMAT_VERSION) {
                    throw unreadable(read.getInt(VERSION_AT), "a later release wrote it");
                }
                boolean isIntact = read.getInt(VERSION_AT) < FeatureLevel.TENANCIES
                        || read.getInt(SECOND_CHECKSUM_AT) == checksum(read, SECOND_CHECKSUM_AT);
                isIntact &= read.getInt(VERSION_AT) < FeatureLevel.STORED_PLEDGES
                        || read.getInt(THIRD_CHECKSUM_AT) == thirdChecksum(read);
                if (isIntact && read.getLong(WRITES_AT) > newest) {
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
        format = Math.max(format, slot.getInt(VERSION_AT));
        writes = slot.getLong();
        segmentSize = slot.getInt();
        promised = slot.getInt();
        incarnation = slot.getInt();
        flags = slot.getInt();
        syncedAtLeast = slot.getLong();
        logTag = slot.getLong();
        syncedChecksum = slot.getInt();
        promisedInOverride = slot.getInt();
        stamp = new FileIdentity(slot.getLong(), slot.getLong());
        disputedPosition = slot.getLong();
        Arrays.setAll(orderCapacities, site -> slot.getInt());
        runs = slot.getLong();
        if (format >= FeatureLevel.TENANCIES) {
            readTenancies(tenancies);
            readTenancies(storedTenancies);
        }
        if (storesPledges()) {
            pledge = GivenPledge.read(slot.position(PLEDGE_AT));
        }
        dirty = false;
    }

    private void readTenancies(int[] into) {
        for (int site = 0; site < SITES; site++) {
            into[site] = slot.getInt(TENANCIES_AT + site * Integer.BYTES);
        }
    }

    private static int thirdChecksum(ByteBuffer slot) {
        return slot.getLong(PLEDGE_AT) == 0 ? 0 : checksum(slot, THIRD_CHECKSUM_AT);
    }

    private static int checksum(ByteBuffer slot, int length) {
        var crc = new CRC32C();
        crc.update(slot.slice(0, length));
        return (int) crc.getValue();
    }
}
