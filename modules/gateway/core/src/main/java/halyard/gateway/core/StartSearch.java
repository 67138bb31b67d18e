package halyard.gateway.core;

import halyard.events.EventBlock;
import halyard.orders.RejectCause;
import org.agrona.DirectBuffer;

/** Finds where a shard's history stood at a reader's logon, which came before the gateway had heard of the shard. */
final class StartSearch extends Query {
    private final AwakeClock clock;
    private final Queries queries;
    private final Reader reader;
    private final Runnable onFound;
    /** The place lies between these two positions. */
    private final long low;

    private final long high;
    /** How far back from {@link #high} it looks. The place is likely near, and older history may be archived. */
    private final long step;

    private StartSearch(
            AwakeClock clock, Queries queries, Reader reader, Runnable onFound, long low, long high, long step) {
        this.clock = clock;
        this.queries = queries;
        this.reader = reader;
        this.onFound = onFound;
        this.low = low;
        this.high = high;
        this.step = step;
    }

    /** Sets the reader's place, at or before {@code end}, and then calls back. */
    static void start(AwakeClock clock, Queries queries, Reader reader, long end, Runnable onFound) {
        new StartSearch(clock, queries, reader, onFound, 0, end, 1).go();
    }

    @Override
    boolean isAbandoned() {
        return reader.ended;
    }

    @Override
    void ask(ReplicaRequests replica, long id) {
        replica.readHistory(id, probe(), Place.NO_OFFSET);
    }

    @Override
    void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
        long before = low;
        long upTo = high;
        for (int block = first; block < end; block += EventBlock.length(buffer, block)) {
            long start = EventBlock.position(buffer, block);
            if (EventBlock.timeMicros(buffer, block) >= reader.sinceMicros) {
                upTo = Math.min(upTo, start - 1);
                break;
            }
            before = Math.max(before, Math.max(start, EventBlock.lastCompletePosition(buffer, block)));
        }
        if (before == low && upTo == high) {
            retryLater();
        } else {
            finish();
            new StartSearch(clock, queries, reader, onFound, before, upTo, Math.min(step * 16, high)).go();
        }
    }

    @Override
    void onFailed(RejectCause cause) {
        retryLater();
        reader.onUnreadable(probe(), clock.nowNs());
    }

    private void go() {
        if (low < high) {
            queries.start(this);
        } else {
            reader.place = Place.after(high);
            onFound.run();
        }
    }

    private long probe() {
        return Math.max(high - step + 1, (low + high + 1) / 2);
    }
}
