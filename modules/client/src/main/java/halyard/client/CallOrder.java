package halyard.client;

import halyard.orders.ActionKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's actions in the order of their calls. Those to be sent again wait in a line, which leaves as a whole
 * once the fate of every other is known. One that a later call has passed never leaves. Cancels take no part.
 */
final class CallOrder {
    private static final long NEVER = Long.MAX_VALUE;

    private final TreeSet<Submission> line = new TreeSet<>(Comparator.comparingLong(submission -> submission.serial));
    private int inFlight;
    private int leftBehind;
    /** The latest call that has been sequenced, or that may have been without our ever learning it. */
    private long latestTaken;

    private long notBeforeNs;

    static boolean takesPart(Submission submission) {
        return submission.action.kind != ActionKind.CANCEL;
    }

    /** Counts a call into its present state, or with -1 out of it. */
    void count(Submission call, int change) {
        if (!takesPart(call)) {
            return;
        }
        if (call.state == Submission.State.IN_FLIGHT) {
            inFlight += change;
        } else if (call.state == Submission.State.LEFT_BEHIND) {
            leftBehind += change;
        } else if (call.state == Submission.State.IN_LINE && change > 0) {
            line.add(call);
            notBeforeNs = Math.max(notBeforeNs, call.notBeforeNs);
        } else if (call.state == Submission.State.IN_LINE) {
            line.remove(call);
        }
    }

    void onTaken(Submission call) {
        if (takesPart(call)) {
            latestTaken = Math.max(latestTaken, call.serial);
        }
    }

    boolean hasLine() {
        return !line.isEmpty();
    }

    boolean hasLeftBehind() {
        return leftBehind > 0;
    }

    /** The first in the line, if a later call or the mass cancel with this serial has passed it. */
    @Nullable
    Submission firstPassed(long latestSweep) {
        return hasLine() && line.first().serial < Math.max(latestTaken, latestSweep) ? line.first() : null;
    }

    /** When the line may leave. */
    long dueNs() {
        return hasLine() && inFlight == 0 && leftBehind == 0 ? notBeforeNs : NEVER;
    }

    /** A copy. */
    List<Submission> line() {
        return new ArrayList<>(line);
    }
}
