package halyard.gateway.reports;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.queries.Queries;
import halyard.gateway.queries.Query;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.Era;
import halyard.orders.HistoryCut;
import halyard.orders.RejectCause;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Learns from pages of a shard's history which positions belong to which era. A few pages settle many cursors. */
final class EraSurvey {
    private final AwakeClock clock;
    private final Queries queries;
    // By era, the first and last of its positions that have been read. Position 0 is before every history.
    private final TreeMap<Integer, Long> firsts = new TreeMap<>();
    private final TreeMap<Integer, Long> lasts = new TreeMap<>();
    /** {@link EventReader#positionsInDoubt}, by the position of the start that has them. */
    private final Map<Long, Integer> doubts = new HashMap<>();

    private final EventReader event = new EventReader();
    private @Nullable PageRead read;

    EraSurvey(AwakeClock clock, Queries queries) {
        this.clock = clock;
        this.queries = queries;
        lasts.put(0, 0L);
    }

    /**
     * Whether what a reader of this era saw at the position is lost, or can never be shown not to be. An era that the
     * history skips may have begun anywhere, so nothing of it counts.
     */
    boolean isKnownToBeAfter(int era, long position) {
        var next = firsts.higherEntry(era);
        if (next == null || position == 0) {
            return false;
        }
        return next.getValue() <= position || (knowsEndOf(era) && !isKnownToBeWithin(era, position));
    }

    /** Whether the history is known to have this era, and the position to lie before any doubt about its end. */
    boolean isKnownToBeWithin(int era, long position) {
        long last = lastUpTo(era);
        return position == 0
                || (lasts.containsKey(era) && knowsEndOf(era) && position <= last - doubts.getOrDefault(last + 1, 0));
    }

    /** Reads one more page toward the answer, unless another is being read. The history reaches {@code end}. */
    void lookInto(Reader reader, int era, long position, long end) {
        long wanted = Math.min(position, end);
        read(reader, isKnown(wanted) ? nearEndOf(era, end) : wanted);
    }

    /** The same toward {@link #cutAfter}. */
    void lookForEndOf(int era, long end) {
        read(null, nearEndOf(era, end));
    }

    /** As far as the history shows it. Null until the era's end is known. */
    @Nullable
    HistoryCut cutAfter(int era) {
        Integer next = firsts.higherKey(era);
        long kept = lastUpTo(era);
        return next == null || !knowsEndOf(era)
                ? null
                : new HistoryCut(next, era, kept, doubts.getOrDefault(kept + 1, 0), 0, new TreeMap<>(), false);
    }

    private long nearEndOf(int era, long end) {
        var next = firsts.higherEntry(era);
        return next == null ? end : (lastUpTo(era) + next.getValue()) / 2;
    }

    private void read(@Nullable Reader reader, long wanted) {
        if ((read == null || read.state == Query.State.DONE) && wanted > 0 && !isKnown(wanted)) {
            read = new PageRead(reader, wanted);
            queries.start(read);
        }
    }

    private boolean knowsEndOf(int era) {
        var next = firsts.higherEntry(era);
        return next != null && next.getValue() <= lastUpTo(era) + 1;
    }

    private long lastUpTo(int era) {
        return Objects.requireNonNull(lasts.floorEntry(era)).getValue();
    }

    private boolean isKnown(long position) {
        return firsts.entrySet().stream()
                .anyMatch(first -> first.getValue() <= position && position <= lastUpTo(first.getKey()));
    }

    private final class PageRead extends Query {
        private final @Nullable Reader reader;
        private final long position;

        PageRead(@Nullable Reader reader, long position) {
            this.reader = reader;
            this.position = position;
        }

        @Override
        public boolean isAbandoned() {
            return reader != null && reader.ended;
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            replica.readHistory(id, position, Place.NO_OFFSET);
        }

        @Override
        public void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
            for (int block = first; block < end; block += EventBlock.length(buffer, block)) {
                int era = Era.of(EventBlock.epoch(buffer, block));
                long start = EventBlock.position(buffer, block);
                firsts.merge(era, start, Math::min);
                lasts.merge(era, Math.max(start, EventBlock.lastCompletePosition(buffer, block)), Math::max);
                event.wrapBlock(buffer, block).skipOmitted();
                if (event.next() && event.kind == EventKind.EPOCH_START) {
                    doubts.put(start, event.positionsInDoubt);
                }
            }
            if (isKnown(position)) {
                finish();
            } else {
                retryLater();
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            retryLater();
            if (reader != null) {
                reader.onUnreadable(position, clock.nowNs());
            }
        }
    }
}
