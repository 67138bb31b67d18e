package halyard.engine.sequencer;

import halyard.orders.SessionValue;
import java.util.ArrayDeque;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A number for each session that only rises, as of the journal's end. It keeps only what the matcher may lack and reads the rest in
 * place, so neither its memory nor a takeover grows with the sessions that there have been.
 */
final class RisingNumbers {
    private final Int2ObjectHashMap<SessionValue> unmatched = new Int2ObjectHashMap<>();
    private final ArrayDeque<SessionValue> inOrder = new ArrayDeque<>();
    private IntToLongFunction matched = session -> 0;

    void reset(IntToLongFunction ofMatcher) {
        matched = ofMatcher;
        unmatched.clear();
        inOrder.clear();
    }

    long of(int session) {
        SessionValue value = unmatchedOf(session);
        return Math.max(value == null ? 0 : value.version(), matched.applyAsLong(session));
    }

    /** The value that raised it last, if the matcher may lack that. */
    @Nullable
    SessionValue unmatchedOf(int session) {
        return unmatched.get(session);
    }

    /** Raises its session's number to a value's version. Returns false if it was that high. */
    boolean raise(SessionValue value) {
        forgetMatched();
        if (value.version() <= of(value.session())) {
            return false;
        }
        unmatched.put(value.session(), value);
        inOrder.add(value);
        return true;
    }

    private void forgetMatched() {
        while (!inOrder.isEmpty()
                && inOrder.getFirst().version()
                        <= matched.applyAsLong(inOrder.getFirst().session())) {
            SessionValue value = inOrder.removeFirst();
            unmatched.remove(value.session(), value);
        }
    }
}
