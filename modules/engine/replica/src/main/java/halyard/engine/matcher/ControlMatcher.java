package halyard.engine.matcher;

import halyard.book.Books;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.Delisted;
import halyard.orders.FeatureLevel;
import halyard.orders.FirmRequest;
import halyard.orders.GuardDecision;
import halyard.orders.GuardMarks;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.Notice;
import halyard.orders.Result;
import halyard.orders.RiskReceipt;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Setting;
import java.util.List;

/** Carries out final controls, alike on all three replicas. Each makes one group of events. */
final class ControlMatcher {
    static final ClientId VENUE = ClientId.of("venue");
    private static final int NO_SESSION = 0;
    private static final Result NO_RESULT = new Result();

    private final GroupWriter events;
    private final BatchMatcher.Sink sink;

    ControlMatcher(GroupWriter events, BatchMatcher.Sink sink) {
        this.events = events;
        this.sink = sink;
    }

    /** The state's position must already be the control's. */
    void apply(Control control, MatchedState state, int epoch, long timeMicros) {
        if (state.featureLevel() == FeatureLevel.SESSION_HOLDERS) {
            for (SessionValue date : SessionValue.guardDatesIn(control, timeMicros)) {
                state.sessions.markGuard(date.session(), GuardMarks.Kind.DECIDED, date.version());
            }
        }
        if (control instanceof Control.CancelOrder step) {
            cancel(step, state);
        } else if (control instanceof Control.EndSweep end) {
            end(end, state);
        } else if (control instanceof Control.SetSessionValues set) {
            set.values()
                    .forEach(value -> set(new SessionRecord.Stored(value, state.position, epoch, timeMicros), state));
            events.control(set.successions());
        } else if (control instanceof Control.CopiedNote copy) {
            state.sessions.set(copy.note());
            events.control(new Control.SetSessionValues(List.of()));
        } else if (control instanceof MarketControl market) {
            events.control(market);
            run(market, state);
        } else if (control instanceof FirmRequest request
                && state.books.verdictOn(request) == FirmRequest.Verdict.DONE) {
            state.books.obeyedRequests().add(request);
            apply(request.control(), state, epoch, timeMicros);
            if (state.featureLevel() >= FeatureLevel.RISK_RECEIPTS) {
                RiskReceipt receipt = RiskReceipt.of(request);
                sink.note(receipt.toStandIn(new Action()), NO_RESULT, events.control(receipt));
            }
        } else if (control instanceof CommandStep step
                && state.books.obeyedCommands().advanceTo(step)) {
            if (step.fingerprint() == CommandStep.NO_FINGERPRINT) {
                apply(step.control(), state, epoch, timeMicros);
            } else {
                events.control(step.control());
                state.books.applyOnce(step, state.position, events);
            }
        } else if (control instanceof Setting setting && state.books.declines(setting)) {
            events.control(new Notice.Declined(
                    setting.subject(), state.books.sequence(setting.subject()), Notice.Reason.DELISTED));
        } else {
            events.control(control);
            start(control, state);
        }
    }

    private static void set(SessionRecord.Stored stored, MatchedState state) {
        SessionValue value = stored.value();
        if (state.sessions.set(stored) && value.slot() == SessionValue.Slot.GENERATION) {
            GuardMatcher.onSuccession(value.session(), state);
        }
    }

    private void run(MarketControl control, MatchedState state) {
        Books books = state.books;
        boolean delists = control instanceof MarketControl.Delist delist && !books.isDelisted(delist.instrument());
        boolean wasBlocked =
                control instanceof MarketControl.BlockAccount block && books.isAccountBlocked(block.account());
        books.apply(control, state.position, events);
        if (control instanceof MarketControl.ByPrimary && state.ticksInFlight > 0) {
            state.ticksInFlight--;
        }
        if (delists && control instanceof MarketControl.Delist delist) {
            defineIfDelisted(delist.instrument(), state);
            sweep(state, CancelCause.DELISTING, NO_SESSION, MassCancel.ofFirm(delist.instrument(), VENUE));
        } else if (!wasBlocked
                && control instanceof MarketControl.BlockAccount block
                && books.isAccountBlocked(block.account())) {
            sweep(
                    state,
                    CancelCause.BLOCK,
                    SessionKey.of(block.firm(), 0),
                    MassCancel.ofAccount(block.account(), 0, VENUE));
        }
    }

    private void start(Control control, MatchedState state) {
        Rules rules = state.books.rules();
        if (control instanceof Control.StartMassCancel start) {
            MassCancel request = rules.definitions().access().widen(SessionKey.firm(start.session()), start.request());
            Sweep sweep = Sweep.start(state.position, CancelCause.MASS_CANCEL, start.session(), request, state.books);
            state.sweeps.add(sweep);
            if (request.scope() == MassCancel.Scope.QUOTES && sweep.reaches(request.target(), rules)) {
                sweep.cancelled = state.books.cancelQuotes(request.target(), request.instrument(), events);
            }
        } else if (control instanceof Control.Disconnect gone) {
            GuardMatcher.disconnect(gone, state);
        } else if (control instanceof GuardDecision request) {
            GuardMatcher.decide(request, state);
        } else if (control instanceof Setting.Guard entry) {
            rules.apply(rules.guardOf(entry.session()).after(entry));
        } else if (control instanceof Control.RestoreTrail past) {
            state.books.restore(past);
        } else if (control instanceof LevelRaise raise) {
            rules.apply(raise);
            state.raiseFeatureLevel(raise.level());
            rules.restricted().sorted().forEach(instrument -> defineIfDelisted(instrument, state));
        } else if (control instanceof Control.NotesCopied done) {
            state.sessions.onNotesCopied(done.firm());
        } else if (control instanceof Control.TrailsRestored) {
            state.onAllTrails();
        } else if (control instanceof Setting.DayEnd end) {
            if (rules.lastDayEnd().finished() && end.equals(rules.lastDayEnd().next())) {
                rules.apply(end);
                state.books.endDay(state.position);
                sweep(state, CancelCause.END_OF_DAY, NO_SESSION, MassCancel.ofFirm(0, VENUE));
            }
        } else if (control instanceof Setting setting) {
            if (state.books.apply(setting, events) && setting instanceof Setting.Block block && block.blocked()) {
                sweep(state, CancelCause.BLOCK, SessionKey.of(block.firm(), 0), MassCancel.ofFirm(0, VENUE));
            }
        }
    }

    private static void defineIfDelisted(int instrument, MatchedState state) {
        if (state.featureLevel() >= FeatureLevel.DEFINED_DELISTINGS && state.books.isDelisted(instrument)) {
            state.books.rules().apply(new Delisted(instrument));
        }
    }

    private static void sweep(MatchedState state, CancelCause cause, int session, MassCancel request) {
        state.sweeps.add(Sweep.start(state.position, cause, session, request, state.books));
    }

    /** The order may have traded or been cancelled since the primary saw it. */
    private void cancel(Control.CancelOrder step, MatchedState state) {
        Sweep sweep = state.sweeps.find(step.sweep());
        if (sweep != null) {
            sweep.cancelled += state.books.cancel(step.account(), step.instrument(), step.id(), sweep.cause, events);
        }
        if (!events.hasEvent()) {
            events.control(step);
        }
    }

    /** A new primary may end a sweep that the last one had ended already. */
    private void end(Control.EndSweep end, MatchedState state) {
        Sweep sweep = state.sweeps.find(end.sweep());
        if (sweep == null) {
            events.control(end);
            return;
        }
        state.sweeps.remove(sweep);
        int start = events.control(sweep.summary());
        if (sweep.cause == CancelCause.MASS_CANCEL) {
            var standIn = new Action();
            sweep.request.toStandIn(sweep.session, standIn);
            sink.note(standIn, NO_RESULT, start);
        } else if (sweep.cause == CancelCause.END_OF_DAY) {
            Rules rules = state.books.rules();
            rules.apply(new Setting.DayEnd(rules.lastDayEnd().day(), true, sweep.cancelled));
        }
    }
}
