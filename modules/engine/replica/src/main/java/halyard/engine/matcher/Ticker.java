package halyard.engine.matcher;

import halyard.orders.Control;
import halyard.replication.StampClock;
import halyard.runtime.Loop;
import java.util.List;

/** On the primary: journals what time makes due in the books. A new primary finds the same things due, so nothing is handed over. */
final class Ticker {
    private static final long LOOK_EVERY_NS = 10_000_000;

    private final Loop loop;
    private final ShardMatcher matcher;
    private final StampClock stamps;
    private final Sweeper sweeper;
    private int epoch;

    private long nextLookNs;

    Ticker(MatcherParts parts, Sweeper sweeper) {
        loop = parts.loop();
        matcher = parts.matcher();
        stamps = parts.stamps();
        this.sweeper = sweeper;
    }

    /** Starts afresh for an epoch, or with 0 rests. */
    void lead(int ledEpoch) {
        epoch = ledEpoch;
        matcher.state().ticksInFlight = 0;
        nextLookNs = loop.nanoTime();
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        MatchedState state = matcher.state();
        // Nothing may trade in a recovered era until an operator has opened it. The bar comes with the epoch's start.
        boolean leads = epoch != 0 && state.journalEpoch == epoch;
        boolean isBarred = state.books.rules().definitions().cuts().barring() != null;
        if (!leads || isBarred || !state.books.needsTicks() || state.ticksInFlight > 0) {
            return Long.MAX_VALUE;
        }
        if (nowNs < nextLookNs) {
            return nextLookNs;
        }
        List<Control> due = state.books.dueEntries(stamps.microsAt(nowNs), stamps.doubtMicros(), loop.random());
        if (due.isEmpty()) {
            nextLookNs = nowNs + LOOK_EVERY_NS;
            return nextLookNs;
        }

        state.ticksInFlight = due.size();
        sweeper.journal(due);
        return Long.MAX_VALUE;
    }
}
