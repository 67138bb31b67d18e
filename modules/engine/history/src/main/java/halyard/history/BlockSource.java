package halyard.history;

import org.agrona.DirectBuffer;

/** Somewhere that blocks of history can be had: the memory tail, or the files. */
interface BlockSource {
    /** Makes the block at this offset available, and returns where it is in {@link #buffer}. */
    int load(long offset);

    /** Holds the block that was loaded last. */
    DirectBuffer buffer();
}
