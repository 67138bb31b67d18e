package halyard.client;

import halyard.orders.ActionKind;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gives one shard's actions in doubt their turns to be sent again, in rounds and in the order of their calls. A round
 * waits for every attempt in flight, but for the first attempts that have left during the doubt: those are of other books.
 * An action is passed once such an attempt of a later one has been sequenced, or may have been while its own was
 * rejected. Cancels take no part.
 */
final class Resends {
    private static final long NEVER = Long.MAX_VALUE;

    private final PriorityQueue<Submission> waiting =
            new PriorityQueue<>(Comparator.comparingLong(submission -> submission.serial));
    private int awaited;
    private boolean hasDoubts;
    private long latestSequenced;
    /** Since the last round began. */
    private long latestUnknown;

    void onSent(Submission submission) {
        submission.wasRejected = false;
        if (takesPart(submission) && (submission.inDoubt || !hasDoubts)) {
            submission.isAwaited = true;
            awaited++;
        }
    }

    void onRejected(Submission submission) {
        submission.wasRejected = true;
        stopAwaiting(submission);
    }

    void onUnknown(Submission submission) {
        if (submission.isAwaited) {
            latestUnknown = Math.max(latestUnknown, submission.serial);
        }
        stopAwaiting(submission);
    }

    void onSequenced(Submission submission) {
        if (submission.isAwaited || submission.inDoubt) {
            latestSequenced = Math.max(latestSequenced, submission.serial);
        }
    }

    void stopAwaiting(Submission submission) {
        if (submission.isAwaited) {
            submission.isAwaited = false;
            awaited--;
            hasDoubts &= awaited > 0 || !waiting.isEmpty();
        }
    }

    void add(Submission inDoubt) {
        waiting.add(inDoubt);
        hasDoubts = true;
    }

    /** If so, {@link #next} gives its members. */
    boolean beginsRound(long nowNs) {
        if (nowNs < dueNs()) {
            return false;
        }
        if (latestUnknown != 0) {
            waiting.forEach(earlier -> earlier.isPassed |= earlier.wasRejected && earlier.serial < latestUnknown);
            latestUnknown = 0;
        }
        return true;
    }

    /** It may have ended while it waited. */
    @Nullable
    Submission next(long nowNs) {
        if (nowNs < firstDueNs()) {
            hasDoubts = awaited > 0 || !waiting.isEmpty();
            return null;
        }
        Submission first = waiting.remove();
        first.isPassed |= first.serial < latestSequenced;
        return first;
    }

    long dueNs() {
        return awaited > 0 ? NEVER : firstDueNs();
    }

    static boolean takesPart(Submission submission) {
        return submission.action.kind != ActionKind.CANCEL;
    }

    private long firstDueNs() {
        Submission first = waiting.peek();
        if (first == null) {
            return NEVER;
        }
        return first.state == Submission.State.DONE ? first.sentNs : first.notBeforeNs;
    }
}
