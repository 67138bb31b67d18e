package halyard.engine.matcher;

import halyard.book.StepListener;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.BustedOrders;
import halyard.orders.ByteReader;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.Cut;
import halyard.orders.FeatureLevel;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import halyard.orders.StepKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the group of events of one journal entry, as the books tell of it, and numbers each session's reports. */
final class GroupWriter implements StepListener {
    private final EventWriter events;
    private final BatchMatcher.Sink sink;
    private final ByteReader entries;

    private final HeldParts held;
    private @Nullable MatchedState current;
    private long position;
    private boolean hasEvent;
    private boolean awaitsOffer;

    /** The order whose event is written while it still trades. Its fills need not be held. */
    private @Nullable Action foreseen;

    // Where the entry's action lies among the entries.
    private int from;
    private int to;

    GroupWriter(EventWriter events, BatchMatcher.Sink sink, ByteReader entries, HeldParts held) {
        this.held = held;
        this.events = events;
        this.sink = sink;
        this.entries = entries;
    }

    void beginBatch(MatchedState state) {
        current = state;
    }

    void begin(long entryPosition) {
        position = entryPosition;
        hasEvent = false;
    }

    void beginAction(long entryPosition, int start, int end) {
        begin(entryPosition);
        from = start;
        to = end;
    }

    boolean hasEvent() {
        return hasEvent;
    }

    /** Returns where the event starts in its block. */
    int control(Control control) {
        joinGroup();
        int start = events.control(control);
        sink.noteControl();
        return start;
    }

    @Override
    public void onFill(Fill made) {
        if (foreseen == null) {
            held.add(made);
        } else {
            write(made, foreseen, EventReader.NO_OWNER, true);
        }
    }

    @Override
    public void onCut(Cut made) {
        held.add(made);
    }

    @Override
    public void onForeseen(Action action, Result result) {
        onStep(StepKind.ACTION, CancelCause.NONE, action, result);
        foreseen = action;
    }

    @Override
    public void onStep(StepKind kind, CancelCause cause, Action action, Result result) {
        if (foreseen != null) {
            foreseen = null;
            return;
        }
        joinGroup();
        awaitsOffer = kind == StepKind.BID;
        boolean isEntry = kind == StepKind.ACTION || kind == StepKind.BID;
        boolean isAnswer = isEntry || kind == StepKind.OFFER;
        // An uncross has no ack, since its fills say all. Every client already takes fills without one.
        long report = kind == StepKind.UNCROSS ? EventReader.NO_REPORT : reportFor(action, isAnswer);
        int start = isEntry
                ? events.action(entries, from, to, result, report)
                : kind == StepKind.CANCEL
                        ? events.venueCancel(cause, action, result, report)
                        : events.step(kind, action, result, report);
        sink.note(action, result, start);
        if (isEntry) {
            sink.notePosition(start, position);
        }
        if (!held.isEmpty()) {
            writeHeld(action, result, isAnswer);
        }
    }

    @Override
    public void onBust(MarketControl.Bust trade, long sequence, @Nullable BustedOrders orders) {
        joinGroup();
        long buyerReport = bustReportFor(trade.buyer());
        long replacerReport = orders == null || trade.replacer() == MarketControl.Bust.NO_REPLACER
                ? EventReader.NO_REPORT
                : nextReportNumber(trade.replacer());
        long sellerReport = bustReportFor(trade.seller());
        sink.note(trade, events.bust(trade, sequence, orders, buyerReport, replacerReport, sellerReport));
    }

    @Override
    public void onNotice(Notice notice) {
        control(notice);
    }

    private void joinGroup() {
        if (hasEvent) {
            sink.noteLaterStep();
            events.continueGroup(awaitsOffer);
        }
        hasEvent = true;
    }

    private void writeHeld(Action action, Result result, boolean isAnswer) {
        int owner = BatchMatcher.otherOwner(action, result);
        while (!held.isEmpty()) {
            Fill fill = held.takeFill();
            if (fill == null) {
                Cut cut = held.cut;
                sink.note(cut, events.cut(cut, reportFor(cut.order.session, cut.order.account)));
            } else {
                write(fill, action, owner, isAnswer);
            }
        }
    }

    private void write(Fill fill, Action taker, int owner, boolean isAnswer) {
        long takerReport = reportFor(taker, isAnswer);
        long ownerReport = owner == EventReader.NO_OWNER ? 0 : reportFor(owner, taker.account);
        long makerReport = reportFor(fill.makerSession, fill.makerAccount);
        sink.note(fill, events.fill(fill, takerReport, owner, ownerReport, makerReport));
    }

    /** A request that was sequenced is always answered. */
    private long reportFor(Action action, boolean isAnswer) {
        return isAnswer ? nextReportNumber(action.session) : reportFor(action.session, action.account);
    }

    private long reportFor(int session, int account) {
        Rules rules = Objects.requireNonNull(current).books.rules();
        return rules.featureLevel() < FeatureLevel.WHOLE_REPORTS && rules.isSealedOff(SessionKey.firm(session), account)
                ? withhold(session)
                : nextReportNumber(session);
    }

    private long bustReportFor(MarketControl.Party party) {
        return party.heardFill() ? nextReportNumber(party.session()) : withhold(party.session());
    }

    private long withhold(int session) {
        Objects.requireNonNull(current).sessions.noteWithheldReport(session, position);
        return EventReader.NO_REPORT;
    }

    private long nextReportNumber(int session) {
        return Objects.requireNonNull(current).sessions.nextReportNumber(session, position);
    }
}
