package halyard.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Submissions that wait to be sent, oldest first, so that the head's backoff holds back the rest. Only so many may be
 * unanswered at once. Acks widen that window and rejects narrow it, so retries can't outrun a shard's answers.
 */
final class Lane {
    private static final int NARROWEST = 16;
    private static final int FIRST_WINDOW = 128;
    private static final int WIDEST = 1 << 14;

    private final PriorityQueue<Submission> queue =
            new PriorityQueue<>(Comparator.comparingLong(submission -> submission.serial));
    private int window = FIRST_WINDOW;
    private int unanswered;

    void add(Submission submission) {
        queue.add(submission);
    }

    @Nullable
    Submission head() {
        return queue.peek();
    }

    void removeHead() {
        queue.remove();
    }

    /** Takes the right to send one, if there is any. */
    boolean takeTurn() {
        boolean free = unanswered < window;
        unanswered += free ? 1 : 0;
        return free;
    }

    /** Gives back a turn, once its attempt has been answered or lost. */
    void endTurn(boolean acked) {
        unanswered--;
        window = acked ? Math.min(WIDEST, window + 1) : Math.max(NARROWEST, window - 2);
        if (acked && unanswered == 0 && queue.isEmpty()) {
            window = FIRST_WINDOW;
        }
    }
}
