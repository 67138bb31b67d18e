package halyard.history;

import halyard.events.EventBlock;
import halyard.orders.ClientId;
import halyard.orders.Era;
import org.agrona.DirectBuffer;

/**
 * Looks some of a log's IDs up in its stored index, since no checksum ties the two together. The samples are densest
 * where an era begins: an index that is left from a lost history goes wrong from there on.
 */
public final class IndexSpotCheck {
    /** Each gap between samples is this part of the era so far. */
    private static final int THINNING = 4;

    private final StoredIndex index;
    private final EntryScanner scanner = new EntryScanner(new IdHasher(0, IdHasher.BITS), this::onId);
    private int era;
    private long blocksInEra;
    private long blocksToSkip;
    private long offset;
    private boolean isSampled;
    private boolean hasMissed;

    public IndexSpotCheck(StoredIndex index) {
        this.index = index;
    }

    /** Whether the index has lacked an ID from a block that it covers. */
    public boolean hasMissed() {
        return hasMissed;
    }

    /** Takes intact blocks in the order of the log. */
    public void onBlock(DirectBuffer buffer, int block, long blockOffset) {
        if (Era.of(EventBlock.epoch(buffer, block)) != era) {
            era = Era.of(EventBlock.epoch(buffer, block));
            blocksInEra = 0;
            blocksToSkip = 0;
        }
        if (blocksToSkip > 0) {
            blocksToSkip--;
        } else if (!hasMissed && !EventBlock.continuesGroup(buffer, block)) {
            offset = blockOffset;
            isSampled = false;
            scanner.scan(buffer, block, blockOffset);
        }
    }

    private void onId(int account, ClientId id) {
        if (isSampled) {
            return;
        }
        isSampled = true;
        blocksToSkip = blocksInEra / THINNING;
        blocksInEra += 1 + blocksToSkip;
        hasMissed = index.searchStart(account, scanner.instrument(), id) > offset;
    }
}
