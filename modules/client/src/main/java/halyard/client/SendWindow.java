package halyard.client;

import org.jspecify.annotations.Nullable;

/**
 * The attempts in flight on one connection, oldest first, and how many more it may take. Nothing can reject an attempt
 * that waits in a socket, so what is sent must follow the gateway's pace, whatever that is.
 *
 * <p>An answer shows that the gateway has read all that was sent before its attempt, and that the way back is clear.
 * Later attempts are <em>unconfirmed</em>. While those are young, any number may go, so a burst never waits. Once a few
 * are overdue, only as many may be unconfirmed as the gateway confirms in about a quarter of a second.
 */
final class SendWindow {
    /** With this much on top for each, quiet sessions never wait and loud ones tend to even shares. */
    private static final int LEAST = 32;
    /** How much longer than usual an answer may take before the window applies. */
    private static final long GRACE_NS = 80_000_000;
    /** The window aims beyond the grace, so that it stays in force for as long as the gateway is full. */
    private static final long AIM_NS = 250_000_000;

    private static final long LONGEST_USUAL_NS = 200_000_000;
    private static final long PERIOD_NS = 1_000_000_000;
    private static final long FADE_STEP_NS = 2_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private @Nullable Submission oldest;
    private @Nullable Submission newest;
    /** The unconfirmed attempt in place {@link #LEAST}. Fewer are no sign of a queue, however old they are. */
    private @Nullable Submission witness;

    private long sent;
    private long confirmed;
    /** Confirmed attempts, each fading with its age. */
    private double recent;

    private long fadedNs;
    /** The quickest ack of the last period in which the window held nothing back: the distance to the venue. */
    private long usualNs;

    private long quickestNs = NEVER;
    private long lastAckedSentNs = -1;
    private long periodEndNs;
    private boolean wasFull;

    /** Cancels and reduces have room for as many again. */
    boolean hasRoom(boolean urgent, long nowNs) {
        if (witness == null || nowNs - witness.sentNs < usualNs + GRACE_NS) {
            return true;
        }
        fade(nowNs);
        boolean room = sent - confirmed < (urgent ? 2 : 1) * (LEAST + recent);
        wasFull |= !room;
        return room;
    }

    void onSent(Submission submission, long nowNs) {
        submission.sentNs = nowNs;
        submission.sentNumber = ++sent;
        submission.older = newest;
        submission.newer = null;
        if (newest == null) {
            oldest = submission;
        } else {
            newest.newer = submission;
        }
        newest = submission;
        witness = sent - confirmed == LEAST ? submission : witness;
    }

    void onAnswered(Submission submission, boolean acked) {
        if (submission.sentNumber > confirmed) {
            recent += (double) (submission.sentNumber - confirmed);
            confirmed = submission.sentNumber;
            moveWitness(submission);
        }
        if (acked) {
            lastAckedSentNs = Math.max(lastAckedSentNs, submission.sentNs);
        }
        if (submission.older == null) {
            oldest = submission.newer;
        } else {
            submission.older.newer = submission.newer;
        }
        if (submission.newer == null) {
            newest = submission.older;
        } else {
            submission.newer.older = submission.older;
        }
    }

    /** Call it in each turn, after the answers. It spares each of them a look at the clock. */
    void onTurn(long nowNs) {
        fade(nowNs);
        if (lastAckedSentNs >= 0) {
            quickestNs = Math.min(quickestNs, nowNs - lastAckedSentNs);
            lastAckedSentNs = -1;
        }
        if (nowNs >= periodEndNs && quickestNs != NEVER) {
            usualNs = Math.min(quickestNs, wasFull ? usualNs : LONGEST_USUAL_NS);
            quickestNs = NEVER;
            wasFull = false;
            periodEndNs = nowNs + PERIOD_NS;
        }
    }

    /** When the oldest attempt without an answer was sent, or {@link Long#MAX_VALUE}. */
    long oldestSentNs() {
        return oldest == null ? NEVER : oldest.sentNs;
    }

    private void moveWitness(Submission lastConfirmed) {
        if (witness == null || sent - confirmed < LEAST) {
            witness = null;
            return;
        }
        witness = witness.sentNumber > confirmed ? witness : lastConfirmed;
        while (witness != null && witness.sentNumber < confirmed + LEAST) {
            witness = witness.newer;
        }
    }

    private void fade(long nowNs) {
        if (nowNs - fadedNs >= FADE_STEP_NS) {
            recent *= Math.max(0, 1 - (double) (nowNs - fadedNs) / (usualNs + AIM_NS));
            fadedNs = nowNs;
        }
    }
}
