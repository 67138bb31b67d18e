package halyard.history;

import halyard.orders.ClientId;

/**
 * Rules IDs out of a {@link History} from one other thread, with no lock. It is the index's memory as of one moment. That
 * memory may later be used again, so an answer counts only if {@link History#isCurrent} holds after it was given.
 */
public final class IdScreen {
    private final IdHasher hasher;
    private final RunScreen runs;
    private final RecentTable[] tables;
    private final boolean complete;

    /** {@code complete} is false while the runs lag the tables. */
    IdScreen(IdHasher hasher, RunScreen runs, RecentTable[] tables, boolean complete) {
        this.hasher = hasher;
        this.runs = runs;
        this.tables = tables;
        this.complete = complete;
    }

    /** False after a start, until the index has caught up with the log. No ID can be proved new meanwhile. */
    public boolean isComplete() {
        return complete;
    }

    /** Where the recent part of the history begins. */
    public long recentFrom() {
        return runs.end;
    }

    /** True means that at most the recent part has the ID. It costs no cache miss, and holds for most that count up. */
    public boolean isPlainlyRecent(ClientId id) {
        return complete && runs.isAboveItsStem(id);
    }

    public long hash(int account, int instrument, ClientId id) {
        return hasher.hash(account, instrument, id);
    }

    /** Loads what these IDs need into the cache, all at once. The result means nothing, but must be kept. */
    public long warm(long[] hashes, int[] accounts, int count, boolean withRecent) {
        long sum = runs.warm(hashes, accounts, count);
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
        return !complete || runs.mayHold(hash, account, instrument, id);
    }
}
