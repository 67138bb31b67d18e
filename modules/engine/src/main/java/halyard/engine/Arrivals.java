package halyard.engine;

import halyard.book.Books;
import halyard.history.History;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.ArrayList;
import java.util.List;

/** Gathers attempts into small groups before admission, so that their ID lookups share their cache misses. */
final class Arrivals {
    private static final int GROUP = Books.PREFETCH_GROUP;

    private final History history;
    private final Admission admission;
    private final ShardMatcher matcher;
    private final List<Attempt> group = new ArrayList<>();
    private final Action[] cancels = new Action[GROUP];
    private int count;

    Arrivals(ReplicaParts parts, Admission admission) {
        history = parts.history();
        matcher = parts.matcher();
        this.admission = admission;
    }

    /** The attempt to fill in next. It counts once it is {@link #accept}ed. */
    Attempt next(Replies replies) {
        if (count == group.size()) {
            group.add(new Attempt(replies));
        }
        Attempt attempt = group.get(count);
        attempt.replies = replies;
        return attempt;
    }

    void accept(long nowNs) {
        if (++count == GROUP) {
            flush(nowNs);
        }
    }

    void flush(long nowNs) {
        if (count > 0 && admission.isFlowing()) {
            prefetch();
        }
        for (int i = 0; i < count; i++) {
            admission.offer(group.get(i), nowNs);
        }
        count = 0;
    }

    private void prefetch() {
        int cancelCount = 0;
        for (int i = 0; i < count; i++) {
            Action action = group.get(i).action;
            history.prefetch(action.account, action.instrument, action.clientId);
            cancels[cancelCount] = action;
            cancelCount += action.kind == ActionKind.CANCEL ? 1 : 0;
        }
        matcher.state().books.prefetch(cancels, cancelCount);
    }
}
