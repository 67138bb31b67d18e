package halyard.history;

import halyard.events.EventBlock;
import org.agrona.BitUtil;

/**
 * The positions of some of the tail's actions. A block stores only its first position, so without a landmark a repeat
 * must count through all the events before its own. Any may be missing.
 */
final class Landmarks {
    static final long NONE = 0;

    /** How far before an event its landmark usually lies, at most. */
    static final int USUAL_DISTANCE = 320;

    /** There is room for one landmark in each stretch of the log of 2 to this power bytes. */
    private static final int STRETCH_BITS = 8;

    // A landmark is a Place: its event's offset in the log, and how many groups end before it in its block.
    private final long[] byStretch;
    private final int[] notedStarts = new int[EntryScanner.MAX_ENTRIES];
    private final long[] notedPositions = new long[EntryScanner.MAX_ENTRIES];
    private int noted;

    Landmarks(HistorySettings settings) {
        byStretch = new long[BitUtil.findNextPositivePowerOfTwo((int) (settings.keptTailBytes() >>> STRETCH_BITS))];
    }

    /** Of an action in the block that is being made. */
    void note(int startInBlock, long position) {
        notedStarts[noted] = startInBlock;
        notedPositions[noted++] = position;
    }

    /** That block has been appended. */
    void keepNoted(long blockOffset, long firstPosition) {
        for (int i = 0; i < noted; i++) {
            long offset = blockOffset + notedStarts[i];
            byStretch[indexOf(offset)] = Place.of(offset, (int) (notedPositions[i] - firstPosition), 0);
        }
    }

    void forgetNoted() {
        noted = 0;
    }

    /** A landmark shortly before a place and in its block, or {@link #NONE}. */
    long before(long place) {
        long block = Place.blockOffset(place);
        long event = block + Place.startInBlock(place);
        long landmark = byStretch[indexOf(event)];
        if (offsetOf(landmark) > event || offsetOf(landmark) <= block) {
            landmark = byStretch[indexOf(event - (1 << STRETCH_BITS))];
        }
        return offsetOf(landmark) > event || offsetOf(landmark) <= block ? NONE : landmark;
    }

    /** Loads what {@link #before} will read. The result means nothing, but must be kept. */
    long warm(long place) {
        return byStretch[indexOf(Place.blockOffset(place) + Place.startInBlock(place))];
    }

    static long offsetOf(long landmark) {
        return Place.blockOffset(landmark);
    }

    /** To be added to {@link EventBlock#position}. */
    static int groupsBefore(long landmark) {
        return Place.startInBlock(landmark);
    }

    private int indexOf(long offset) {
        return (int) (offset >>> STRETCH_BITS) & (byStretch.length - 1);
    }
}
