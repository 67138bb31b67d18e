package halyard.journal;

import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Walks the batches in a journal's folder from outside its replica, which may be running. Every call blocks. */
public final class StoredJournal implements SegmentFiles {
    // A folder keeps its own segment size, and no other setting limits what can be read.
    private static final JournalSettings SETTINGS = JournalSettings.withSegmentMb(1);

    private final Disk disk;
    private final ReplicaIdentity owner;
    private final StateFile state;
    private final boolean hasLostLog;
    private final long loggedAtLeast;
    private final List<String> names;
    private final Map<String, DiskFile> files = new HashMap<>();
    private final JournalScan scan;

    /** The disks' owner closes the files. The state is read first, so the journal reaches at least what it says. */
    public StoredJournal(Disk disk, Disk logFolder, ReplicaIdentity owner) {
        this.disk = disk;
        this.owner = owner;
        state = new StateFile(disk, owner, SETTINGS.segment());
        // Before the segments, which by then have whatever the log has given up.
        long logSize = CommitLog.sizeOn(logFolder);
        // A running replica writes during a read, so only a second read has all that the first one's notes name.
        loggedAtLeast = readLog(logFolder, logSize).syncedAtLeast();
        LoggedBatches.Tagged logged = readLog(logFolder, logSize);
        hasLostLog = (logSize < SETTINGS.commitLogBeside(state.segmentSize()) && state.logTag() != 0)
                || logged.isLostTo(state);
        names = disk.list();
        scan = new JournalScan(new DiskWindow(disk, this, SETTINGS), logged, new Batch(SETTINGS.maxBatch()), owner);
    }

    private LoggedBatches.Tagged readLog(Disk logFolder, long size) {
        if (size == 0) {
            return LoggedBatches.none().under(0);
        }
        try (DiskFile file = logFolder.openWriteThrough(CommitLog.NAME)) {
            var claim = new LogClaim(logFolder, owner.shard(), state.stamp());
            return KeptLogs.fullest(logFolder, LoggedBatches.read(logFolder, file), state.logTag(), claim);
        }
    }

    /** Whose journal a folder holds, or null if its state is missing or damaged. Throws for another format. */
    public static @Nullable ReplicaIdentity ownerOf(Disk disk) {
        return disk.list().contains(StateFile.NAME) ? StateFile.ownerOf(disk) : null;
    }

    /** Whether it is marked as {@link StateFile#isIncomplete incomplete}, or a start would mark it so. */
    public boolean isIncomplete() {
        return state.isIncomplete() || hasLostLog;
    }

    /** Whether it is neither incomplete nor a copy of the files, so that it has all that its replica ever synced. */
    public boolean isWhole() {
        return !isIncomplete() && !Stamp.showsCopy(disk, state);
    }

    /** Whether {@link #writeStateOfCopy} wrote its state, and no replica has run on it since. */
    public boolean isCopy() {
        return state.isIncomplete() && state.logTag() == 0;
    }

    /** See {@link StateFile#hasDiverged}. */
    public boolean hasDiverged() {
        return state.hasDiverged();
    }

    /** See {@link StateFile#disputedPosition}. */
    public boolean isDisputed() {
        return state.disputedPosition() > 0;
    }

    /** See {@link StateFile#incarnation}. */
    public int incarnation() {
        return state.incarnation();
    }

    /** A journal that is found to end before this was damaged, not torn. */
    public long syncedAtLeast() {
        return Math.max(state.syncedAtLeast(), loggedAtLeast);
    }

    public void seek(Anchor anchor) {
        scan.seek(anchor);
    }

    /** Moves to the next batch, unless none is intact and chained to the last. */
    public boolean next() {
        // The log would hide damage to a segment, but only until it is overwritten.
        return scan.next() && (scan.isFiled() || end().offset() > state.syncedAtLeast());
    }

    public DirectBuffer buffer() {
        return scan.buffer();
    }

    /** Where the batch lies in {@link #buffer}. */
    public int batch() {
        return scan.batch();
    }

    /** The place after the batch. */
    public Anchor end() {
        return scan.end();
    }

    /** The name of the file that holds an offset. */
    public String fileNameOf(long offset) {
        return Segments.nameOf(offset / size());
    }

    /** Adds the present batch to a copy of the segments, if it is from the commit log: the copy may lack it. */
    public void fileInCopy(Disk copy) {
        if (!scan.isLogged()) {
            return;
        }
        byte[] bytes = new byte[Batch.length(buffer(), batch())];
        buffer().getBytes(batch(), bytes);
        for (int done = 0, length; done < bytes.length; done += length) {
            long offset = end().offset() - bytes.length + done;
            length = (int) Math.min(bytes.length - done, roomAfter(offset));
            try (DiskFile file = copy.open(fileNameOf(offset))) {
                file.write(positionOf(offset), ByteBuffer.wrap(bytes, done, length));
                file.sync();
            }
        }
    }

    /** Writes this state into a copy of the folder. It is marked incomplete, since the original may have gone on. */
    public void writeStateOfCopy(Disk copy, long syncedAtLeast) {
        var copied = new StateFile(copy, owner, size());
        copied.promise(state.promised());
        copied.setIncarnation(state.incarnation());
        for (int site = 0; site < Site.COUNT; site++) {
            copied.noteTenancy(site, state.tenancy(site));
        }
        copied.setSyncedAtLeast(syncedAtLeast, 0, false);
        copied.setDisputedPosition(state.disputedPosition());
        if (state.hasDiverged()) {
            copied.markDiverged();
        }
        copied.stage();
        copied.write();
    }

    /** Notes in the state of a copy that its journal is final up to a place. */
    public static void markCopyFinal(Disk copy, ReplicaIdentity owner, Anchor end) {
        var copied = new StateFile(copy, owner, SETTINGS.segment());
        copied.setSyncedAtLeast(end.offset(), end.checksum(), true);
        copied.writeNow();
        copied.close();
    }

    /** Makes a copy another site's. Its state is then no second opinion on the first site's. */
    public static void giveCopyTo(Disk copy, ReplicaIdentity owner, Site site) {
        var copied = new StateFile(copy, owner, SETTINGS.segment());
        copied.setSource(owner.site());
        copied.giveTo(site.ordinal());
        copied.close();
    }

    @Override
    public @Nullable DiskFile fileFor(long offset) {
        String name = fileNameOf(offset);
        return names.contains(name) ? files.computeIfAbsent(name, disk::openWriteThrough) : null;
    }

    @Override
    public int size() {
        return state.segmentSize();
    }
}
