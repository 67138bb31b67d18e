package halyard.history;

import org.agrona.BitUtil;

/**
 * The positions of the tail's actions. A block stores only its first position, so without a landmark a repeat must count through all the
 * events before its own. Any may be missing.
 */
final class Landmarks {
    static final long NONE = -1;

    /** Whatever an ID's place can name is at least this long, so no two start in one grain. */
    private static final int GRAIN_BITS = 3;

    /** A stretch has a grain for each bit of an int. */
    private static final int STRETCH_BITS = GRAIN_BITS + 5;

    /** The low half marks the grains in which actions with consecutive positions start. The high half is the low bits of the first position. */
    private final long[] byStretch;

    private final int[] notedStarts = new int[EntryScanner.MAX_ENTRIES];
    private final int[] notedPositions = new int[EntryScanner.MAX_ENTRIES];
    private int noted;

    // The part of the log that the stretches describe.
    private long start;
    private long end = -1;

    Landmarks(HistorySettings settings) {
        byStretch = new long[BitUtil.findNextPositivePowerOfTwo((int) (settings.keptTailBytes() >>> STRETCH_BITS))];
    }

    /** Of an action in the block that is being made. */
    void note(int startInBlock, long position) {
        notedStarts[noted] = startInBlock;
        notedPositions[noted++] = (int) position;
    }

    /** That block has been appended. */
    void keepNoted(long blockOffset, int length) {
        long firstNew = blockOffset == end ? stretchOf(end - 1) + 1 : stretchOf(blockOffset);
        long last = stretchOf(blockOffset + length - 1);
        for (long stretch = firstNew; stretch <= last; stretch++) {
            byStretch[indexOf(stretch)] = 0;
        }
        start = Math.max(blockOffset == end ? start : blockOffset, (last + 1 - byStretch.length) << STRETCH_BITS);
        end = blockOffset + length;
        for (int i = 0; i < noted; i++) {
            long offset = blockOffset + notedStarts[i];
            if (offset >= start) {
                mark(offset, notedPositions[i]);
            }
        }
    }

    void forgetNoted() {
        noted = 0;
    }

    /** The position of the action at a place, or {@link #NONE}. */
    long positionOf(long place, long firstOfBlock) {
        long offset = offsetOf(place);
        long word = warm(place);
        int grain = grainOf(offset);
        if (offset < start || offset >= end || ((int) word & grain) == 0) {
            return NONE;
        }
        int lowBits = (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & (grain - 1));
        return firstOfBlock + (lowBits - (int) firstOfBlock);
    }

    /** Loads what {@link #positionOf} will read. */
    long warm(long place) {
        return byStretch[indexOf(stretchOf(offsetOf(place)))];
    }

    private void mark(long offset, int position) {
        int index = indexOf(stretchOf(offset));
        long word = byStretch[index];
        int first = position - Integer.bitCount((int) word);
        if (word == 0 || first == (int) (word >>> Integer.SIZE)) {
            byStretch[index] = word | (long) first << Integer.SIZE | Integer.toUnsignedLong(grainOf(offset));
        }
    }

    private static long offsetOf(long place) {
        return Place.blockOffset(place) + Place.startInBlock(place);
    }

    private static long stretchOf(long offset) {
        return offset >>> STRETCH_BITS;
    }

    private static int grainOf(long offset) {
        return 1 << (int) (offset >>> GRAIN_BITS);
    }

    private int indexOf(long stretch) {
        return (int) stretch & (byStretch.length - 1);
    }
}
