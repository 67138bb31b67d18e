package halyard.client;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Submissions that wait to be sent, oldest first, so that the head's backoff holds back the rest. Only so many may be
 * unanswered at once. Acks widen that window and rejects narrow it, so retries can't outrun a shard's answers.
 */
final class Lane {
    private static final int NARROWEST = 16;
    private static final int FIRST_WINDOW = 128;
    private static final int WIDEST = 1 << 14;

    // Most come in order. A heap of a million would cost some microseconds for each that leaves.
    private final ArrayDeque<Submission> inOrder = new ArrayDeque<>();
    private final PriorityQueue<Submission> outOfOrder =
            new PriorityQueue<>(Comparator.comparingLong(submission -> submission.serial));
    private int window = FIRST_WINDOW;
    private int unanswered;

    void add(Submission submission) {
        Submission last = inOrder.peekLast();
        (last == null || last.serial < submission.serial ? inOrder : outOfOrder).add(submission);
    }

    @Nullable
    Submission head() {
        return front().peek();
    }

    void removeHead() {
        front().remove();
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
        if (acked && unanswered == 0 && head() == null) {
            window = FIRST_WINDOW;
        }
    }

    private Queue<Submission> front() {
        Submission early = outOfOrder.peek();
        return early != null && (inOrder.isEmpty() || early.serial < inOrder.getFirst().serial) ? outOfOrder : inOrder;
    }
}
