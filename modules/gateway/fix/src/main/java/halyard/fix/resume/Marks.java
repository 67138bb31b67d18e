package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.Generation;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's cursors for it, since a stock initiator has none. The Heartbeat that answers a TestRequest is a
 * receipt for all that was sent before, and earns a mark on each shard that had anything to say.
 */
public final class Marks {

    private static final long MAX_HEADROOM = 1 << 22;
    private static final long PERIOD_NS = 1_000_000_000;
    /** A firm's marks are then rationed, and its next logon needs one. */
    static final long FULL_DISK_PERIOD_NS = 30 * PERIOD_NS;
    /** A shard that is this much slower than another doesn't hold up the logon. */
    private static final long SEARCH_LIMIT_NS = 1_000_000_000;

    private static final long NEVER = Long.MAX_VALUE;
    static final long ASK_AGAIN_NS = 5_000_000_000L;

    private final SessionContext context;
    private final Session session;
    private final List<ShardCursor> shards;
    private final long openedNs;

    private long searchEndsNs = NEVER;
    private @Nullable Origin origin;
    /** A drop copy has no generation, so it asks for a rank only to order its marks. */
    private long dropCopyRank;

    private long steps;
    private long firstNumber;
    private long ceiling;
    private long receipts;
    private boolean awaitsReceipt;
    private long askedNs;
    // The MsgSeqNums of the last TestRequest for a receipt, and of the last that was answered.
    private long askedNumber;
    private long confirmedNumber;
    /** The Logon's answer has skipped numbers, and the client has yet to ask for them. It may be dropping all that follows. */
    private boolean isBehindGap;

    private final SentReports sentReports = new SentReports();
    private boolean hasRejectedAReport;
    private long periodNs = PERIOD_NS;

    public Marks(SessionContext context, Session session) {
        this.session = session;
        this.context = context;
        shards = IntStream.range(0, context.shardCount())
                .mapToObj(shard -> new ShardCursor(context, session, shard, () -> ++steps))
                .toList();
        askedNs = context.core().awakeNs();
        openedNs = context.loop().nanoTime();
        if (context.logon().dropCopy()) {
            Shard.findRank(
                    context.core().shards,
                    MarkStore.keyOf(context),
                    () -> origin == null && session.isOpen(),
                    rank -> dropCopyRank = rank);
        }
    }

    public ShardCursor of(int instrument) {
        return shards.get(context.shardOf(instrument));
    }

    /** Instrument 0 means all. */
    public void onAnswer(int instrument) {
        if (instrument == 0) {
            shards.forEach(ShardCursor::onAnswer);
        } else {
            of(instrument).onAnswer();
        }
    }

    public void onFullDisk() {
        periodNs = FULL_DISK_PERIOD_NS;
    }

    public void advance(boolean loggedOn) {
        for (int i = 0; i < shards.size(); i++) {
            if (shards.get(i).hasWork()) {
                shards.get(i).advance(loggedOn);
            }
        }
        if (origin == null && isSearchOver() && !awaitRank()) {
            begin();
            context.stir().run();
        }
    }

    public boolean hasWork() {
        return any(ShardCursor::hasWork);
    }

    /** Whether every shard's last mark is known or, when it is late, any one's.  */
    public boolean areFound(boolean late) {
        return shards.stream().allMatch(shard -> shard.atLogon() != null)
                || (late && any(shard -> shard.atLogon() != null));
    }

    /** See {@link MarkStore#awaitsNotes}. */
    public boolean awaitNotes() {
        return any(ShardCursor::awaitsNotes);
    }

    /** Only a rank tells a shard that is away whether it has missed this ReplayAll. */
    public boolean awaitRank() {
        return context.logon().replaysAll() && rank() == 0 && !areAllSearched();
    }

    public boolean haveMetFullDisk() {
        return any(ShardCursor::hasMetFullDisk);
    }

    /** Whether some shard's reports have started past a ReplayAll that it was away for. */
    public boolean haveMissedAReplay() {
        return any(ShardCursor::knowsOfMissedReplay);
    }

    /** The position that a shard's reports go on from, if a resume may have lost some, and otherwise {@link ShardCursor#UNCHANGED}. */
    public long confirmedBeforeChange(int shard) {
        return shards.get(shard).confirmedBeforeChange();
    }

    public boolean areNew() {
        return origin().isNew() && shards.stream().allMatch(shard -> shard.last() == null);
    }

    public boolean areSettled() {
        return !awaitsReceipt && !any(shard -> !shard.isSettled());
    }

    /** The first of the client's messages whose answer an earlier connection may have lost. */
    public long firstUnanswered() {
        return origin().firstUnanswered();
    }

    /** Whether the client has confirmed the answer to this request from before the Logon. */
    public boolean isAnswered(long number, long firstSentMillis) {
        return origin().answered().covers(number, firstSentMillis);
    }

    /** Whether a later connection has the session. */
    public boolean areTakenOver() {
        return any(ShardCursor::isReplaced);
    }

    /** Call it as the Logon is answered. */
    public void takeSession() {
        shards.forEach(ShardCursor::onTakeover);
    }

    /** Chooses the MsgSeqNum of the Logon's answer. */
    public long startNumbers() {
        firstNumber = shards.stream()
                .mapToLong(ShardCursor::firstNumber)
                .reduce(context.logon().firstNumberOfAnswers(0), Math::max);
        sentReports.forgetBefore(firstNumber);
        ceiling = firstNumber + ShardCursor.MIN_HEADROOM;
        isBehindGap = context.logon().hidesNextExpected()
                && firstNumber > context.logon().number();
        return firstNumber;
    }

    /**
     * Nothing waits for this. If a burst passes the ceiling just before a site is lost, the client refuses the next
     * Logon's answer as too low, which loses nothing, and each attempt raises the ceiling.
     */
    public void keepCeilingAhead() {
        long next = context.sender().nextNumber();
        long headroom = Math.min(MAX_HEADROOM, ShardCursor.MIN_HEADROOM + next - firstNumber);
        if (ceiling - next < headroom / 2) {
            ceiling = next + headroom;
        }
        for (int i = 0; i < shards.size(); i++) {
            shards.get(i).raiseCeiling(ceiling);
        }
    }

    /** Asks if there is anything to confirm, and no more than once a second unless it is {@code urgent}. */
    public void askForReceipt(long firstWithoutAnswer, boolean urgent) {
        long waitedNs = context.core().awakeNs() - askedNs;
        if (awaitsReceipt ? waitedNs < ASK_AGAIN_NS : waitedNs < periodNs && !urgent) {
            return;
        }
        if (!awaitsReceipt && !areSettled()) {
            for (int i = 0; i < shards.size(); i++) {
                awaitsReceipt |= shards.get(i).prepareMark(firstWithoutAnswer);
            }
        }
        if (awaitsReceipt) {
            askedNs = context.core().awakeNs();
            periodNs = PERIOD_NS;
            askedNumber = context.sender().nextNumber();
            context.sender().begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, receiptId());
            context.sender().send();
        }
    }

    public void onTestAnswered(CharSequence id, long sentMillis) {
        if (awaitsReceipt && !isBehindGap && receiptId().contentEquals(id)) {
            awaitsReceipt = false;
            receipts++;
            // An application may reject a report after its engine has confirmed it, so the last receipt's are kept.
            if (sentReports.hasAnyFrom(confirmedNumber)) {
                sentReports.forgetBefore(confirmedNumber);
            }
            confirmedNumber = askedNumber;
            shards.forEach(shard -> shard.onReceipt(sentMillis));
        }
    }

    /** The client's Logout has come in its turn, so no reject is on its way. */
    public void onLastWord() {
        shards.forEach(ShardCursor::onLastWord);
    }

    /** Whether the Logon's answer has skipped numbers that the client has yet to ask for. */
    public boolean isBehindGap() {
        return isBehindGap;
    }

    /** The client's numbers are not those that the marks know. */
    public void onNewSeries() {
        shards.forEach(ShardCursor::onNewSeries);
    }

    /** Call it once a report has been written, with the MsgSeqNum that was next before that. */
    public void onReportSent(long number, int instrument, long position) {
        sentReports.add(number, context.sender().nextNumber(), position * shards.size() + context.shardOf(instrument));
    }

    /** The client's application hasn't taken a report, so the next logon must replay it. A negative number may mean any. */
    public void onReportRejected(long number) {
        if (sentReports.hasForgotten(number)) {
            shards.forEach(ShardCursor::onAnyRejected);
        } else if (sentReports.reportOf(number) != SentReports.NO_REPORT) {
            long report = sentReports.reportOf(number);
            shards.get((int) (report % shards.size())).onRejected(report / shards.size());
        } else {
            return;
        }
        if (!hasRejectedAReport) {
            hasRejectedAReport = true;
            context.loop()
                    .log("FIX session " + context.logon().senderCompId() + " of "
                            + context.login().firm().name()
                            + " has rejected a report, which comes again at its next logon");
        }
        if (number < confirmedNumber) {
            withdrawReceipts();
        }
    }

    /** Some engines answer a TestRequest that lies behind a gap. That is no receipt for what they then ask for. */
    public void onResendRequest(long first) {
        isBehindGap &= first > firstNumber;
        if (first < confirmedNumber) {
            withdrawReceipts();
        } else if (awaitsReceipt && first < askedNumber) {
            receipts++;
            askedNs = context.core().awakeNs() - ASK_AGAIN_NS;
        }
    }

    /** Returns whether an earlier connection had confirmed that message. Only a new logon can then replay its reports. */
    public boolean withdrawEarlierReceiptOf(long number) {
        boolean wasConfirmed = false;
        for (ShardCursor shard : shards) {
            wasConfirmed |= shard.onLacked(number);
        }
        return wasConfirmed;
    }

    /** Whether the journal may still have a mark from a receipt that has turned out false. */
    public boolean owesWithdrawal() {
        return any(ShardCursor::owesWithdrawal);
    }

    /** For a connection that has ended. It goes on by itself until the journal has every withdrawal. */
    public void finishWithdrawals() {
        shards.forEach(ShardCursor::finishWithdrawal);
        if (owesWithdrawal()) {
            context.thread().stir(this::finishWithdrawals);
        }
    }

    private void withdrawReceipts() {
        confirmedNumber = 0;
        awaitsReceipt = false;
        receipts++;
        shards.forEach(ShardCursor::withdrawReceipts);
    }

    /** Every tick asks, so it makes no stream. */
    private boolean any(Predicate<ShardCursor> test) {
        for (int i = 0; i < shards.size(); i++) {
            if (test.test(shards.get(i))) {
                return true;
            }
        }
        return false;
    }

    private Origin origin() {
        return Objects.requireNonNull(origin);
    }

    private boolean isSearchOver() {
        if (searchEndsNs == NEVER && any(ShardCursor::isSearched)) {
            searchEndsNs = context.core().awakeNs() + SEARCH_LIMIT_NS;
        }
        return (areAllSearched() && rank() != 0) || context.core().awakeNs() > searchEndsNs;
    }

    /** 0 until shard 0 has given one. */
    private long rank() {
        return context.logon().dropCopy() ? dropCopyRank : Generation.rankOf(session.tenure.offer());
    }

    private boolean areAllSearched() {
        return shards.stream().allMatch(ShardCursor::isSearched);
    }

    private void begin() {
        List<MarkStore.Stored> found =
                shards.stream().map(ShardCursor::last).filter(Objects::nonNull).toList();
        boolean mayHaveLostAll = context.logon().number() > 1
                && IntStream.range(0, shards.size())
                        .anyMatch(shard -> context.core().era(shard) > 0);
        boolean isNew = found.isEmpty() && areAllSearched() && !mayHaveLostAll;
        long highestTurn =
                found.stream().mapToLong(MarkStore.Stored::turn).max().orElse(Turn.NONE);
        long turn = rank() != 0
                ? Turn.ofRank(rank())
                : Turn.after(highestTurn, context.loop().random());
        origin = Origin.of(context.logon(), found, areAllSearched(), isNew, turn);
        shards.forEach(shard -> shard.begin(origin()));
    }

    /** It names the logon too, so that an answer which was meant for an earlier one confirms nothing. */
    private String receiptId() {
        return "receipt-" + Long.toString(openedNs, Character.MAX_RADIX) + "-" + receipts;
    }
}
