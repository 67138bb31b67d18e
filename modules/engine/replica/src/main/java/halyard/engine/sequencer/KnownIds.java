package halyard.engine.sequencer;

import halyard.history.History;
import halyard.history.IdScreen;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.Resolution;
import org.agrona.collections.LongArrayList;

/**
 * On the primary: says what became of an ID, without the matcher wherever it can. {@link SequencedIds} has the latest
 * IDs, and the history's {@link IdScreen} rules out nearly all that are new. The rest are {@link IdState#PENDING} until
 * the matcher has been asked.
 */
public final class KnownIds {
    static final int GROUP = 32;

    private static final int MARKS = 64;

    private final SequencedIds latest;
    private final History history;
    /** Of a group's own IDs, and of those that its cancels name. */
    private final long[] hashes = new long[2 * GROUP];

    private final long[] screenHashes = new long[GROUP];
    private final int[] screenAccounts = new int[GROUP];
    private final int[] screened = new int[GROUP];
    // Pairs, oldest first: all IDs before the number lie before the history offset.
    private final LongArrayList markOffsets = new LongArrayList();
    private final LongArrayList markNumbers = new LongArrayList();
    private long firstUnmatched;
    private boolean hasMetRepeat;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    /** It uses only the history's screen. */
    public KnownIds(SequencedIds latest, History history) {
        this.latest = latest;
        this.history = history;
    }

    /** Starts afresh. The IDs of all that the history lacks at this offset must then be added. */
    void restart(long historyOffset) {
        latest.clear();
        markOffsets.clear();
        markNumbers.clear();
        onMatched(latest.next(), historyOffset);
    }

    boolean canProveNew() {
        return history.screen().isComplete();
    }

    /** Changes with each ID that is added. */
    long nextNumber() {
        return latest.next();
    }

    boolean isEmpty() {
        return latest.next() == latest.oldest();
    }

    long firstUnmatched() {
        return firstUnmatched;
    }

    /** The IDs before a number are in the history, which now ends at an offset. */
    void onMatched(long number, long historyOffset) {
        firstUnmatched = number;
        if (markNumbers.isEmpty()
                || number - markNumbers.getLong(markNumbers.size() - 1) >= latest.capacity() / MARKS) {
            markOffsets.addLong(historyOffset);
            markNumbers.addLong(number);
            if (markNumbers.size() > MARKS) {
                markOffsets.removeAt(0);
                markNumbers.removeAt(0);
            }
        }
    }

    /** Whether there is room for one more action. The last eighth is kept for cancels and reduces. */
    boolean hasRoom(boolean urgent) {
        return hasRoomFor(urgent ? 1 : latest.capacity() / 8 / SequencedIds.PLACES_AN_ACTION);
    }

    /** Whether so many more actions would leave every unmatched ID here. */
    boolean hasRoomFor(long actions) {
        return latest.next() - firstUnmatched + actions * SequencedIds.PLACES_AN_ACTION <= latest.capacity();
    }

    /** Must precede all else that is asked of these attempts. Their cache misses overlap. */
    void prepare(Attempt[] group, int count) {
        int hashCount = count;
        for (int i = 0; i < count; i++) {
            Attempt attempt = group[i];
            Action action = attempt.action;
            attempt.ownHash = latest.hash(action, action.clientId);
            attempt.refHash = action.kind == ActionKind.CANCEL ? latest.hash(action, action.refId) : attempt.ownHash;
            attempt.refInHistory = IdState.PENDING;
            hashes[i] = attempt.ownHash;
            hashes[hashCount] = attempt.refHash;
            hashCount += action.kind == ActionKind.CANCEL ? 1 : 0;
        }
        while (!screenOwnIds(group, count, hashCount)) {
            Thread.onSpinWait();
        }
        hasMetRepeat = false;
    }

    IdState ofOwnId(Attempt attempt) {
        if (attempt.historyReaches < latest.oldest()) {
            attempt.ownInHistory = IdState.PENDING; // What lay between has left meanwhile.
            attempt.refInHistory = IdState.PENDING;
            attempt.historyReaches = firstUnmatched;
        }
        IdState state = latest.find(attempt.ownHash, attempt.action, attempt.action.clientId);
        hasMetRepeat |= state == IdState.SEQUENCED;
        return state != IdState.ABSENT ? state : attempt.ownInHistory;
    }

    /** Whether an action with the attempt's ID may have yet to be matched. */
    boolean isUnmatched(Attempt attempt) {
        return isAmongLatest(attempt) && latest.found() >= firstUnmatched;
    }

    boolean isAmongLatest(Attempt attempt) {
        return latest.find(attempt.ownHash, attempt.action, attempt.action.clientId) == IdState.SEQUENCED;
    }

    /** Of the ID that a cancel names. Call it after {@link #ofOwnId}. */
    IdState ofRef(Attempt attempt) {
        Action cancel = attempt.action;
        IdState state = latest.find(attempt.refHash, cancel, cancel.refId);
        if (state != IdState.ABSENT) {
            return state;
        }
        if (attempt.refInHistory == IdState.PENDING && historyLacks(cancel, cancel.refId)) {
            attempt.refInHistory = IdState.ABSENT;
        }
        return attempt.refInHistory;
    }

    /** It is pending if only the matcher knows. */
    void findMeaning(Action scope, ClientId id, boolean withSender, Meaning out) {
        IdState state = latest.find(latest.hash(scope, id), scope, id);
        if (state == IdState.SEQUENCED) {
            latest.describeFound(id, withSender, out);
        } else {
            boolean isUnused = state == IdState.RESERVED || historyLacks(scope, id);
            out.kind = isUnused ? Meaning.Kind.UNUSED : Meaning.Kind.PENDING;
        }
    }

    boolean mayBeSequencedSince(long number, Action scope, ClientId id) {
        return number < latest.oldest()
                || (latest.find(latest.hash(scope, id), scope, id) == IdState.SEQUENCED && latest.found() >= number);
    }

    void rename(Attempt amendment, ClientId refId) {
        amendment.action.refId.set(refId);
        amendment.refHash = latest.hash(amendment.action, refId);
    }

    /** Takes the matcher's word on an attempt's IDs. */
    void onAnswer(Attempt attempt, IdState own, IdState ref) {
        attempt.ownInHistory = own;
        attempt.refInHistory = ref;
        attempt.historyReaches = firstUnmatched;
    }

    /** Notes an attempt that is being sequenced at a position. */
    void add(Attempt attempt, long position) {
        if (attempt.mayBeRoot) {
            latest.addWithSender(attempt.ownHash, attempt.action, position);
        } else if (attempt.search == null || attempt.action.kind == ActionKind.CANCEL) {
            add(attempt.action, attempt.ownHash, attempt.refHash);
        } else if (attempt.search.resolution == Resolution.ORDER) {
            latest.addWithSender(attempt.ownHash, attempt.action, position);
        } else {
            latest.addStray(attempt.ownHash, attempt.action);
        }
    }

    /** Notes an action that the journal already has. */
    void add(Action action) {
        add(action, latest.hash(action, action.clientId), latest.hash(action, action.refId));
    }

    /** Notes matched actions, whose cache misses overlap. Of the IDs that cancels name, only a reserved one must be here. */
    void addMatched(Action[] group, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = latest.hash(group[i], group[i].clientId);
        }
        loaded += latest.warmLines(hashes, count);
        for (int i = 0; i < count; i++) {
            Action action = group[i];
            if (action.kind == ActionKind.CANCEL && action.reservation) {
                add(action, hashes[i], latest.hash(action, action.refId));
            } else {
                latest.add(hashes[i], action, action.clientId, false);
            }
        }
    }

    private void add(Action action, long ownHash, long refHash) {
        latest.add(ownHash, action, action.clientId, false);
        if (action.kind != ActionKind.CANCEL) {
            return;
        }
        // Any number of cancels may name one ID. All but the first then need no lookup, and they share one place.
        IdState known = latest.find(refHash, action, action.refId);
        if (known == IdState.ABSENT) {
            latest.add(refHash, action, action.refId, action.reservation);
        } else if (known == IdState.SEQUENCED) {
            latest.keepFound(refHash, action.refId);
        }
    }

    /** Of an ID that is not among the latest. In an overload many cancels name such a one, since its order was rejected. */
    private boolean historyLacks(Action scope, ClientId id) {
        IdScreen screen = history.screen();
        boolean withRecent = numberBefore(screen.recentFrom()) < latest.oldest();
        if (!withRecent && screen.isPlainlyRecent(id)) {
            return history.isCurrent(screen);
        }
        long hash = screen.hash(scope.account, scope.instrument, id);
        return !screen.mayHold(hash, scope.account, scope.instrument, id, withRecent) && history.isCurrent(screen);
    }

    /** Returns false if the screen changed meanwhile. The history's recent part is skipped while all of it is here. */
    private boolean screenOwnIds(Attempt[] group, int count, int hashCount) {
        IdScreen screen = history.screen();
        long screenedUpTo = numberBefore(screen.recentFrom());
        boolean withRecent = screenedUpTo < latest.next() + GROUP * SequencedIds.PLACES_AN_ACTION - latest.capacity();
        // A repeat would pass every part of the screen. Amid a storm of them, the latest IDs are asked first.
        boolean isStorm = hasMetRepeat;
        loaded += isStorm ? latest.warmLines(hashes, hashCount) + latest.warmPlaces(hashes, 0, hashCount) : 0;
        int unwarmed = isStorm ? 0 : hashCount;
        int doubts = 0;
        for (int i = 0; i < count; i++) {
            Action action = group[i].action;
            // A mass cancel is in no index until its sweep has ended.
            group[i].ownInHistory = MassCancel.isStandIn(action) ? IdState.PENDING : IdState.ABSENT;
            group[i].historyReaches = withRecent ? firstUnmatched : screenedUpTo;
            if (isStorm && isAmongLatest(group[i])) {
                group[i].ownInHistory = IdState.PENDING;
            } else if (withRecent || !screen.isPlainlyRecent(action.clientId)) {
                screenHashes[doubts] = screen.hash(action.account, action.instrument, action.clientId);
                screenAccounts[doubts] = action.account;
                screened[doubts++] = i;
            }
        }
        loaded += latest.warmLines(hashes, unwarmed)
                + screen.warm(screenHashes, screenAccounts, doubts, withRecent)
                + latest.warmPlaces(hashes, count, unwarmed);
        for (int i = 0; i < doubts; i++) {
            Attempt attempt = group[screened[i]];
            Action action = attempt.action;
            if (screen.mayHold(screenHashes[i], action.account, action.instrument, action.clientId, withRecent)) {
                attempt.ownInHistory = IdState.PENDING;
            }
        }
        return history.isCurrent(screen);
    }

    /** A number before which every ID lies before the history offset, or the least long if none is known. */
    private long numberBefore(long historyOffset) {
        while (markOffsets.size() > 1 && markOffsets.getLong(1) <= historyOffset) {
            markOffsets.removeAt(0);
            markNumbers.removeAt(0);
        }
        return markOffsets.getLong(0) <= historyOffset ? markNumbers.getLong(0) : Long.MIN_VALUE;
    }
}
