package halyard.inspect;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.history.StoredHistory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One instrument's steps, fills, cuts and busts. */
final class Events implements AutoCloseable {
    /** Asking the index opens each of its files, which is worth about so much reading. */
    private static final long BYTES_BETWEEN_SKIPS = 16 << 20;

    /** Holds the event. Its action and result stay through the fills that follow them. */
    final EventReader event = new EventReader();

    private final Blocks blocks;
    private final int instrument;
    private long endOffset = Long.MAX_VALUE;
    private OrderTrace.@Nullable Name sought;
    private long skipAfterMicros;
    private long nextSkipOffset;
    /** Starts with the first action from a block's offset on. */
    Events(Replica replica, int instrument, long offset, Consumer<String> notes) {
        this.instrument = instrument;
        blocks = new Blocks(replica, offset, notes);
    }

    /** The start of a file of the log before which the instrument has not reached a sequence number. */
    static long offsetBefore(Replica replica, int instrument, long sequence) {
        long[] starts = replica.ask(StoredHistory::fileStarts);
        int low = 0;
        for (int high = starts.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            try (var events = new Events(replica, instrument, starts[middle], unused -> {})) {
                // A quiet instrument may be in no later file, and those past 'high' have been ruled out.
                events.endOffset = high + 1 < starts.length ? starts[high + 1] : Long.MAX_VALUE;
                if (events.next() && events.event.result.sequence <= sequence) {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
        }
        return low == 0 ? 0 : starts[low];
    }

    /** Once a block is stamped later, it may pass all but an order's busts. */
    void skipToBustsAfter(long micros, OrderTrace.Name order) {
        skipAfterMicros = micros;
        sought = order;
    }

    boolean next() {
        while (true) {
            while (event.next()) {
                boolean isOfBook = event.kind != EventKind.CONTROL && event.kind != EventKind.EPOCH_START;
                if (isOfBook && event.action.instrument == instrument) {
                    return true;
                }
            }
            if (sought != null
                    && event.timeMicros > skipAfterMicros
                    && event.endsGroup
                    && blocks.nextOffset() >= nextSkipOffset) {
                blocks.skipTo(sought.account(), instrument, sought.id());
                nextSkipOffset = blocks.nextOffset() + BYTES_BETWEEN_SKIPS;
            }
            if (blocks.nextOffset() >= endOffset || !blocks.nextAfter(event)) {
                return false;
            }
            event.wrapBlock(blocks.buffer(), blocks.block());
        }
    }

    @Override
    public void close() {
        blocks.close();
    }
}
