package halyard.engine;

import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/** Gathers attempts into small groups before admission, so that their lookups share their cache misses. */
final class Arrivals {
    private final Loop loop;
    private final Admission admission;
    private final Lookahead lookahead;
    private final List<Attempt> group = new ArrayList<>();
    private int count;
    private long groupNs;

    Arrivals(Loop loop, Admission admission, Lookahead lookahead) {
        this.loop = loop;
        this.admission = admission;
        this.lookahead = lookahead;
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

    /** The time, read once for each group. */
    long nowNs() {
        groupNs = count == 0 ? loop.nanoTime() : groupNs;
        return groupNs;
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
