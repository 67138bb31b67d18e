package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.Comparator;
import java.util.TreeSet;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The submissions in doubt, cancels apart, and what must not pass them. Otherwise a replace that is sent again, or whose
 * first attempt is still on its way, could undo a later one.
 */
final class Doubted {
    private static final Comparator<Submission> OLDEST_FIRST =
            Comparator.comparingLong(submission -> submission.serial);

    private final long seed;
    private final Long2LongCounterMap countsByOwner = new Long2LongCounterMap(0);
    /** By a hash. Two orders that share one only wait for each other. */
    private final Long2ObjectHashMap<TreeSet<Submission>> byOrder = new Long2ObjectHashMap<>();

    Doubted(long seed) {
        this.seed = seed;
    }

    void add(Submission submission) {
        if (!submission.blocks && submission.action.kind != ActionKind.CANCEL) {
            submission.blocks = true;
            countsByOwner.incrementAndGet(ownerOf(submission.action));
            byOrder.computeIfAbsent(orderOf(submission.action), (long absent) -> new TreeSet<>(OLDEST_FIRST))
                    .add(submission);
        }
    }

    /** Returns the oldest of its order that is left, if it was here. */
    @Nullable
    Submission remove(Submission submission) {
        if (!submission.blocks) {
            return null;
        }
        submission.blocks = false;
        countsByOwner.decrementAndGet(ownerOf(submission.action));
        TreeSet<Submission> ofOrder = byOrder.get(orderOf(submission.action));
        ofOrder.remove(submission);
        if (ofOrder.isEmpty()) {
            byOrder.remove(orderOf(submission.action));
            return null;
        }
        return ofOrder.first();
    }

    /** Whether an action that is submitted now would pass one of its account and instrument. */
    boolean blocks(Action action) {
        return !countsByOwner.isEmpty()
                && action.kind != ActionKind.CANCEL
                && countsByOwner.containsKey(ownerOf(action));
    }

    /** Whether an earlier action on the same order is still in doubt. */
    boolean holdsBack(Submission submission) {
        return submission.blocks && byOrder.get(orderOf(submission.action)).first().serial < submission.serial;
    }

    private long orderOf(Action action) {
        return (action.hasRef() ? action.refId : action.clientId).quickHash(seed, action.account, action.instrument);
    }

    private static long ownerOf(Action action) {
        return (long) action.account << 32 | action.instrument;
    }
}
