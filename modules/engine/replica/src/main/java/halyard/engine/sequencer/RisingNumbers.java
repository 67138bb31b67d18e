package halyard.engine.sequencer;

import halyard.orders.HolderStart;
import halyard.orders.SessionValue;
import java.util.ArrayDeque;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A number for each session that only rises, as of the journal's end. It keeps only what the matcher may lack and reads the rest in
 * place, so neither its memory nor a takeover grows with the sessions that there have been.
 */
final class RisingNumbers {
    private final Int2ObjectHashMap<SessionValue> unmatched = new Int2ObjectHashMap<>();
    private final ArrayDeque<SessionValue> inOrder = new ArrayDeque<>();
    private IntToLongFunction matched = session -> 0;
    private IntToLongFunction matchedStarts = session -> 0;

    void reset(IntToLongFunction ofMatcher, IntToLongFunction packedStarts) {
        matched = ofMatcher;
        matchedStarts = packedStarts;
        unmatched.clear();
        inOrder.clear();
    }

    long of(int session) {
        SessionValue value = unmatched.get(session);
        return Math.max(value == null ? 0 : value.version(), matched.applyAsLong(session));
    }

    /** That of the value which raised it last. */
    HolderStart startOf(int session) {
        SessionValue value = unmatched.get(session);
        return value != null ? value.holderStart() : HolderStart.unpack(matchedStarts.applyAsLong(session));
    }

    /** Raises its session's number to a value's version, or clears a higher rank at that version. Returns whether the number rose. */
    boolean raise(SessionValue value) {
        forgetMatched();
        long last = of(value.session());
        if (isAbove(value, last, startOf(value.session()).packed())) {
            unmatched.put(value.session(), value);
            inOrder.add(value);
        }
        return value.version() > last;
    }

    private void forgetMatched() {
        while (!inOrder.isEmpty() && isMatched(inOrder.getFirst())) {
            SessionValue value = inOrder.removeFirst();
            unmatched.remove(value.session(), value);
        }
    }

    private boolean isMatched(SessionValue value) {
        return !isAbove(value, matched.applyAsLong(value.session()), matchedStarts.applyAsLong(value.session()));
    }

    private static boolean isAbove(SessionValue value, long version, long packedStart) {
        return value.version() == version ? value.holderStart().packed() > packedStart : value.version() > version;
    }
}
