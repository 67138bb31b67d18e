package halyard.engine.sequencer;

import halyard.orders.SessionValue;
import java.util.ArrayDeque;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Long2LongHashMap;

/**
 * A number for each session that only rises, as of the journal's end. It keeps only what the matcher may lack and reads the rest in
 * place, so neither its memory nor a takeover grows with the sessions that there have been.
 */
final class RisingNumbers {
    private final Long2LongHashMap unmatched = new Long2LongHashMap(0);
    private final ArrayDeque<SessionValue> inOrder = new ArrayDeque<>();
    private IntToLongFunction matched = session -> 0;

    void reset(IntToLongFunction ofMatcher) {
        matched = ofMatcher;
        unmatched.clear();
        inOrder.clear();
    }

    long of(int session) {
        return Math.max(unmatched.get(session), matched.applyAsLong(session));
    }

    /** Raises its session's number to a value's version. Returns false if it was that high. */
    boolean raise(SessionValue value) {
        forgetMatched();
        if (value.version() <= of(value.session())) {
            return false;
        }
        unmatched.put(value.session(), value.version());
        inOrder.add(value);
        return true;
    }

    private void forgetMatched() {
        while (!inOrder.isEmpty()
                && inOrder.getFirst().version()
                        <= matched.applyAsLong(inOrder.getFirst().session())) {
            SessionValue value = inOrder.removeFirst();
            unmatched.remove(value.session(), value.version());
        }
    }
}
