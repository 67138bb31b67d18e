package halyard.client;

import halyard.client.Submission.State;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Makes a move that nothing forces cost a short wait, in place of rejects and doubts. New calls wait here while the old gateway
 * answers what it has and the new one takes the logon.
 */
final class Intermission {
    /** Two round trips to West. A gateway that takes longer is left all the same. */
    private static final long DRAIN_NS = 150_000_000;

    private static final long LONGEST_NS = 250_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final SubmissionTable table;
    private final ArrayDeque<Submission> waiting = new ArrayDeque<>(0);
    private long beganNs;
    private long endNs = NEVER;

    Intermission(SubmissionTable table) {
        this.table = table;
    }

    void begin(long nowNs) {
        if (!isOn()) {
            beganNs = nowNs;
            endNs = nowNs + LONGEST_NS;
        }
    }

    boolean isOn() {
        return endNs != NEVER;
    }

    long endNs() {
        return endNs;
    }

    /** Whether it is time to leave the old gateway. */
    boolean hasDrained(long nowNs) {
        Submission open = table.oldest();
        while (open != null && open.state != State.IN_FLIGHT) {
            open = open.newer;
        }
        return open == null || !isOn() || nowNs - beganNs >= DRAIN_NS;
    }

    void add(Submission call) {
        call.become(State.QUEUED);
        waiting.add(call);
    }

    void onConnected(long nowNs) {
        endNs = isOn() ? nowNs : NEVER;
    }

    /** Ends it, and gives the calls back one by one, in their order. */
    @Nullable
    Submission release() {
        endNs = NEVER;
        return waiting.poll();
    }
}
