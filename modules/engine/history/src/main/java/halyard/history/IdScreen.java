package halyard.history;

import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;

/**
 * Rules IDs out of a {@link History} from another thread, with no lock. It is the index's memory as of one moment. That
 * memory may later be used again, so an answer counts only if {@link History#isCurrent} holds after it was given.
 */
public final class IdScreen {
    private final IdHasher hasher;
    private final IdFilter.View filter;
    private final @Nullable CounterMarks marks;
    private final RecentTable[] tables;
    private final long indexedEnd;
    private final boolean complete;

    /** The marks are null while they lag the runs, and {@code complete} is false while the runs lag the tables. */
    IdScreen(
            IdHasher hasher,
            IdFilter.View filter,
            @Nullable CounterMarks marks,
            RecentTable[] tables,
            long indexedEnd,
            boolean complete) {
        this.hasher = hasher;
        this.filter = filter;
        this.marks = marks;
        this.tables = tables;
        this.indexedEnd = indexedEnd;
        this.complete = complete;
    }

    /** False after a start, until the index has caught up with the log. No ID can be proved new meanwhile. */
    public boolean isComplete() {
        return complete;
    }

    /** Where the recent part of the history begins. */
    public long recentFrom() {
        return indexedEnd;
    }

    /** True means that at most the recent part has the ID. It costs no cache miss, and holds for most that count up. */
    public boolean isPlainlyRecent(ClientId id) {
        return complete && marks != null && marks.isAboveItsStem(id);
    }

    public long hash(int account, int instrument, ClientId id) {
        return hasher.hash(account, instrument, id);
    }

    /** Loads what these hashes need into the cache, all at once. The result means nothing, but must be kept. */
    public long warm(long[] hashes, int count, boolean withRecent) {
        long sum = filter.warm(hashes, count);
        for (int i = 0; withRecent && i < tables.length; i++) {
            sum += tables[i].warm(hashes, count);
        }
        return sum;
    }

    /** False means that no action has had or reserved the ID. The recent part is left out unless it is asked for. */
    public boolean mayHold(long hash, int account, int instrument, ClientId id, boolean withRecent) {
        for (int i = 0; withRecent && i < tables.length; i++) {
            if (tables[i].first(hash) >= 0) {
                return true;
            }
        }
        return !complete
                || (indexedEnd > 0
                        && filter.mayHold(hash, account, instrument, id)
                        && (marks == null || !marks.isAbove(account, id)));
    }
}
