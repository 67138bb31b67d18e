package halyard.engine;

import halyard.book.Books;
import halyard.history.History;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.ArrayDeque;
import java.util.Iterator;

/** One session's attempts that wait to be sequenced. Its cancels may pass the rest, and nothing else is reordered. */
final class SessionQueue {
    private static final int READ_AHEAD = 32;

    final ArrayDeque<Attempt> cancels = new ArrayDeque<>();
    final ArrayDeque<Attempt> others = new ArrayDeque<>();
    boolean inUrgentLane;
    boolean inNormalLane;
    boolean awaitsDisk;
    /** About how many at the front have been read ahead. */
    long lookedAhead;

    boolean isEmpty() {
        return cancels.isEmpty() && others.isEmpty();
    }

    /** The queue whose head goes next. */
    ArrayDeque<Attempt> front() {
        return cancels.isEmpty() ? others : cancels;
    }

    /** Starts the cache misses and disk reads that the next attempts will need, so that they overlap. */
void readAhead(History history, Books books) {
        if (lookedAhead > 0) {
            return;
        }
        lookedAhead = 0;
        for (Iterator<Attempt> next = front().iterator(); next.hasNext() && lookedAhead < READ_AHEAD; lookedAhead++) {
            Action action = next.next().action;
            history.prefetch(action.account, action.instrument, action.clientId);
            if (action.kind == ActionKind.CANCEL && !books.isOpen(action.account, action.instrument, action.refId)) {
                history.prefetch(action.account, action.instrument, action.refId);
            }
        }
    }

    boolean isUrgent() {
        return !isEmpty() && front().getFirst().action.kind.isUrgent();
    }
}
