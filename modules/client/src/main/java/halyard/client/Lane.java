package halyard.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Submissions that wait to be sent, oldest first, so that the head's backoff holds back the rest. They leave in rounds
 * that grow until a reject comes: a shard that is down sees a few probes, and one that is back is refilled quickly.
 */
final class Lane {
    private static final long ROUND_NS = 2_000_000;
    private static final int FIRST_ROUND = 16;

    private final PriorityQueue<Submission> queue =
            new PriorityQueue<>(Comparator.comparingLong(submission -> submission.serial));
    private int roundSize = FIRST_ROUND;
    private int leftInRound;
    private long nextRoundNs;

    void add(Submission submission) {
        queue.add(submission);
    }

    @Nullable
    Submission head() {
        return queue.peek();
    }

    void removeHead() {
        queue.remove();
        if (queue.isEmpty()) {
            roundSize = FIRST_ROUND;
        }
    }

    void slowDown() {
        roundSize = Math.max(FIRST_ROUND, roundSize / 2);
        leftInRound = 0;
    }

    /** Takes the right to send one. If there is none, the next comes at {@link #nextRoundNs}. */
    boolean takeTurn(long nowNs) {
        if (nowNs >= nextRoundNs) {
            // Only a round that was used up shows that a larger one is needed.
            roundSize += leftInRound == 0 && nowNs < nextRoundNs + ROUND_NS * 4 ? FIRST_ROUND + roundSize / 8 : 0;
            leftInRound = roundSize;
            nextRoundNs = nowNs + ROUND_NS;
        }
        if (leftInRound == 0) {
            return false;
        }
        leftInRound--;
        return true;
    }

    long nextRoundNs() {
        return nextRoundNs;
    }
}
