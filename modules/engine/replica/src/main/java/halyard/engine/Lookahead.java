package halyard.engine;

import halyard.book.Books;
import halyard.history.History;
import halyard.orders.Action;
import halyard.orders.ActionKind;

/** Starts the cache misses and disk reads that a group of actions will need when they are sequenced, so they overlap. */
final class Lookahead {
    static final int GROUP = Books.PREFETCH_GROUP;

    private final History history;
    private final ShardMatcher matcher;
    private final InFlightIds inFlight;
    private final Action[] actions = new Action[GROUP];
    private final Action[] cancels = new Action[GROUP];
    private int count;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Lookahead(ReplicaParts parts, InFlightIds inFlight) {
        this.inFlight = inFlight;
        history = parts.history();
        matcher = parts.matcher();
    }

    /** At most {@link #GROUP} between two calls of {@link #load}. */
    void add(Action action) {
        actions[count++] = action;
    }

    void load() {
        long sum = 0;
        int cancelCount = 0;
        for (int i = 0; i < count; i++) {
            Action action = actions[i];
            sum += inFlight.warm(action, action.clientId);
            history.prefetch(action.account, action.instrument, action.clientId);
            if (action.kind == ActionKind.CANCEL) {
                cancels[cancelCount++] = action;
            }
        }
        loaded = sum;
        count = 0;
        Books books = matcher.state().books;
        books.prefetch(cancels, cancelCount);
        for (int i = 0; i < cancelCount; i++) {
            Action cancel = cancels[i];
            if (!books.isOpen(cancel.account, cancel.instrument, cancel.refId)) {
                history.prefetch(cancel.account, cancel.instrument, cancel.refId);
            }
        }
    }
}
