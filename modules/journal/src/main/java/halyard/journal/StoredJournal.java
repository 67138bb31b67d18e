package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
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
    private final List<String> names;
    private final Map<String, DiskFile> files = new HashMap<>();
    private final Batch checker = new Batch(SETTINGS.maxBatch());
    private final DiskWindow window;
    private Anchor end = Anchor.ORIGIN;
    private int batch;

    /** The disk's owner closes the files. The state is read first, so the journal reaches at least what it says. */
    public StoredJournal(Disk disk, ReplicaIdentity owner) {
        this.disk = disk;
        this.owner = owner;
        state = new StateFile(disk, owner, SETTINGS.segment());
        names = disk.list();
        window = new DiskWindow(disk, this, SETTINGS);
    }

    /** Whose journal a folder holds, or null if its state is missing or damaged. Throws for another format. */
    public static @Nullable ReplicaIdentity ownerOf(Disk disk) {
        return disk.list().contains(StateFile.NAME) ? StateFile.ownerOf(disk) : null;
    }

    /** See {@link StateFile#isIncomplete}. */
    public boolean isIncomplete() {
        return state.isIncomplete();
    }

    /** See {@link StateFile#incarnation}. */
    public int incarnation() {
        return state.incarnation();
    }

    /** A journal that is found to end before this was damaged, not torn. */
    public long syncedAtLeast() {
        return state.syncedAtLeast();
    }

    public void seek(Anchor anchor) {
        end = anchor;
    }

    /** Moves to the next batch, unless none is intact and chained to the last. */
    public boolean next() {
        batch = window.find(end.offset(), checker);
        if (batch < 0) {
            window.aimAt(end.offset());
            window.read();
            batch = window.find(end.offset(), checker);
        }
        DirectBuffer bytes = buffer();
        if (batch < 0 || Batch.previousChecksum(bytes, batch) != end.checksum()) {
            return false;
        }
        end = new Anchor(
                end.offset() + Batch.length(bytes, batch), Batch.checksum(bytes, batch), Batch.epoch(bytes, batch));
        return true;
    }

    public DirectBuffer buffer() {
        return window.buffer();
    }

    /** Where the batch lies in {@link #buffer}. */
    public int batch() {
        return batch;
    }

    /** The place after the batch. */
    public Anchor end() {
        return end;
    }

    /** The name of the file that holds an offset. */
    public String fileNameOf(long offset) {
        return Segments.nameOf(offset / size());
    }

    /** Writes this state into a copy of the folder. It is marked incomplete, since the original may have gone on. */
    public void writeStateOfCopy(Disk copy, long syncedAtLeast) {
        var copied = new StateFile(copy, owner, size());
        copied.promise(state.promised());
        copied.setIncarnation(state.incarnation());
        copied.setSyncedAtLeast(syncedAtLeast);
        copied.stage();
        copied.write();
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
