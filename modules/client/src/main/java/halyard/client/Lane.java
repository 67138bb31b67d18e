package halyard.client;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Submissions that wait to be sent, oldest first, so that the head's backoff holds back the rest. Only so many may be
 * unanswered at once. Prompt acks widen that window, and rejects and slow acks narrow it, so retries can't outrun the
 * answers of a shard or a gateway.
 */
final class Lane {
    private static final int NARROWEST = 16;
    private static final int FIRST_WINDOW = 128;
    private static final int WIDEST = 1 << 14;
    /** How long the backlog of an outage takes to leave. Acks come too late to pace that: 70 ms, without one site. */
    private static final long RELEASE_NS = 50_000_000;

    private static final long RELEASE_STEP_NS = 1_000_000;
    /** A longer outage than the promised one leaves any amount of backlog, which only answers can pace. */
    private static final long LONGEST_RELEASED_OUTAGE_NS = 2_000_000_000L;
    /** Attempts that take longer are waiting in sockets, where nothing rejects them. */
    private static final long SLOW_NS = 250_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    // Most come in order. A heap of a million would cost some microseconds for each that leaves.
    private final ArrayDeque<Submission> inOrder = new ArrayDeque<>();
    private final PriorityQueue<Submission> outOfOrder =
            new PriorityQueue<>(Comparator.comparingLong(submission -> submission.serial));
    private int window = FIRST_WINDOW;
    private int unanswered;
    private boolean afterOutage;
    private long unrejectedSinceNs = NEVER;
    private long backlogSinceNs = NEVER;
    // A round lasts until the attempts that were unanswered at its start have their answers.
    private long roundStartNs;
    private int leftInRound;
    private boolean slow;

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

    /** An outage's setbacks say nothing of the shard's capacity. Once they stop, time widens the window too. */
    void onSetback(boolean outage) {
        afterOutage = outage;
        unrejectedSinceNs = NEVER;
    }

    /** Takes the right to send one, if there is any. */
    boolean takeTurn(long nowNs) {
        unrejectedSinceNs = Math.min(unrejectedSinceNs, nowNs);
        noteTime(nowNs);
        long backlog = (long) inOrder.size() + outOfOrder.size() + unanswered;
        long released = isReleasing() ? backlog * Math.min(RELEASE_NS, nowNs - unrejectedSinceNs) / RELEASE_NS : 0;
        boolean free = unanswered < Math.min(WIDEST, window + released);
        unanswered += free ? 1 : 0;
        return free;
    }

    /** When a turn may come free without an answer. */
    long nextTurnNs(long nowNs) {
        return isReleasing() && unanswered < WIDEST ? nowNs + RELEASE_STEP_NS : NEVER;
    }

    /** Gives back a turn, once its attempt has been answered or lost. */
    void endTurn(boolean acked) {
        unanswered--;
        leftInRound = Math.max(0, leftInRound - 1);
        window = acked && !slow ? Math.min(WIDEST, window + 1) : Math.max(NARROWEST, window - 2);
        if (acked && unanswered == 0 && head() == null) {
            window = FIRST_WINDOW;
            afterOutage = false;
            backlogSinceNs = NEVER;
            slow = false;
        }
    }

    private void noteTime(long nowNs) {
        Submission head = head();
        if (backlogSinceNs == NEVER) {
            // Without a gateway no turn is asked for, but what was in doubt has been due since the connection ended.
            backlogSinceNs = head != null && head.attempts > 0 ? head.notBeforeNs : nowNs;
        }
        boolean late = nowNs - roundStartNs > SLOW_NS;
        if (leftInRound > 0) {
            slow |= late;
        } else {
            slow &= late && unanswered > 0;
            roundStartNs = nowNs;
            leftInRound = unanswered;
        }
    }

    private boolean isReleasing() {
        return afterOutage && !slow && unrejectedSinceNs - backlogSinceNs < LONGEST_RELEASED_OUTAGE_NS;
    }

    private Queue<Submission> front() {
        Submission early = outOfOrder.peek();
        return early != null && (inOrder.isEmpty() || early.serial < inOrder.getFirst().serial) ? outOfOrder : inOrder;
    }
}
