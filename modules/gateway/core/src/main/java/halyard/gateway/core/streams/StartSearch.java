package halyard.gateway.core.streams;

import halyard.events.EventBlock;
import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.queries.Queries;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** Finds, for each reader, the last position up to a stamp. Each page serves all of them. */
final class StartSearch {
    private static final class Sought {
        final Reader reader;
        final Stamp stamp;
        // Its place lies between these positions.
        long low;
        long high;

        Sought(Reader reader, Stamp stamp, long high) {
            this.reader = reader;
            this.stamp = stamp;
            low = reader.place().position();

            this.high = stamp.epoch() == Stamp.NONE.epoch() ? low : high;
        }

        void narrow(DirectBuffer buffer, int first, int end) {
            for (int block = first; block < end && low < high; block += EventBlock.length(buffer, block)) {
                long start = EventBlock.position(buffer, block);
                if (new Stamp(EventBlock.epoch(buffer, block), EventBlock.timeMicros(buffer, block)).compareTo(stamp)
                        > 0) {
                    high = Math.max(low, Math.min(high, start - 1));
                    return;
                }
                low = Math.max(low, Math.max(start, EventBlock.lastCompletePosition(buffer, block)));
            }
        }
    }

    /** Each walks every page, in one turn. */
    private static final int MAX_AT_ONCE = 256;

    private final AwakeClock clock;
    private final Queries queries;
    private final ObjLongConsumer<Reader> onFound;
    private final ArrayDeque<Sought> waiting = new ArrayDeque<>();
    private final List<Sought> served = new ArrayList<>();

    StartSearch(AwakeClock clock, Queries queries, ObjLongConsumer<Reader> onFound) {
        this.clock = clock;
        this.queries = queries;
        this.onFound = onFound;
    }

    void add(Reader reader, Stamp stamp, long high) {
        waiting.add(new Sought(reader, stamp, high));
    }

    void work() {
        if (served.isEmpty() && !waiting.isEmpty()) {
            while (!waiting.isEmpty() && served.size() < MAX_AT_ONCE) {
                served.add(waiting.remove());
            }
            goOn(1);
        }
    }

    private void goOn(long step) {
        served.removeIf(sought -> sought.reader.ended || placeIfFound(sought));
        if (!served.isEmpty()) {
            queries.start(new Probe(served.get(0), step));
        }
    }

    private boolean placeIfFound(Sought sought) {
        if (sought.low < sought.high) {
            return false;
        }
        onFound.accept(sought.reader, sought.high);
        return true;
    }

    private final class Probe extends Query {
        private final Sought leader;
        /** How far back it looks. The place is likely near the end, and older history may be archived. */
        private final long step;

        private final long position;

        Probe(Sought leader, long step) {
            this.leader = leader;
            this.step = step;
            position = Math.max(leader.high - step + 1, (leader.low + leader.high + 1) / 2);
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            replica.readHistory(id, position, Place.NO_OFFSET);
        }

        @Override
        public void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
            long span = leader.high - leader.low;
            served.forEach(sought -> sought.narrow(buffer, first, end));
            if (leader.high - leader.low == span) {
                retryLater();
            } else {
                finish();
                goOn(Math.min(step * 16, span));
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            leader.reader.onUnreadable(position, clock.nowNs());
            if (leader.reader.ended) {
                finish();
                goOn(1);
            } else {
                retryLater();
            }
        }
    }
}
