package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import org.agrona.collections.Long2LongCounterMap;

/** The submissions in doubt, cancels apart. Later ones of their account and instrument must not pass their resends. */
final class Doubted {
    private final Long2LongCounterMap countsByOwner = new Long2LongCounterMap(0);

    void add(Submission submission) {
        if (!submission.blocks && submission.action.kind != ActionKind.CANCEL) {
            submission.blocks = true;
            countsByOwner.incrementAndGet(ownerOf(submission.action));
        }
    }

    void remove(Submission submission) {
        if (submission.blocks) {
            submission.blocks = false;
            countsByOwner.decrementAndGet(ownerOf(submission.action));
        }
    }

    /** Whether an action that is submitted now would pass one of its account and instrument. */
    boolean blocks(Action action) {
        return !countsByOwner.isEmpty()
                && action.kind != ActionKind.CANCEL
                && countsByOwner.containsKey(ownerOf(action));
    }

    private static long ownerOf(Action action) {
        return (long) action.account << 32 | action.instrument;
    }
}
