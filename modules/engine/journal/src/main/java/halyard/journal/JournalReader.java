package halyard.journal;

import org.agrona.DirectBuffer;

/** Finds batches by offset: in memory if they are recent, and otherwise on disk, without blocking. */
public final class JournalReader {
    /** A disk read has started. Ask again in a later turn. */
    public static final int PENDING = -1;
    /** The disk has no intact batch there. */
    public static final int UNREADABLE = -2;

    private final Journal journal;
    private final TailRing ring;
    private final Segments segments;
    private final DiskWindow window;
    private final Batch checker;
    private final Runnable read;
    private final Runnable onRead = () -> reading = false;
    private DirectBuffer buffer;
    private boolean reading;
    private long readFor = -1;
    private long readAtRewrite = -1;
    private long syncedAtRead;

    JournalReader(Journal journal, TailRing ring, Segments segments, DiskWindow window, Batch checker) {
        this.journal = journal;
        this.ring = ring;
        this.segments = segments;
        this.window = window;
        this.checker = checker;
        read = window::read;
        buffer = ring.buffer();
    }

    /** What the last index from {@link #find} points into. */
    public DirectBuffer buffer() {
        return buffer;
    }

    /** Whether {@link #find} needs no disk for any batch from this offset on. */
    public boolean isInMemory(long offset) {
        return offset >= ring.start();
    }

    /** The index in {@link #buffer} of the batch at an offset between the journal's start and end. */
    public int find(long offset) {
        if (offset >= ring.start()) {
            buffer = ring.buffer();
            return ring.indexOf(offset);
        }
        if (reading) {
            return PENDING;
        }
        if (readAtRewrite == journal.rewrites() && offset < syncedAtRead) {
            int index = window.find(offset, checker);
            if (index >= 0) {
                buffer = window.buffer();
                return index;
            }
            if (readFor == offset) {
                return UNREADABLE;
            }
        }
        reading = true;
        readFor = offset;
        readAtRewrite = journal.rewrites();
        syncedAtRead = journal.filed();
        window.aimAt(offset);
        segments.run(read, onRead);
        return PENDING;
    }
}
