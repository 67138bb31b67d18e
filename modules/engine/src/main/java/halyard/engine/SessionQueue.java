package halyard.engine;

import java.util.ArrayDeque;

/** One session's attempts that wait to be sequenced. Its cancels may pass the rest, and nothing else is reordered. */
final class SessionQueue {
    final ArrayDeque<Attempt> cancels = new ArrayDeque<>();
    final ArrayDeque<Attempt> others = new ArrayDeque<>();
    boolean inUrgentLane;
    boolean inNormalLane;
    boolean awaitsDisk;

    boolean isEmpty() {
        return cancels.isEmpty() && others.isEmpty();
    }

    /** The queue whose head goes next. */
    ArrayDeque<Attempt> front() {
        return cancels.isEmpty() ? others : cancels;
    }

    boolean isUrgent() {
        return !isEmpty() && front().getFirst().action.kind.isUrgent();
    }
}
