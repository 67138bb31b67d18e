package halyard.fix;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.core.Session;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps a session's cursors for it, since a stock initiator has none. The Heartbeat that answers a TestRequest is a
 * receipt for all that was sent before, and earns a mark on each shard that had anything to say.
 */
final class Marks {
    /** How far a mark's ceiling is ahead of the messages' numbers. It grows with what a connection has sent. */
    static final long MIN_HEADROOM = 1 << 16;

    private static final long MAX_HEADROOM = 1 << 22;
    private static final long PERIOD_NS = 1_000_000_000;
    /** A firm's marks are then rationed, and its next logon needs one. */
    private static final long FULL_DISK_PERIOD_NS = 30 * PERIOD_NS;
    /** A shard that is this much slower than another doesn't hold up the logon. */
    private static final long SEARCH_LIMIT_NS = 1_000_000_000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long ASK_AGAIN_NS = 5_000_000_000L;

    private final Seat seat;
    private final Orders orders;
    private final List<Progress> shards;
    private final long openedNs;
    private long searchEndsNs = NEVER;
    private boolean begun;
    private boolean isNew;
    private long firstUnanswered = 1;
    private long firstNumber;
    private long ceiling;
    private long receipts;
    private boolean awaitsReceipt;
    private long askedNs;
    // The MsgSeqNums of the last TestRequest for a receipt, and of the last that was answered.
    private long askedNumber;
    private long confirmedNumber;
    private boolean withdrawn;
    private long periodNs = PERIOD_NS;

    Marks(Seat seat, Session session, Orders orders) {
        this.seat = seat;
        this.orders = orders;
        shards = IntStream.range(0, seat.shardCount())
                .mapToObj(shard -> new Progress(seat, session, shard))
                .toList();
        askedNs = seat.core().awakeNs();
        openedNs = seat.server().loop.nanoTime();
    }

    Progress of(int instrument) {
        return shards.get(seat.shardOf(instrument));
    }

    /** Instrument 0 means all. */
    void onAnswer(int instrument) {
        if (instrument == 0) {
            shards.forEach(Progress::onAnswer);
        } else {
            of(instrument).onAnswer();
        }
    }

    void onFullDisk() {
        periodNs = FULL_DISK_PERIOD_NS;
    }

    void advance(boolean loggedOn) {
        for (int i = 0; i < shards.size(); i++) {
            if (shards.get(i).hasWork()) {
                shards.get(i).advance(loggedOn);
            }
        }
        if (!begun && isSearchOver()) {
            begin();
            seat.stir().run();
        }
    }

    boolean hasWork() {
        return shards.stream().anyMatch(Progress::hasWork);
    }

    /** Whether every shard's last mark is known or, when it is late, any one's. */
    boolean areFound(boolean late) {
        return shards.stream().allMatch(shard -> shard.isUnused() || shard.atLogon() != null)
                || (late && shards.stream().anyMatch(shard -> shard.atLogon() != null));
    }

    boolean haveMetFullDisk() {
        return shards.stream().anyMatch(Progress::hasMetFullDisk);
    }

    /** Whether a resume may have lost reports, as far as the shards have answered. */
    boolean hasHistoryChanged() {
        return shards.stream().anyMatch(Progress::hasChanged);
    }

    boolean areNew() {
        return isNew && shards.stream().allMatch(shard -> shard.last() == null);
    }

    boolean areSettled() {
        return !awaitsReceipt && shards.stream().allMatch(Progress::isSettled);
    }

    /** The first of the client's messages whose answer an earlier connection may have lost. */
    long firstUnanswered() {
        return firstUnanswered;
    }

    /** Chooses the MsgSeqNum of the Logon's answer. */
    long startNumbers() {
        firstNumber = shards.stream()
                .mapToLong(Progress::firstNumber)
                .reduce(seat.logon().firstNumberOfAnswers(0), Math::max);
        ceiling = firstNumber + MIN_HEADROOM;
        return firstNumber;
    }

    /**
     * Nothing waits for this. If a burst passes the ceiling just before a site is lost, the client refuses the next
     * Logon's answer as too low, which loses nothing, and each attempt raises the ceiling.
     */
    void keepCeilingAhead() {
        long next = seat.sender().nextNumber();
        long headroom = Math.min(MAX_HEADROOM, MIN_HEADROOM + next - firstNumber);
        if (ceiling - next < headroom / 2) {
            ceiling = next + headroom;
        }
        shards.forEach(shard -> shard.raiseCeiling(ceiling));
    }

    /** Asks if there is anything to confirm, and no more than once a second unless it is {@code urgent}. */
    void askForReceipt(long firstWithoutAnswer, boolean urgent) {
        long waitedNs = seat.core().awakeNs() - askedNs;
        if (awaitsReceipt ? waitedNs < ASK_AGAIN_NS : waitedNs < periodNs && !urgent) {
            return;
        }
        if (!awaitsReceipt) {
            for (int i = 0; i < shards.size(); i++) {
                awaitsReceipt |= shards.get(i).prepareMark(orders.oldestPosition(i), firstWithoutAnswer);
            }
        }
        if (awaitsReceipt) {
            askedNs = seat.core().awakeNs();
            periodNs = PERIOD_NS;
            askedNumber = seat.sender().nextNumber();
            seat.sender().begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, receiptId());
            seat.sender().send();
        }
    }

    void onTestAnswered(CharSequence id) {
        if (awaitsReceipt && receiptId().contentEquals(id)) {
            awaitsReceipt = false;
            receipts++;
            confirmedNumber = askedNumber;
            withdrawn = false;
            shards.forEach(Progress::onReceipt);
        }
    }

    /** Some engines answer a TestRequest that lies behind a gap. That is no receipt for what they then ask for. */
    void onResendRequest(long first) {
        if (first < confirmedNumber) {
            confirmedNumber = 0;
            withdrawn = true;
            awaitsReceipt = false;
            receipts++;
            shards.forEach(Progress::withdrawReceipts);
        } else if (awaitsReceipt && first < askedNumber) {
            receipts++;
            askedNs = seat.core().awakeNs() - ASK_AGAIN_NS;
        }
    }

    /** Whether the journal may still have a mark from a receipt that has turned out false. */
    boolean owesWithdrawal() {
        return withdrawn && hasWork();
    }

    private boolean isSearchOver() {
        if (searchEndsNs == NEVER && shards.stream().anyMatch(Progress::isSearched)) {
            searchEndsNs = seat.core().awakeNs() + SEARCH_LIMIT_NS;
        }
        return areAllSearched() || seat.core().awakeNs() > searchEndsNs;
    }

    private boolean areAllSearched() {
        return shards.stream().allMatch(shard -> shard.isUnused() || shard.isSearched());
    }

    private void begin() {
        begun = true;
        // A shard that was away at a reset has a number of the old series, so the latest counts, and not the highest.
        Optional<Mark> latest = shards.stream()
                .map(Progress::last)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(MarkStore.Stored::timeMicros))
                .map(MarkStore.Stored::mark);
        // A client whose numbers have started again must not be asked for messages by the old ones.
        firstUnanswered = latest.map(Mark::firstUnanswered)
                .filter(number -> number <= seat.logon().number())
                .orElse(1L);
        boolean mayHaveLostAll = seat.logon().number() > 1
                && IntStream.range(0, shards.size())
                        .anyMatch(shard -> seat.core().era(shard) > 0);
        isNew = latest.isEmpty() && areAllSearched() && !mayHaveLostAll;
        shards.forEach(shard -> shard.begin(isNew, firstUnanswered));
    }

    /** It names the logon too, so that an answer which was meant for an earlier one confirms nothing. */
    private String receiptId() {
        return "receipt-" + Long.toString(openedNs, Character.MAX_RADIX) + "-" + receipts;
    }
}
