package halyard.gateway.core.streams;

import halyard.events.EventBlock;
import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.queries.Queries;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Finds where a shard's history stood at the logons that came before the gateway had heard of the shard. One search, for
 * the earliest, serves all that wait, and each reader then skips what is from before its own.
 */
final class StartSearch {
    private final AwakeClock clock;
    private final Queries queries;
    private final Consumer<Reader> onPlaced;
    private final List<Reader> waiting = new ArrayList<>();
    private final List<Reader> served = new ArrayList<>();

    private long sinceMicros;
    /** The place lies between this position and {@link #high}. */
    private long low;

    private long high;
    /** How far back from {@link #high} it looks. The place is likely near, and older history may be archived. */
    private long step;

    StartSearch(AwakeClock clock, Queries queries, Consumer<Reader> onPlaced) {
        this.clock = clock;
        this.queries = queries;
        this.onPlaced = onPlaced;
    }

    void add(Reader reader) {
        waiting.add(reader);
    }

    /** {@code end} is the live stream's position, or {@link Session#NO_POSITION}. */
    void work(long end) {
        if (waiting.isEmpty()) {
            return;
        }
        waiting.removeIf(reader -> reader.ended);
        if (end != Session.NO_POSITION && served.isEmpty() && !waiting.isEmpty()) {
            served.addAll(waiting);
            waiting.clear();
            served.forEach(reader -> reader.skipsUpTo = end);
            sinceMicros = served.stream()
                    .mapToLong(reader -> reader.sinceMicros)
                    .min()
                    .orElseThrow();
            low = 0;
            high = end;
            step = 1;
            goOn();
        }
    }

    private void goOn() {
        served.removeIf(reader -> reader.ended);
        if (low < high && !served.isEmpty()) {
            queries.start(new Probe());
            return;
        }
        for (Reader reader : served) {
            reader.place = Place.after(high);
            onPlaced.accept(reader);
        }
        served.clear();
    }

    private final class Probe extends Query {
        private final long position = Math.max(high - step + 1, (low + high + 1) / 2);

        @Override
        public void ask(ReplicaRequests replica, long id) {
            replica.readHistory(id, position, Place.NO_OFFSET);
        }

        @Override
        public void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
            long span = high - low;
            for (int block = first; block < end; block += EventBlock.length(buffer, block)) {
                long start = EventBlock.position(buffer, block);
                if (EventBlock.timeMicros(buffer, block) >= sinceMicros) {
                    high = Math.min(high, start - 1);
                    break;
                }
                low = Math.max(low, Math.max(start, EventBlock.lastCompletePosition(buffer, block)));
            }
            if (high - low == span) {
                retryLater();
            } else {
                step = Math.min(step * 16, span);
                finish();
                goOn();
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            served.forEach(reader -> reader.onUnreadable(position, clock.nowNs()));
            served.removeIf(reader -> reader.ended);
            if (served.isEmpty()) {
                finish();
            } else {
                retryLater();
            }
        }
    }
}
