package halyard.inspect;

import halyard.events.EventBlock;
import halyard.history.StoredHistory;
import halyard.history.StoredIndex;
import halyard.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A history up to a checkpoint, as the {@link Verifier} found it. A later check can go on from here.
 *
 * @param lastBlock the offset of the block that ends it
 */
public record VerifiedPrefix(long end, long lastBlock, int lastChecksum, long digest, EventOrder.Counts counts) {
    static final VerifiedPrefix NONE = new VerifiedPrefix(0, 0, 0, 0, new EventOrder.Counts(0, 0, 0, 0, Map.of()));

    /**
     * Deletes the files of a copy's index that cover later events. A later backup proves only that its history begins
     * with this prefix, and after a restore or a resume it has other events from there on.
     *
     * @param origin the folder that the index was saved with. The ranges stay as far as the copy has its events.
     */
    void trimIndexOf(Replica copy, Replica origin) throws IOException {
        long sharedEnd = copy.ask(ours -> origin.ask(theirs -> sharedEnd(ours, theirs)));
        List<String> foreign = copy.ask(history -> history.index().filesReachingPast(sharedEnd));
        Path folder = copy.folder().resolve("history");
        for (String name : copy.ask(history -> history.index().filesReachingPast(end))) {
            if (!name.equals(StoredIndex.RANGES) || foreign.contains(name)) {
                Files.delete(folder.resolve(name));
            }
        }
        new FileDisk(folder).syncFolder();
    }

    private long sharedEnd(StoredHistory one, StoredHistory other) {
        long offset = end;
        while (offset < Math.min(one.end(), other.end())) {
            int block = one.find(offset);
            int twin = other.find(offset);
            if (block < 0
                    || twin < 0
                    || EventBlock.checksum(one.buffer(), block) != EventBlock.checksum(other.buffer(), twin)) {
                break;
            }
            offset += EventBlock.length(one.buffer(), block);
        }
        return offset;
    }

    /** A quick test. Only the digest proves it. */
    boolean seemsToStart(StoredHistory history) {
        if (end == 0) {
            return true;
        }
        int block = end <= history.end() ? history.find(lastBlock) : -1;
        return block >= 0 && EventBlock.checksum(history.buffer(), block) == lastChecksum;
    }
}
