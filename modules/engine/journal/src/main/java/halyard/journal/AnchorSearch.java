package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Looks for a checkpoint's place in the segments of a journal that is not open. */
public final class AnchorSearch implements SegmentFiles {
    private final Disk disk;
    private final JournalSettings settings;
    private final int size;
    private final List<String> names;
    private final Map<String, DiskFile> files = new HashMap<>();

    private AnchorSearch(Disk disk, JournalSettings settings) {
        this.disk = disk;
        this.settings = settings;
        size = StateFile.segmentSizeOf(disk, settings.segment());
        names = disk.list();
    }

    /** Blocks. Whether the segments have the batch that ends there, or the one that follows it. */
    public static boolean finds(Anchor anchor, Disk journal, JournalSettings settings) {
        var search = new AnchorSearch(journal, settings);
        try {
            return search.finds(anchor);
        } finally {
            search.files.values().forEach(DiskFile::close);
        }
    }

    private boolean finds(Anchor anchor) {
        var window = new DiskWindow(disk, this, settings);
        var checker = new Batch(settings.maxBatch());
        DirectBuffer bytes = window.buffer();
        window.aimAt(anchor.offset());
        window.read();
        int next = window.find(anchor.offset(), checker);
        if (next >= 0) {
            return Batch.previousChecksum(bytes, next) == anchor.checksum();
        }
        long earliest = Math.max(0, anchor.offset() - settings.maxBatch());
        window.aimAt(earliest);
        window.read();
        for (long offset = earliest; offset < anchor.offset(); offset++) {
            int batch = window.find(offset, checker);
            if (batch >= 0 && offset + Batch.length(bytes, batch) == anchor.offset()) {
                return Batch.checksum(bytes, batch) == anchor.checksum();
            }
        }
        return false;
    }

    @Override
    public @Nullable DiskFile fileFor(long offset) {
        String name = Segments.nameOf(offset / size);
        return names.contains(name) ? files.computeIfAbsent(name, disk::openWriteThrough) : null;
    }

    @Override
    public int size() {
        return size;
    }
}
