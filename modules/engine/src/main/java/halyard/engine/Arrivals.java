package halyard.engine;

import java.util.ArrayList;
import java.util.List;

/** Gathers attempts into small groups before admission, so that their lookups share their cache misses. */
final class Arrivals {
    private final Admission admission;
    private final Lookahead lookahead;
    private final List<Attempt> group = new ArrayList<>();
    private int count;

    Arrivals(ReplicaParts parts, Admission admission) {
        this.admission = admission;
        lookahead = new Lookahead(parts);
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
        if (++count == Lookahead.GROUP) {
            flush(nowNs);
        }
    }

    void flush(long nowNs) {
        if (count > 0 && admission.isFlowing()) {
            for (int i = 0; i < count; i++) {
                lookahead.add(group.get(i).action);
            }
            lookahead.load();
        }
        for (int i = 0; i < count; i++) {
            admission.offer(group.get(i), nowNs);
        }
        count = 0;
    }
}
