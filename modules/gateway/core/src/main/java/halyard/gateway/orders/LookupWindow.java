package halyard.gateway.orders;

import halyard.orders.SessionKey;
import halyard.runtime.FairShare;
import org.jspecify.annotations.Nullable;

/**
 * Flow control for resubmissions that are only looked up, which need no credit. Without it they would queue at the replicas
 * until each was answered too late and came back, and would keep orders out of the {@link AttemptTable} meanwhile.
 */
final class LookupWindow {
    /** Above a round trip from West. */
    private static final long PROMPT_NS = 100_000_000;

    private static final int WHILE_SLOW = 2048;
    private static final int LEAST_OF_A_FIRM = 32;

    private final FairShare places = new FairShare(WHILE_SLOW);
    /** Its wait stands for that of all. */
    private @Nullable Attempt timed;

    private long timedSinceNs;

    /** While answers are slow, a firm gets only its share. More than all places may have been taken before that. */
    boolean hasRoomFor(Attempt attempt, long nowNs) {
        return attempt.isLookedUp
                || timed == null
                || nowNs - timedSinceNs < PROMPT_NS
                || FairShare.hasRoom(places.heldBy(firmOf(attempt)), Math.max(LEAST_OF_A_FIRM, places.free()));
    }

    void onSent(Attempt attempt, long nowNs) {
        if (!attempt.isLookedUp) {
            attempt.isLookedUp = true;
            places.take(firmOf(attempt));
        }
        if (timed == null) {
            timed = attempt;
            timedSinceNs = nowNs;
        }
    }

    /** Does nothing unless it was being looked up. */
    void onEnded(Attempt attempt) {
        if (attempt.isLookedUp) {
            attempt.isLookedUp = false;
            places.release(firmOf(attempt));
            timed = attempt.equals(timed) ? null : timed;
        }
    }

    private static int firmOf(Attempt attempt) {
        return SessionKey.firm(attempt.action.session);
    }
}
