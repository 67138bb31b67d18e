package halyard.history;

import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;

/** Rules IDs out of the index files as of one moment, by the filter and the ranges. For one thread. */
final class RunScreen {
    /** How far the files reach. */
    final long end;

    private final IdFilter.View filter;
    private final @Nullable StemMarks stems;
    private final IdRanges.Reader ranges;

    /** After a start and in a spike, the ranges lag the files. */
    private final long rangesEnd;

    RunScreen(long end, IdFilter.View filter, IdRanges ranges, IdRanges.Reader reader, LatestStems latest) {
        this.end = end;
        this.filter = filter;
        this.ranges = reader;
        stems = latest.covering(end);
        rangesEnd = ranges.trustedEnd();
    }

    boolean isAboveItsStem(ClientId id) {
        return stems != null && stems.isBelow(id);
    }

    /** Loads what is asked first into the cache. The result means nothing, but must be kept. */
    long warm(long[] hashes, int[] accounts, int count) {
        long sum = filter.start == 0 || rangesEnd < end ? filter.warm(hashes, count) : 0;
        return filter.start == 0 ? sum : sum + ranges.warm(accounts, count);
    }

    boolean mayHold(long hash, int account, int instrument, ClientId id) {
        if (filter.start == 0) { // While it has every ID, it alone rules out nearly all, with one cache miss.
            return end > 0 && filter.mayHold(hash, account, instrument, id) && mayLieBefore(end, account, id);
        }
        return mayLieBefore(end, account, id)
                && (mayLieBefore(filter.start, account, id) || filter.mayHold(hash, account, instrument, id));
    }

    /** No file has the key from this offset on. */
    long searchEnd(IdKey key) {
        return filter.mayHold(key.hash, key.account, key.instrument, key.id) ? end : filter.start;
    }

    private boolean mayLieBefore(long offset, int account, ClientId id) {
        return rangesEnd < offset ? !isAboveItsStem(id) : ranges.mayHoldBefore(offset, account, id);
    }
}
