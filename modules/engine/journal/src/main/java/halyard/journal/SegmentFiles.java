package halyard.journal;

import halyard.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/** Where the journal's bytes lie in its files. */
interface SegmentFiles {
    /** The file that holds an offset, or null if it is not ready or is gone. */
    @Nullable
    DiskFile fileFor(long offset);

    int size();

    default long positionOf(long offset) {
        return offset % size();
    }

    /** The bytes from an offset to the end of its file. */
    default long roomAfter(long offset) {
        return size() - positionOf(offset);
    }
}
