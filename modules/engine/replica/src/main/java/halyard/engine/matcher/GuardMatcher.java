package halyard.engine.matcher;

import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.FeatureLevel;
import halyard.orders.GuardDecision;
import halyard.orders.GuardMarks;
import halyard.orders.MassCancel;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import java.util.ArrayList;

/** Carries out the final entries of cancel-on-disconnect. It decides which orders a guard takes, and the primary decides when. */
final class GuardMatcher {
    private GuardMatcher() {}

    /** What earlier holders decided is nothing to a new one. */
    static void onSuccession(int session, MatchedState state) {
        mark(session, GuardMarks.Kind.DECIDED, 0, state);
    }

    static void decide(GuardDecision request, MatchedState state) {
        Rules rules = state.books.rules();
        Setting.Guard guard = rules.guardOf(request.session()).after(request, state.position);
        boolean covers = state.sessions.guardMarksOf(request.session()).areSeenBy(request);
        rules.apply(covers ? guard.covering(state.position) : guard);
        if (request.isCurrent()) {
            mark(request.session(), GuardMarks.Kind.ofRequest(request), state.position, state);
        }
    }

    static void disconnect(Control.Disconnect gone, MatchedState state) {
        Rules rules = state.books.rules();
        var swept = new ArrayList<Integer>();
        var spared = new Spared(new ArrayList<>(), new ArrayList<>());
        for (int session : gone.sessions()) {
            if (SessionKey.number(session) == 0) {
                continue;
            }
            Setting.Guard guard = rules.guardOf(session);
            if (guard.scope().sparesTied()) {
                spared.tied().add(session);
            } else {
                mark(session, GuardMarks.Kind.ofDisconnect(state.featureLevel()), state.position, state);
            }
            if (!rules.apply(new Setting.Guard(session, 0))) {
                continue;
            }
            swept.add(session);
            if (state.featureLevel() >= FeatureLevel.SEEN_GUARDS
                    && !state.sessions.guardMarksOf(session).areCoveredBy(guard.scope())) {
                spared.untied().add(session);
            }
        }
        if (!swept.isEmpty()) {
            int first = swept.remove(0);
            MassCancel request = MassCancel.ofSession(SessionKey.number(first), 0, ControlMatcher.VENUE);
            state.sweeps.add(Sweep.start(state.position, CancelCause.DISCONNECT, first, request, state.books)
                    .withOtherSessions(swept)
                    .sparing(spared));
        }
    }

    private static void mark(int session, GuardMarks.Kind kind, long mark, MatchedState state) {
        if (state.featureLevel() >= FeatureLevel.NAMED_DISCONNECTS) {
            state.sessions.markGuard(session, kind, mark);
        }
    }
}
