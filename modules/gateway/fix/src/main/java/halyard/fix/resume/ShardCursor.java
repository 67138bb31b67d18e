package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.gateway.core.session.Notes;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Cursor;
import halyard.orders.Definitions;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's place in one shard's reports. At logon it finds the last mark and writes it again, which shows that it was
 * the last, and leaves a new session with one before its first order. The reports then start from that mark.
 */
public final class ShardCursor {
    /** What only all the shards' marks together can tell. */
    private record Origin(boolean isNew, long firstUnanswered) {}

    /** The furthest back that a logon reads for the sake of open orders. Also how stale an idle session's mark gets. */
    private static final long REBUILD_POSITIONS = 2_000_000;

    private static final long REPLAY_WAIT_NS = 400_000_000;

    private final SessionContext context;
    private final Session session;
    private final int shard;
    private @Nullable MarkStore store;
    /** Where earlier releases may have kept the marks. */
    private List<MarkStore> formerStores = List.of();

    private boolean searched;
    private MarkStore.@Nullable Stored last;
    private @Nullable Origin origin;
    /** Where the reports start without a mark. */
    private long firstPosition = Session.NO_POSITION;

    private boolean askedForFirstPosition;
    private @Nullable Mark atLogon;
    private boolean started;
    /** Reports up to here only rebuild the orders. */
    private long confirmedAtLogon;

    private long caughtUpAt;
    private long startedNs;
    private long maybeSentUpTo;
    private long lastReport;
    /** Of reports that have yet to be sent, though the stream has gone on. No mark may cover them. */
    private final PriorityQueue<Long> owed = new PriorityQueue<>();

    private boolean answered;
    private long askedUpTo;
    private @Nullable Mark asked;
    /** The session's mark as it should be. It is {@link #unwritten} until the journal has it. */
    private @Nullable Mark earned;

    private boolean unwritten;
    private long firstNumber;

    ShardCursor(SessionContext context, Session session, int shard) {
        this.context = context;
        this.session = session;
        this.shard = shard;
        findHome();
    }

    /** With no instrument, the shard has nowhere to keep a mark, and nothing to report. */
    boolean isUnused() {
        return store == null && context.core().definitionsOf(shard).isSeeded();
    }

    /** Null until it is known to be the last. */
    @Nullable
    Mark atLogon() {
        return store == null || store.writtenAt() == Session.NO_POSITION ? null : atLogon;
    }

    boolean hasMetFullDisk() {
        return store != null && store.hasMetFullDisk();
    }

    boolean isSearched() {
        return searched;
    }

    /** What the search found, which may turn out not to be the last. */
    MarkStore.@Nullable Stored last() {
        return last;
    }

    /** Lets it write its mark again. Only a session that is known to be new starts from now where it has no mark. */
    void begin(boolean isNew, long firstUnanswered) {
        origin = new Origin(isNew, firstUnanswered);
        if (isNew) {
            firstPosition = searched ? Math.max(0, session.reportPosition(shard)) : 0;
        }
    }

    boolean hasChanged() {
        return atLogon != null && atLogon.changeUntold();
    }

    public boolean isStarted() {
        return started;
    }

    /** Answers are best given behind the replay, but a long one must not stop trading. */
    public boolean takesRequests() {
        return started && (context.core().awakeNs() - startedNs > REPLAY_WAIT_NS || !isReplaying());
    }

    /** Whether reports from before the logon have yet to be sent. */
    public boolean isReplaying() {
        return session.reportPosition(shard) < caughtUpAt;
    }

    boolean hasWork() {
        return !started || unwritten;
    }

    boolean isSettled() {
        return !unwritten && !needsMark();
    }

    void advance(boolean loggedOn) {
        MarkStore marks = store == null ? findHome() : store;
        if (marks == null || !search(marks)) {
            return;
        }
        Mark found = atLogon();
        if (found == null) {
            last = latestOf(Stream.concat(Stream.of(marks), formerStores.stream()));
            searched = true;
            if (origin != null && (last != null || knowsFirstPosition())) {
                writeAgain(marks, origin);
            }
        } else if (!started && loggedOn) {
            start(found, marks.writtenAt());
        } else if (unwritten && earned != null) {
            unwritten = !earned.equals(Objects.requireNonNull(marks.latest()).mark());
            if (unwritten) {
                marks.write(earned);
            }
        }
    }

    /** The MsgSeqNum for the Logon's answer, as far as this shard's mark tells. */
    long firstNumber() {
        return firstNumber;
    }

    void raiseCeiling(long ceiling) {
        if (earned != null && earned.withCeiling(ceiling).ceiling() > earned.ceiling()) {
            earned = earned.withCeiling(ceiling);
            unwritten = true;
        }
    }

    /** Returns whether the client is to get the stream's report at this position. */
    public boolean takes(long position) {
        lastReport = position;
        return position > confirmedAtLogon;
    }

    /** Whether the client has been sent the stream's report at this position, if there is one. */
    public boolean hasPassed(long position) {
        return position <= Math.max(Math.max(confirmedAtLogon, lastReport), session.reportPosition(shard));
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

    void onAnswer() {
        answered = true;
    }

    /** Notes the mark that a receipt for all that has been sent would earn. Returns whether there is one. */
    boolean prepareMark(long oldestOpenOrder, long firstUnanswered) {
        long position = Math.min(session.reportPosition(shard), owed.isEmpty() ? Long.MAX_VALUE : owed.element() - 1);
        if (!needsMark() || position < askedUpTo) {
            return false;
        }
        long rebuildFrom = Math.max(position - REBUILD_POSITIONS, Math.min(position, oldestOpenOrder - 1));
        asked = new Mark(position, rebuildFrom, firstUnanswered, 0);
        askedUpTo = position;
        answered = false;
        return true;
    }

    void onReceipt() {
        if (asked != null && earned != null) {
            earned = asked.withCeiling(earned.ceiling());
            unwritten = true;
        }
        asked = null;
    }

    /** Goes back to the logon's mark, until the next receipt. */
    void withdrawReceipts() {
        if (earned != null && atLogon != null) {
            earned = atLogon.withCeiling(earned.ceiling());
            unwritten = true;
            asked = null;
            askedUpTo = atLogon.position();
            answered = true;
        }
    }

    private boolean needsMark() {
        return started
                && (answered
                        || (earned != null && earned.changeUntold())
                        || lastReport > askedUpTo
                        || session.reportPosition(shard) - askedUpTo > REBUILD_POSITIONS);
    }

    private @Nullable MarkStore findHome() {
        Definitions journal = context.core().definitionsOf(shard);
        int instrument = journal.firstInstrument();
        if (instrument != 0) {
            store = new MarkStore(context, session, Notes.ACCOUNT, instrument);
            formerStores = Notes.formerAccounts(journal, context.login().firm()).stream()
                    .map(account -> new MarkStore(context, session, account, instrument))
                    .toList();
        }
        return store;
    }

    private boolean search(MarkStore marks) {
        boolean ready = marks.isReady();
        for (MarkStore former : formerStores) {
            ready &= former.isReady();
        }
        return ready;
    }

    private static MarkStore.@Nullable Stored latestOf(Stream<MarkStore> stores) {
        return stores.map(MarkStore::latest)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(MarkStore.Stored::at))
                .orElse(null);
    }

    /** A session that may have been here is owed all its reports, but need not read a history that has none. */
    private boolean knowsFirstPosition() {
        if (firstPosition == Session.NO_POSITION && !askedForFirstPosition) {
            askedForFirstPosition = true;
            session.findStartOfReports(shard, position -> {
                firstPosition = Math.max(0, position);
                context.stir().run();
            });
        }
        return firstPosition != Session.NO_POSITION;
    }

    private void writeAgain(MarkStore marks, Origin from) {
        int era = context.core().era(shard);
        Mark mark = last == null ? new Mark(firstPosition, firstPosition, 1, 0) : last.mark();
        // A resume may have lost all the marks of a session that has been here.
        boolean changed = last == null ? !from.isNew && era > 0 : mark.changeUntold() || last.era() < era;
        firstNumber = context.logon().firstNumberOfAnswers(mark.ceiling());
        atLogon = new Mark(
                mark.position(), mark.rebuildFrom(), from.firstUnanswered, firstNumber + Marks.MIN_HEADROOM, changed);
        marks.write(atLogon);
    }

    /** A mark lies before its own entry, so it survives whatever that entry does, and is good in the present era. */
    private void start(Mark mark, long writtenAt) {
        boolean all = context.logon().replaysAll();
        long from = all ? 0 : mark.rebuildFrom();
        started = true;
        earned = mark;
        startedNs = context.core().awakeNs();
        confirmedAtLogon = all ? 0 : mark.position();
        askedUpTo = mark.position();
        caughtUpAt = writtenAt;
        maybeSentUpTo = Math.max(writtenAt, session.reportPosition(shard));
        session.restartReports(new Cursor(shard, from, 0, context.core().era(shard), from));
    }
}
