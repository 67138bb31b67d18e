package halyard.engine.sequencer;

import halyard.orders.Action;
import halyard.orders.Control;
import halyard.orders.FeatureLevel;
import halyard.orders.GuardDecision;
import halyard.orders.GuardMarks;
import halyard.orders.Setting;
import halyard.shardprotocol.SubmitEntry;
import org.jspecify.annotations.Nullable;

/** On the primary: what an action does to its session's cancel-on-disconnect, and which entries move the session's mark. */
final class GuardEffects {
    private final Guards guards;
    private final Holders holders;

    GuardEffects(Guards guards, Holders holders) {
        this.guards = guards;
        this.holders = holders;
    }

    /** Whether it may be a successor's, whose gateway had missed the guard. Its resend will show that. */
    boolean isUndecided(Attempt attempt) {
        return attempt.firstOrderSeen != SubmitEntry.NOT_FIRST
                && !SubmitEntry.isSure(attempt.firstOrderSeen)
                && attempt.standing == Holders.Standing.SHARER
                && isOvertaken(attempt);
    }

    /** Sets the action's own bits, and returns the entry that must go ahead of it, if any. */
    Setting.@Nullable Guard decide(Attempt attempt, int featureLevel) {
        Action action = attempt.action;
        boolean hasTies = featureLevel >= FeatureLevel.SEEN_GUARDS;
        boolean ties = action.wouldTie(!attempt.keepsGuard, attempt.graceMs != 0);
        boolean releases = (!hasTies || attempt.firstOrderSeen != SubmitEntry.NOT_FIRST)
                && !ties
                && action.entersAnOrder()
                && !(hasTies && isOvertaken(attempt));
        action.ties = hasTies && ties;
        action.releases = hasTies && releases;
        if (ties && !attempt.keepsGuard && guards.tiedGraceOf(action.session) != attempt.graceMs) {
            return new Setting.Guard(action.session, attempt.graceMs);
        }
        return releases && guards.has(action.session) ? new Setting.Guard(action.session, 0) : null;
    }

    /** Hears each action that follows the matched ones. */
    void note(Action action, long position) {
        if (action.releases) {
            holders.markGuard(action.session, GuardMarks.Kind.ofRelease(action), position);
        }
    }

    /** Likewise each control, before the guards do. */
    void note(Control control, long position, int featureLevel) {
        if (control instanceof GuardDecision request && request.isCurrent()) {
            holders.markGuard(request.session(), GuardMarks.Kind.ofRequest(request), position);
        } else if (control instanceof Control.Disconnect gone) {
            gone.sessions().stream()
                    .filter(session -> guards.tiedGraceOf(session) != 0)
                    .forEach(session ->
                            holders.markGuard(session, GuardMarks.Kind.ofDisconnect(featureLevel), position));
        }
    }

    /** A connection that was there before a client's request is not its successor, unless its generation is newer. Its order may have been on its way for any time. */
    private boolean isOvertaken(Attempt attempt) {
        int session = attempt.action.session;
        long confirmedAt = guards.has(session) ? guards.of(session).scope().confirmedAt() : 0;
        return SubmitEntry.positionOf(attempt.firstOrderSeen) < confirmedAt
                && (attempt.standing == Holders.Standing.SHARER || holders.generationPositionOf(session) < confirmedAt);
    }
}
