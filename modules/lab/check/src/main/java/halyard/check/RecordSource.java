package halyard.check;

import org.agrona.DirectBuffer;

/** A finished record, to be read lane by lane. */
interface RecordSource {
    /** Hears of each block. The buffer is valid only during the call. */
    interface BlockHandler {
        void onBlock(DirectBuffer block, int length);
    }

    int laneCount();

    /** The size of all notes, uncompressed. */
    long length();

    /** Safe from several threads at once. */
    void read(int lane, BlockHandler handler);
}
