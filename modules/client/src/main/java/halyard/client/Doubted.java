package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.Comparator;
import java.util.TreeSet;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The submissions in doubt, cancels apart, and what must not pass them. Otherwise a replace that is sent again, or whose
 * first attempt is still on its way, could undo a later one.
 */
final class Doubted {
    private static final Comparator<Submission> OLDEST_FIRST =
            Comparator.comparingLong(submission -> submission.serial);

    private final long seed;
    private final Long2LongCounterMap countsByOwner = new Long2LongCounterMap(0);
    /** By a seeded hash of 64 bits. */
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

    void remove(Submission submission) {
        if (submission.blocks) {
            submission.blocks = false;
            countsByOwner.decrementAndGet(ownerOf(submission.action));
            TreeSet<Submission> ofOrder = byOrder.get(orderOf(submission.action));
            ofOrder.remove(submission);
            if (ofOrder.isEmpty()) {
                byOrder.remove(orderOf(submission.action));
            }
        }
    }

    /** The earlier changes to its order must not be sent again. A new that comes late undoes nothing. */
    void onAcked(Submission submission) {
        if (submission.blocks) {
            for (Submission earlier : byOrder.get(orderOf(submission.action)).headSet(submission)) {
                earlier.superseded = earlier.action.hasRef();
            }
        }
    }

    /** Whether an action that is submitted now would pass one of its account and instrument. */
    boolean blocks(Action action) {
        return !countsByOwner.isEmpty()
                && action.kind != ActionKind.CANCEL
                && countsByOwner.containsKey(ownerOf(action));
    }

    /** Whether the next action on the same order is on its way, so that this one would land behind it. */
    boolean wouldFollowALaterOne(Submission submission) {
        Submission later = submission.blocks && submission.action.hasRef()
                ? byOrder.get(orderOf(submission.action)).higher(submission)
                : null;
        return later != null && later.state == Submission.State.IN_FLIGHT;
    }

    private long orderOf(Action action) {
        return (action.hasRef() ? action.refId : action.clientId).quickHash(seed, action.account, action.instrument);
    }

    private static long ownerOf(Action action) {
        return (long) action.account << 32 | action.instrument;
    }
}
