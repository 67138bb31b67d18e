package halyard.check;

import java.io.IOException;
import org.agrona.ExpandableArrayBuffer;

/** Where recorders leave their notes, in blocks. Each recorder's blocks form one lane. */
interface BlockSink {
    /** A block is handed over once it has this many bytes. */
    int BLOCK_LENGTH = 128 * 1024;

    /** Takes a lane's next block and returns a buffer for the one after. Safe from any thread. */
    ExpandableArrayBuffer exchange(int lane, ExpandableArrayBuffer block, int length);

    /** Marks the record complete. */
    void finish() throws IOException;
}
