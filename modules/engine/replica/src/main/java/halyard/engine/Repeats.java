package halyard.engine;

import halyard.history.History;
import halyard.history.IdState;
import halyard.history.StoredAction;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;

/** Answers attempts whose ID may have been sequenced before, with the first outcome. Only final events are used. */
final class Repeats {
    private static final int LOOKUPS_A_TURN = 256;
    private static final int MAX_PENDING_READS = 32;
    private static final int MAX_AWAITING_SWEEP = 1024;
    private static final int SHORT_REPEAT_BYTES = 256;

    private final History history;
    private final ShardMatcher matcher;
    private final AttemptPool pool;
    private final ArrayDeque<Attempt> awaitingFinality = new ArrayDeque<>();
    private final ArrayDeque<Attempt> awaitingDisk = new ArrayDeque<>();
    private final ArrayDeque<Attempt> awaitingSweep = new ArrayDeque<>();
    private final ArrayDeque<Attempt> ready = new ArrayDeque<>();
    private final StoredAction stored = new StoredAction();
    private long seenProgress;
    private long seenSweepChanges;

    Repeats(History history, ShardMatcher matcher, int capacity) {
        this.matcher = matcher;
        this.history = history;
        pool = new AttemptPool(capacity);
    }

    /** Answers with the first outcome if the history has the ID, and otherwise with a reject. */
    void lookUp(Attempt attempt, RejectCause missCause) {
        enqueue(ready, attempt, missCause, 0);
    }

    /** The same, once the batch that holds the first attempt has been matched. */
    void await(Attempt attempt, long batchOffset) {
        enqueue(awaitingFinality, attempt, RejectCause.EPOCH_ENDED, batchOffset);
    }

    /** Stops waiting for batches that may never be final. */
    void onEpochEnded() {
        ready.addAll(awaitingFinality);
        awaitingFinality.clear();
    }

    /** Returns whether more could be answered at once. */
    boolean work(long matchedOffset) {
        while (!awaitingFinality.isEmpty() && awaitingFinality.getFirst().awaitedBatch < matchedOffset) {
            ready.addLast(awaitingFinality.removeFirst());
        }
        if (!awaitingSweep.isEmpty()
                && seenSweepChanges != matcher.state().sweeps.changes()) {
            seenSweepChanges = matcher.state().sweeps.changes();
            ready.addAll(awaitingSweep);
            awaitingSweep.clear();
        }
        if (seenProgress != history.progress()) {
            seenProgress = history.progress();
            while (!awaitingDisk.isEmpty()) {
                ready.addFirst(awaitingDisk.removeLast());
            }
        }
        for (int i = 0; !ready.isEmpty() && awaitingDisk.size() < MAX_PENDING_READS; i++) {
            if (i == LOOKUPS_A_TURN) {
                return true;
            }
            Attempt attempt = ready.removeFirst();
            if (isBeingSwept(attempt)) {
                awaitSweep(attempt);
            } else if (answer(attempt)) {
                pool.release(attempt);
            } else {
                awaitingDisk.addLast(attempt);
            }
        }
        return false;
    }

    private void enqueue(ArrayDeque<Attempt> queue, Attempt attempt, RejectCause missCause, long batchOffset) {
        if (!pool.hasRoomFor(attempt)) {
            attempt.reject(RejectCause.OVERLOAD);
            return;
        }
        Attempt copy = pool.copyOf(attempt);
        copy.missCause = missCause;
        copy.awaitedBatch = batchOffset;
        queue.addLast(copy);
    }

    /** A mass cancel has its outcome only once its sweep has ended. */
    private boolean isBeingSwept(Attempt attempt) {
        return MassCancel.isStandIn(attempt.action) && matcher.state().sweeps.has(attempt.action);
    }

    private void awaitSweep(Attempt attempt) {
        if (awaitingSweep.size() < MAX_AWAITING_SWEEP) {
            awaitingSweep.addLast(attempt);
        } else {
            attempt.reject(RejectCause.OVERLOAD);
            pool.release(attempt);
        }
    }

    private boolean answer(Attempt attempt) {
        Action action = attempt.action;
        IdState state = history.lookUp(action.account, action.instrument, action.clientId);
        if (state == IdState.PENDING) {
            return false;
        }
        if (state != IdState.SEQUENCED) {
            attempt.reject(attempt.missCause);
            return true;
        }
        // One repeat may hold megabytes of fills. That of a cancel or a reduce is little longer than a reject.
        boolean backedUp = attempt.replies.isBackedUp();
        boolean wanted = !backedUp || action.kind.isUrgent();
        if (wanted && !history.readAction(action.account, action.instrument, action.clientId, stored)) {
            return false;
        }
        if (wanted && (!backedUp || stored.length <= SHORT_REPEAT_BYTES)) {
            attempt.replies.repeat(attempt.number, stored);
        } else {
            attempt.reject(RejectCause.OVERLOAD);
        }
        return true;
    }
}
