package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.gateway.base.Position;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.KnownCuts;
import halyard.gateway.session.Session;
import halyard.orders.Generation;
import halyard.orders.HistoryCut;
import halyard.orders.SessionRecord;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's place in one shard's reports. At logon it finds the last mark and writes it again, which shows that it was
 * the last, and leaves a new session with one before its first order. The reports then start from that mark.
 */
public final class ShardCursor {
    /** How far a mark's ceiling is ahead of the messages' numbers. It grows with what a connection has sent. */
    public static final long MIN_HEADROOM = 1 << 16;

    /** A shard has no change to tell of, or has yet to answer. */
    public static final long UNCHANGED = -1;

    /** How stale an idle session's mark gets. */
    private static final long MAX_IDLE_POSITIONS = 2_000_000;

    private static final long REPLAY_WAIT_NS = 400_000_000;
    /** How often a connection with nothing to confirm looks whether it has been replaced. */
    private static final long LOOK_NS = 2_000_000_000L;

    private final SessionContext context;
    private final Session session;
    private final int shard;
    private final MarkStore store;

    private boolean searched;
    private MarkStore.@Nullable Stored last;
    private @Nullable Origin origin;
    // Where the gateway had read this shard to as it answered the Logon. A mark up to there is from before the
    // takeover.
    private int eraAtTakeover = Integer.MAX_VALUE;
    private long positionAtTakeover;

    private @Nullable Mark atLogon;
    private int eraAtLogon;
    private Writer.Start ownStart = Writer.UNKNOWN.start();

    private boolean started;
    /** The reports that it lacks are the ones to send. */
    private Mark resumedFrom = Mark.first(0);

    private RejectedReports rejected = RejectedReports.NONE;

    private long restartedAfter;
    private long caughtUpAt;
    private long startedNs;
    private long maybeSentUpTo;
    private long lastReport;
    /** Of reports that have yet to be sent, though the stream has gone on. No mark may cover them. */
    private final PriorityQueue<Long> owed = new PriorityQueue<>();

    private final RevocableReports revocable = new RevocableReports();
    /** What the last receipt has confirmed. {@link #earned} leaves out the revocable reports. */
    private @Nullable Mark confirmed;

    private boolean answered;
    private long askedUpTo;
    private @Nullable Mark asked;
    /** The session's mark as it should be. It is {@link #unwritten} until the journal has it. */
    private @Nullable Mark earned;

    private boolean unwritten;
    private long firstNumber;
    private long lookedNs;
    /** It confirms nothing more, since the reports may be owed to whoever has the mark now. */
    private boolean hasLostMark;

    private boolean isReplaced;
    /** A receipt has turned out false, and the journal may still have its mark. No later receipt pays this, and each waits for it. */
    private boolean owesWithdrawal;

    /** The first of the gateway's MsgSeqNums that the client has said it lacks. */
    private long firstLacked;

    ShardCursor(SessionContext context, Session session, int shard, LongSupplier nextStep) {
        this.context = context;
        this.session = session;
        this.shard = shard;
        store = new MarkStore(context, session, shard, nextStep);
        firstLacked = context.logon().firstLacked();
    }

    /** Null until it is known to be the last. */
    @Nullable
    Mark atLogon() {
        return store.writtenAt() == Position.NONE ? null : atLogon;
    }

    boolean hasMetFullDisk() {
        return store.hasMetFullDisk();
    }

    boolean awaitsNotes() {
        return !searched && store.awaitsNotes();
    }

    boolean isSearched() {
        return searched;
    }

    /** What the search found, which may turn out not to be the last. */
    MarkStore.@Nullable Stored last() {
        return last;
    }

    /** Lets it write its mark again. Only a session that is known to be new starts from now where it has no mark. */
    void begin(Origin found) {
        origin = found;
    }

    void onTakeover() {
        eraAtTakeover = context.core().era(shard);
        positionAtTakeover = context.core().shards[shard].streamPosition();
    }

    /** Whether this connection must end. */
    boolean isReplaced() {
        return isReplaced;
    }

    boolean owesWithdrawal() {
        return owesWithdrawal;
    }

    /** Whether it has turned out to know of a ReplayAll that the shards which answered sooner had missed. */
    boolean knowsOfMissedReplay() {
        return origin != null && atLogon != null && atLogon.replays() > origin.replays();
    }

    long confirmedBeforeChange() {
        return atLogon != null && atLogon.changeUntold() ? atLogon.position() : UNCHANGED;
    }

    public boolean isStarted() {
        return started;
    }

    /** Answers are best given behind the replay, but a long wait must not stop trading. */
    public boolean takesRequests() {
        return started && (context.core().awakeNs() - startedNs > REPLAY_WAIT_NS || !isReplaying());
    }

    /** Whether reports from before the logon have yet to be sent. */
    public boolean isReplaying() {
        return session.reports.position(shard) < caughtUpAt;
    }

    boolean hasWork() {
        return !started || unwritten || isLookDue() || canSkip();
    }

    private boolean isLookDue() {
        return started && context.core().awakeNs() - lookedNs > LOOK_NS;
    }

    boolean isSettled() {
        return !unwritten && !needsMark();
    }

    void advance(boolean loggedOn) {
        if (!store.isReady()) {
            return;
        }
        Mark found = atLogon();
        if (found == null) {
            last = store.latest();
            searched = true;
            if (origin != null && (origin.isNew() || cuts().includeAllAfter(last == null ? 0 : last.era()))) {
                writeAgain(origin);
            }
        } else if (!started && loggedOn) {
            start(found, store.writtenAt());
        } else if (canSkip()) {
            restartAfter(resumedFrom.nextStart(session.reports.position(shard)));
        } else if (unwritten && earned != null) {
            writeEarned(earned, found);
        } else {
            look(found);
            if (isLookDue()) {
                lookedNs = context.core().awakeNs();
                store.readAgain();
            }
        }
    }

    /** For a connection that has ended. It may have outlived its era, whose versions of the slot are given out again. */
    void finishWithdrawal() {
        if (!owesWithdrawal || !store.isReady()) {
            return;
        }
        MarkStore.Stored stored = store.latest();
        if (stored == null) {
            owesWithdrawal = false; // A resume has lost the false receipt too.
        } else if (cuts().includeAllAfter(stored.era())) {
            hasLostMark |= eraAtLogon < context.core().era(shard);
            Mark ofLogon = Objects.requireNonNull(atLogon);
            // Once the mark is of this era, the next logon can't tell that.
            writeEarned(
                    Objects.requireNonNull(earned),
                    cuts().soFar().skipsAnyAfter(stored.era()) ? ofLogon.fromTheStart() : ofLogon);
        }
    }

    /**
     * A later logon takes the mark, but may have been abandoned, so only its generation ends this connection. Without generations, and
     * when a predecessor has lowered the mark, only a new logon can tell what is owed.
     */
    private void look(Mark ofLogon) {
        hasLostMark |= !store.isOwn() || store.isPassed();
        isReplaced |= hasLostMark
                && (store.isPassed()
                        || session.tenure.offer() == Generation.NONE
                        || Objects.requireNonNull(store.latest()).turn()
                                <= ofLogon.writer().turn());
    }

    private void writeEarned(Mark own, Mark ofLogon) {
        lookedNs = context.core().awakeNs();
        look(ofLogon);
        MarkStore.Stored stored = Objects.requireNonNull(store.latest());
        Mark anothers =
                stored.mark().withCeiling(Math.max(own.ceiling(), stored.mark().ceiling()));
        if (owesWithdrawal) {
            // A successor may have begun from the false mark. It finds its own changed, and has its client log on
            // again.
            Mark lowered = (hasLostMark ? anothers : ofLogon.withCeiling(own.ceiling()))
                    .backTo(ofLogon, stored.era() < context.core().era(shard));
            owesWithdrawal = !store.holds(lowered);
            if (owesWithdrawal) {
                store.withdraw(lowered, hasLostMark);
            }
            return;
        }
        Mark wanted = hasLostMark ? anothers : own;
        unwritten = !isReplaced && !store.holds(wanted);
        if (unwritten) {
            store.write(wanted);
        }
    }

    /** The MsgSeqNum for the Logon's answer, as far as this shard's mark tells. */
    long firstNumber() {
        return firstNumber;
    }

    void raiseCeiling(long ceiling) {
        if (earned != null
                && ceiling > earned.ceiling()
                && earned.withCeiling(ceiling).ceiling() > earned.ceiling()) {
            earned = earned.withCeiling(ceiling);
            unwritten = true;
        }
    }

    /** Returns whether the client is to get the stream's report at this position. */
    public boolean takes(long position) {
        lastReport = position;
        boolean lacks = resumedFrom.nextStart(position - 1) < position;
        if (lacks) {
            revocable.add(position);
        } else {
            context.stir().run();
        }
        return lacks;
    }

    /** Whether the client has been sent the stream's report at this position, if there is one. */
    public boolean hasPassed(long position) {
        return position <= Math.max(Math.max(resumedFrom.position(), lastReport), session.reports.position(shard));
    }

    /** Whether that report, or an earlier one, is still held back. */
    public boolean owesUpTo(long position) {
        return !owed.isEmpty() && owed.element() <= position;
    }

    /** Whether a report at this position may have been sent before. */
    public boolean mayRepeat(long position) {
        return position <= maybeSentUpTo;
    }

    /** No connection of the session has been told of anything later. */
    public long toldUpTo() {
        return Math.max(maybeSentUpTo, lastReport);
    }

    /** A repeat may come ahead of the report itself. */
    public void onRepeat(long position) {
        maybeSentUpTo = Math.max(maybeSentUpTo, position);
    }

    public void onOwed(long position) {
        owed.add(position);
    }

    public void onPaid(long position) {
        owed.remove(position);
    }

    void onRejected(long position) {
        rejected = rejected.with(position, position);
    }

    /** For a report that can't be told from the connection's others. */
    void onAnyRejected() {
        long first = resumedFrom.nextStart(0) + 1;
        rejected = lastReport < first ? rejected : rejected.with(first, lastReport);
    }

    void onAnswer() {
        answered = true;
    }

    /** Notes the mark that a receipt for all that has been sent would earn. Returns whether there is one. */
    boolean prepareMark(long firstUnanswered) {
        long position = Math.min(session.reports.position(shard), owed.isEmpty() ? Long.MAX_VALUE : owed.element() - 1);
        if (!needsMark() || position < askedUpTo) {
            return false;
        }
        asked = new Mark(
                position,
                firstUnanswered,
                0,
                false,
                Objects.requireNonNull(atLogon).replays(),
                new Writer(atLogon.writer().turn(), ownStart, context.sender().nextNumber()),
                new Answered(firstUnanswered, 0),
                rejected);
        revocable.onQuestion(position, context.core().awakeNs());
        askedUpTo = position;
        answered = false;
        return true;
    }

    void onReceipt(long sentMillis) {
        if (asked != null && earned != null && !hasLostMark) {
            revocable.onReceipt(asked.position(), context.core().awakeNs());
            confirmed = new Mark(
                    asked.position(),
                    asked.firstUnanswered(),
                    earned.ceiling(),
                    false,
                    asked.replays(),
                    asked.writer(),
                    new Answered(asked.answered().beforeNumber(), sentMillis),
                    rejected);
            earnConfirmed();
        }
        asked = null;
    }

    void onLastWord() {
        revocable.end();
        if (!hasLostMark) {
            earnConfirmed();
        }
    }

    private void earnConfirmed() {
        if (confirmed != null && earned != null) {
            Mark mark = confirmed.upTo(revocable.first() - 1, resumedFrom).withCeiling(earned.ceiling());
            unwritten |= !mark.equals(earned);
            earned = mark;
        }
    }

    void onNewSeries() {
        if (atLogon != null && atLogon.firstUnanswered() > 1) {
            atLogon = atLogon.askingForAll();
            earned = Objects.requireNonNullElse(earned, atLogon).askingForAll();
            unwritten = true;
            owesWithdrawal = true;
        }
    }

    /** Goes back to the logon's mark, until the next receipt. */
    void withdrawReceipts() {
        if (earned != null && atLogon != null) {
            owesWithdrawal |= !earned.equals(atLogon.withCeiling(earned.ceiling()));
            earned = atLogon.withCeiling(earned.ceiling());
            unwritten = true;
            asked = null;
            confirmed = null;
            askedUpTo = atLogon.position();
            answered = true;
        }
    }

    /** Returns whether that proves an earlier connection's receipt false. This one must then end. */
    boolean onLacked(long number) {
        firstLacked = Math.min(firstLacked, number);
        if (atLogon == null || !atLogon.writer().isRefutedBy(number)) {
            return false;
        }
        atLogon = atLogon.withoutReceipt().askingForAll();
        confirmed = null;
        earned = atLogon.withCeiling(Objects.requireNonNullElse(earned, atLogon).ceiling());
        asked = null;
        unwritten = true;
        owesWithdrawal = true;
        return true;
    }

    private KnownCuts cuts() {
        return context.core().shards[shard].reports.cursors.cuts;
    }

    private boolean needsMark() {
        return started
                && (answered
                        || (earned != null && earned.changeUntold())
                        || lastReport > askedUpTo
                        || revocable.isOverdue(context.core().awakeNs())
                        || session.reports.position(shard) - askedUpTo > MAX_IDLE_POSITIONS);
    }

    /** A session that may have been here is owed all its reports, but need not read a history that has none. */
    private long firstPosition(Origin from) {
        SessionRecord record = store.record();
        if (from.isNew()) {
            return record.position();
        }
        if (context.logon().dropCopy() || record.reportNumber() != 0) {
            return 0;
        }
        // A mark past a cut would vouch for what the client was told of the positions in doubt.
        return cuts().soFar().deepestAfter(0).map(HistoryCut::position).orElse(record.position());
    }

    /** A ReplayAll moves the mark itself to the start, so the replay goes on over any later connection. */
    private void writeAgain(Origin from) {
        int era = context.core().era(shard);
        Mark mark = last == null ? Mark.first(firstPosition(from)) : last.mark();
        if (mark.writer().turn() > from.turn() || store.isPassed()) {
            isReplaced = true;
            return;
        }
        // A resume may have lost all the marks of a session that has been here.
        boolean changed = last == null ? !from.isNew() && era > 0 : mark.changeUntold() || last.era() < era;
        firstNumber = context.logon().firstNumberOfAnswers(mark.ceiling());
        boolean replaysAll = context.logon().replaysAll() || mark.replays() < from.replays();
        // The client may have been told of a lost era's cut, and have voided reports that now stand again.
        boolean mayKnowALostEra = changed && cuts().soFar().skipsAnyAfter(last == null ? 0 : last.era());
        Mark start = (replaysAll || mayKnowALostEra) ? Mark.first(0) : mark;
        boolean isSameSeries = !from.answered().equals(Answered.NONE)
                && context.logon().number() > mark.answered().beforeNumber();
        if (last != null
                && (mayBeOfAReplacedWriter(last, from)
                        || (isSameSeries && mark.writer().isRefutedBy(firstLacked)))) {
            start = start.withoutReceipt();
            changed |= mark.writer().start().changeUntold();
        }
        ownStart = new Writer.Start(
                start.nextStart(0),
                Math.max(from.firstUnanswered(), from.answered().beforeNumber()),
                changed);
        // A ResendRequest, or a Reject that died with its gateway, may yet take the last receipt back.
        long lastReceipt = start.writer().receiptNumber();
        Writer writer = isSameSeries && lastReceipt > 0 && lastReceipt <= firstNumber
                ? new Writer(from.turn(), start.writer().start(), lastReceipt)
                : new Writer(from.turn(), ownStart, 0);
        atLogon = new Mark(
                start.position(),
                from.firstUnanswered(),
                firstNumber + MIN_HEADROOM,
                changed,
                replaysAll ? from.replays() : mark.replays(),
                writer,
                from.answered(),
                start.rejected());
        eraAtLogon = era;
        store.write(atLogon);
    }

    private boolean mayBeOfAReplacedWriter(MarkStore.Stored stored, Origin from) {
        boolean mayFollowTakeover =
                stored.era() == eraAtTakeover ? stored.at() > positionAtTakeover : stored.era() > eraAtTakeover;
        boolean isAnothers = stored.turn() != Turn.NONE && stored.turn() != from.turn();
        return isAnothers && (mayFollowTakeover || from.doubts(stored));
    }

    /** A mark lies before its own entry, so it survives whatever that entry does, and is good in the present era. */
    private void start(Mark mark, long writtenAt) {
        long from = mark.nextStart(0);
        answered |= from < mark.position();
        startedNs = context.core().awakeNs();
        started = true;
        lookedNs = context.core().awakeNs();
        earned = mark;
        resumedFrom = mark;
        askedUpTo = mark.position();
        caughtUpAt = writtenAt;
        maybeSentUpTo = Math.max(writtenAt, session.reports.position(shard));
        restartAfter(from);
    }

    /** Whether the stream is among confirmed reports, on its way from one that the client has rejected. */
    private boolean canSkip() {
        long read = session.reports.position(shard);
        return started && read >= restartedAfter && resumedFrom.nextStart(read) > read;
    }

    private void restartAfter(long from) {
        restartedAfter = from;
        session.reports.restart(new Cursor(shard, from, 0, context.core().era(shard), from));
    }
}
