package halyard.engine.sequencer;

import halyard.book.SessionRows;
import halyard.orders.Control;
import halyard.orders.SessionValue;
import halyard.replication.AgreedClock;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Long2LongHashMap;

/**
 * On the primary: when each session's guard was last decided, by a request, by a new order or by running out. A request that was made
 * before then changes nothing, however late it comes. Times are on the loop's clock.
 */
final class GuardDates {
    private static final long UNSET = Long.MIN_VALUE;

    private final AgreedClock clock;
    private final Long2LongHashMap inThisEpoch = new Long2LongHashMap(UNSET);

    private IntToLongFunction matchedMicros = session -> 0;
    private boolean areStored;
    private long inheritedNs;

    GuardDates(AgreedClock clock) {
        this.clock = clock;
    }

    /** Earlier epochs decided nothing after {@code inheritedByNs}, whatever their clocks said. */
    void reset(SessionRows matched, boolean hasDates, long inheritedByNs) {
        matchedMicros = session -> matched.get(session, SessionRows.Column.GUARD_DATE);
        areStored = hasDates;
        inheritedNs = inheritedByNs;
        inThisEpoch.clear();
    }

    long of(int session) {
        long decidedNs = inThisEpoch.get(session);
        return decidedNs != UNSET ? decidedNs : inheritedNsAt(matchedMicros.applyAsLong(session));
    }

    void raise(int session, long decidedNs) {
        inThisEpoch.put(session, Math.max(of(session), decidedNs));
    }

    /** The matcher dates every new order, since it can't tell one that decides nothing. */
    void keep(int session) {
        raise(session, UNSET);
    }

    /** For an earlier epoch's entry that the matcher lacks. */
    void inherit(int session, long micros) {
        raise(session, inheritedNsAt(micros));
    }

    /** What tells later primaries of the session's date. */
    Control toJournal(int session) {
        return new Control.SetSessionValues(List.of(SessionValue.guardDate(session, clock.microsAt(of(session)))));
    }

    private long inheritedNsAt(long micros) {
        return inheritedNs - (areStored ? Math.max(0, clock.microsAt(inheritedNs) - micros) * 1000 : 0);
    }
}
