package halyard.gateway.core;

import halyard.events.EventBlock;
import halyard.orders.Era;
import halyard.orders.RejectCause;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Learns from pages of a shard's history which positions belong to which era. One page settles many cursors. */
final class EraSurvey {
    private final Queries queries;
    // By era, the first and last of its positions that have been read. Position 0 is before every history.
    private final TreeMap<Integer, Long> firsts = new TreeMap<>();
    private final TreeMap<Integer, Long> lasts = new TreeMap<>();
    private boolean reading;

    EraSurvey(Queries queries) {
        this.queries = queries;
        lasts.put(0, 0L);
    }

    /** Whether the position is known to be of a later era than this one. */
    boolean isKnownToBeAfter(int era, long position) {
        var next = firsts.higherEntry(era);
        return next != null && next.getValue() <= position;
    }

    /** Whether the position is known to be of this era or an earlier one. */
    boolean isKnownToBeWithin(int era, long position) {
        var last = lasts.floorEntry(era);
        return last != null && position <= last.getValue();
    }

    /** Reads the page around a position that exists, unless that is known or another page is being read. */
    void lookAt(long position) {
        if (!reading && position > 0 && !isKnown(position)) {
            reading = true;
            queries.start(new PageRead(position));
        }
    }

    private boolean isKnown(long position) {
        return firsts.entrySet().stream()
                .anyMatch(first -> first.getValue() <= position && isKnownToBeWithin(first.getKey(), position));
    }

    private final class PageRead extends Query {
        private final long position;

        PageRead(long position) {
            this.position = position;
        }

        @Override
        void ask(ReplicaRequests replica, long id) {
            replica.readHistory(id, position, Place.NO_OFFSET);
        }

        @Override
        void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
            for (int block = first; block < end; block += EventBlock.length(buffer, block)) {
                int era = Era.of(EventBlock.epoch(buffer, block));
                long start = EventBlock.position(buffer, block);
                firsts.merge(era, start, Math::min);
                lasts.merge(era, Math.max(start, EventBlock.lastCompletePosition(buffer, block)), Math::max);
            }
            if (isKnown(position)) {
                finish();
                reading = false;
            } else {
                retryLater();
            }
        }

        @Override
        void onFailed(RejectCause cause) {
            retryLater();
        }
    }
}
