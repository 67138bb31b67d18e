package halyard.history;

import org.jspecify.annotations.Nullable;

/**
 * A copy of the stems' marks that keeps up with the runs while the ranges lag. The ranges' own can't, since they must
 * follow from the log up to the ranges' end. For the loop's thread.
 */
final class LatestStems {
    private final IdRanges ranges;
    private @Nullable StemMarks marks;
    private long end = -1;

    LatestStems(IdRanges ranges) {
        this.ranges = ranges;
    }

    /** The marks that a batch from this offset is to raise, if there can be any. No job may be running. */
    @Nullable
    StemMarks toRaiseFrom(long start) {
        if (end < start && ranges.trustedEnd() >= start) {
            marks = ranges.stems.copy();
            end = start;
        }
        return end >= start ? marks : null;
    }

    void onRaisedTo(long offset) {
        end = Math.max(end, offset);
    }

    /** Marks that bound every counter before an offset, if there are any. */
    @Nullable
    StemMarks covering(long offset) {
        return ranges.trustedEnd() >= offset ? ranges.stems : end >= offset ? marks : null;
    }
}
