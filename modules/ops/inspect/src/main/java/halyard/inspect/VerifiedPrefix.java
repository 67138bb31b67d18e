package halyard.inspect;

import halyard.events.EventBlock;
import halyard.history.StoredHistory;
import java.util.Map;

/**
 * A history up to a checkpoint, as the {@link Verifier} found it. A later check can go on from here.
 *
 * @param lastBlock the offset of the block that ends it
 */
public record VerifiedPrefix(long end, long lastBlock, int lastChecksum, long digest, EventOrder.Counts counts) {
    static final VerifiedPrefix NONE = new VerifiedPrefix(0, 0, 0, 0, new EventOrder.Counts(0, 0, 0, 0, Map.of()));

    /** A quick test. Only the digest proves it. */
    boolean seemsToStart(StoredHistory history) {
        if (end == 0) {
            return true;
        }
        int block = end <= history.end() ? history.find(lastBlock) : -1;
        return block >= 0 && EventBlock.checksum(history.buffer(), block) == lastChecksum;
    }
}
