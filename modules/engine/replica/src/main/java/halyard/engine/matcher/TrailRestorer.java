package halyard.engine.matcher;

import halyard.events.EventBlock;
import halyard.orders.Control;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: journals the trails of open orders from before 0.2.0, while trading goes on. It searches until a pass finds
 * nothing, since an order may trade while its entry is on its way. A new primary starts the pass again.
 */
final class TrailRestorer {
    /** About 70 MB of heap. */
    private static final int ORDERS_A_PASS = 1 << 18;
    /** Small, since matching waits while one is looked through. */
    private static final int PAGE_BYTES = 64 << 10;

    private static final int ENTRIES_A_TURN = 256;
    private static final long TURN_NS = 1_000_000;
    private static final long RETRY_NS = 100_000_000;

    private final MatcherParts parts;
    private final Sweeper sweeper;
    private int epoch;
    private @Nullable TrailSearch search;
    private long offset;
    private boolean isReading;
    private long readNs;
    private long restored;

    TrailRestorer(MatcherParts parts, Sweeper sweeper) {
        this.parts = parts;
        this.sweeper = sweeper;
    }

    /** Starts afresh for an epoch, or with 0 rests. */
    void lead(int ledEpoch) {
        epoch = ledEpoch;
        search = null;
        if (epoch != 0 && !parts.matcher().state().hasAllTrails()) {
            beginPass(parts.loop().nanoTime());
        }
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        TrailSearch pass = search;
        if (pass == null) {
            return Long.MAX_VALUE;
        }
        MatchedState state = parts.matcher().state();
        if (state.hasAllTrails()) {
            search = null;
            return Long.MAX_VALUE;
        }
        if (state.journalEpoch != epoch || !parts.isServing() || !sweeper.isIdle()) {
            return nowNs + TURN_NS;
        }
        List<Control> entries = pass.settle(ENTRIES_A_TURN, state.books);
        restored += entries.size();
        sweeper.journal(entries);
        if (pass.isDone()) {
            endPass(pass, nowNs);
        } else if (!isReading && nowNs >= readNs) {
            isReading = true;
            parts.history().read(offset, PAGE_BYTES, (at, blocks, length) -> onPage(pass, blocks, length));
        }
        return nowNs + TURN_NS;
    }

    private void beginPass(long atNs) {
        search = new TrailSearch(ORDERS_A_PASS);
        offset = 0;
        isReading = false;
        readNs = atNs;
        restored = 0;
    }

    private void endPass(TrailSearch pass, long nowNs) {
        if (restored > 0 || pass.hasLeftSomeOut()) {
            parts.loop().log("has found the fills and latest IDs of " + restored + " orders from before 0.2.0");
            beginPass(nowNs + RETRY_NS);
        } else {
            parts.loop().log("has the fills and latest ID of every open order");
            sweeper.journal(List.of(new Control.TrailsRestored()));
            search = null;
        }
    }

    private void onPage(TrailSearch pass, DirectBuffer blocks, int length) {
        if (!pass.equals(search)) {
            return;
        }
        isReading = false;
        if (length > 0) {
            pass.read(blocks, length, parts.matcher().state().books);
            offset += length;
        } else {
            readNs = parts.loop().nanoTime() + RETRY_NS;
        }
        if (length == 0 || (length > 0 && EventBlock.epoch(blocks, 0) == epoch)) {
            pass.onEndOfEarlierEvents();
        }
    }
}
