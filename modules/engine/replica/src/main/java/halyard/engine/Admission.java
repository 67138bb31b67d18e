package halyard.engine;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.replication.Replication;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Stands before the sequencer. Without a backlog, attempts pass straight through in the order that they came. With
 * one, sessions take turns, cancels and reduces go first, and {@link FairRate} tells the gateways whom to reject.
 */
final class Admission {
    private static final int ACTIONS_A_TURN = 512;
    private static final long NS_FOR_ONE_MORE = 4_000;
    private static final int MOST_MORE = 4096;
    private static final int URGENT_SHARE = 128;
    private static final int NORMAL_SHARE = 16;

    private static final int QUIET_WAITING = 32;
    private static final int FLOOD_OF_CANCELS = 256;
    private static final long MAX_ORDER_WAIT_NS = 400_000_000;
    private static final long SHEDDING_ORDER_WAIT_NS = 12_000_000;
    private static final long SHEDDING_BACKLOG_NS = 3_000_000;
    private static final long MAX_AGE_NS = 1_000_000_000;

    private final ReplicaParts parts;
    private final Sequencer sequencer;
    private final Repeats repeats;
    private final int maxWaiting;
    private final FairRate fairRate = new FairRate();
    private final SessionQueues sessions;

    private final ArrayDeque<SessionQueue> urgentLane = new ArrayDeque<>();
    private final ArrayDeque<SessionQueue> normalLane = new ArrayDeque<>();
    private final ArrayDeque<SessionQueue> awaitingDisk = new ArrayDeque<>();
    private int budget = ACTIONS_A_TURN;
    private int waiting;
    private long lastTurnNs;
    private int openEpoch;
    private long seenProgress;
    private long fairRateChanges;

    Admission(ReplicaParts parts, Sequencer sequencer, Repeats repeats) {
        this.parts = parts;
        this.sequencer = sequencer;
        this.repeats = repeats;
        maxWaiting = parts.settings().maxWaiting();
        sessions = new SessionQueues(new AttemptQueue.Unpacker(sequencer.lookahead()));
    }

    boolean isOpen() {
        return openEpoch != 0;
    }

    /** Whether something waits, or nothing is let in yet. */
    boolean isHeldUp() {
        return !isOpen() || waiting > 0;
    }

    boolean isShedding() {
        return fairRate.isShedding();
    }

    /** See {@link FairRate}. */
    int fairRate() {
        return fairRate.perSecond();
    }

    /** Goes up each time that the gateways should hear the fair rate. */
    long fairRateChanges() {
        return fairRateChanges;
    }

    /** Whether an attempt would now pass straight through. */
    boolean isFlowing() {
        return budget > 0 && urgentLane.isEmpty() && normalLane.isEmpty() && isOpen();
    }

    /** Takes an attempt, which is copied if it has to wait. */
    void offer(Attempt attempt, long nowNs) {
        Action action = attempt.action;
        int epoch = attempt.epoch;
        boolean urgent = action.kind.isUrgent();
        if (epoch != openEpoch || !sequencer.isReadyIn(epoch)) {
            refuse(attempt, causeOfRefusal(epoch));
        } else if (attempt.hasExpired(nowNs)
                || (nowNs - attempt.arrivedNs > MAX_AGE_NS && action.kind != ActionKind.CANCEL)) {
            refuse(attempt, RejectCause.OVERLOAD);
        } else {
            fairRate.onArrived(nowNs - attempt.arrivedNs);
            if (!passesStraightThrough(attempt, urgent)) {
                enqueue(attempt, urgent, nowNs);
            }
        }
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        Replication replication = parts.replication();
        boolean leads = replication.isConfirmedPrimary(nowNs) && sequencer.isReadyIn(replication.epoch());
        int epoch = leads ? replication.epoch() : 0;
        if (epoch != openEpoch) {
            refuseAll(causeOfRefusal(openEpoch));
            openEpoch = epoch;
        }
        if (seenProgress != parts.history().progress()) {
            seenProgress = parts.history().progress();
            wakeDiskWaiters();
        }
        sessions.forgetIdle(nowNs);
        // Short turns keep the sockets read, but whatever makes a turn long must not starve the sequencer.
        budget += (int) Math.min(MOST_MORE, (nowNs - lastTurnNs) / NS_FOR_ONE_MORE);
        lastTurnNs = nowNs;
        boolean moved = true;
        while (moved && budget > 0) {
            moved = serve(urgentLane, true, nowNs);
            moved |= serve(normalLane, false, nowNs);
        }
        boolean outOfBudget = budget <= 0;
        budget = ACTIONS_A_TURN;
        if (waiting == 0 && !fairRate.isShedding()) {
            fairRate.onIdle(nowNs);
            return Long.MAX_VALUE;
        }
        if (nowNs >= fairRate.nextStepNs()) {
            step(nowNs);
        }
        return outOfBudget ? nowNs : fairRate.nextStepNs();
    }

    private void step(long nowNs) {
        boolean wasShedding = fairRate.isShedding();
        expire(awaitingDisk, nowNs);
        long longestWaitNs = Math.max(expire(urgentLane, nowNs), expire(normalLane, nowNs));
        fairRate.step(nowNs, longestWaitNs, sessions.size());
        sequencer.setShedding(fairRate.isShedding());
        fairRateChanges += wasShedding || fairRate.isShedding() ? 1 : 0;
    }

    private boolean passesStraightThrough(Attempt attempt, boolean urgent) {
        if (!isFlowing() || !sequencer.hasRoom(urgent)) {
            return false;
        }
        if (waiting > 0 && (sessions.hasWaiting(attempt.action.session) || !(urgent || hasRoomForOrders()))) {
            return false;
        }
        return sequence(attempt);
    }

    private boolean sequence(Attempt attempt) {
        boolean taken = sequencer.offer(attempt);
        if (taken) {
            budget--;
            fairRate.onServed();
        }
        return taken;
    }

    private void enqueue(Attempt attempt, boolean urgent, long nowNs) {
        Action action = attempt.action;
        SessionQueue queue = sessions.use(action.session, nowNs);
        AttemptQueue into = action.kind == ActionKind.CANCEL ? queue.cancels : queue.others;
        if (!hasRoomFor(into, urgent) || (!urgent && wouldBeLate(into))) {
            refuse(attempt, RejectCause.OVERLOAD);
            return;
        }
        into.add(attempt, nowNs);
        waiting++;
        schedule(queue);
    }

    /**
     * New orders leave a quarter of the room to cancels and reduces, and each kind leaves an eighth to quiet sessions.
     * No cancel or reduce lacks room until all new orders do.
     */
    private boolean hasRoomFor(AttemptQueue queue, boolean urgent) {
        int eighth = maxWaiting / 8;
        int ofShard = (urgent ? 8 : 6) * eighth - (isQuiet(queue) ? 0 : eighth);
        return waiting < ofShard && queue.size() < (urgent ? 6 : 4) * eighth;
    }

    /** A reject at once is of more use than one after the wait, and spares the cancel that would follow the order. */
    private boolean wouldBeLate(AttemptQueue queue) {
        long ahead = Math.min(waiting, (long) queue.size() * (urgentLane.size() + normalLane.size()));
        return fairRate.isShedding() && !isQuiet(queue) && fairRate.nsToServe(ahead) > SHEDDING_BACKLOG_NS;
    }

    private boolean hasRoomForOrders() {
        return waiting < 6 * (maxWaiting / 8);
    }

    private boolean isQuiet(AttemptQueue queue) {
        return queue.size() < Math.min(QUIET_WAITING, maxWaiting / 16);
    }

    /** Gives each session in a lane one turn. Returns whether anything was sequenced. */
    private boolean serve(ArrayDeque<SessionQueue> lane, boolean urgent, long nowNs) {
        int before = budget;
        for (int turns = lane.size(); turns > 0 && budget > 0 && sequencer.hasRoom(urgent); turns--) {
            SessionQueue queue = lane.removeFirst();
            queue.inUrgentLane &= !urgent;
            queue.inNormalLane &= urgent;
            int left = urgent ? URGENT_SHARE : NORMAL_SHARE;

            while (left-- > 0 && mayGo(queue, urgent)) {
                AttemptQueue front = queue.front();
                if (isOverdue(front, nowNs)) {
                    expireHeads(front, nowNs);
                } else if (sequence(front.first())) {
                    dropFirst(front);
                } else {
                    queue.awaitsDisk = true;
                    awaitingDisk.addLast(queue);
                }
            }
            schedule(queue);
        }
        return budget < before;
    }

    private boolean mayGo(SessionQueue queue, boolean urgent) {
        // A flood of cancels would keep the sequencer in its reserve, where nobody's orders can go.
        boolean inReserve = urgent && (queue.cancels.size() < FLOOD_OF_CANCELS || normalLane.isEmpty());
        return !queue.isEmpty() && !queue.awaitsDisk && (!urgent || queue.isUrgent()) && sequencer.hasRoom(inReserve);
    }

    private void schedule(SessionQueue queue) {
        if (queue.isEmpty() || queue.awaitsDisk) {
            return;
        }
        if (queue.isUrgent() && !queue.inUrgentLane) {
            queue.inUrgentLane = true;
            urgentLane.addLast(queue);
        }
        if (!queue.others.isEmpty() && !queue.inNormalLane) {
            queue.inNormalLane = true;
            normalLane.addLast(queue);
        }
    }

    private void wakeDiskWaiters() {
        while (!awaitingDisk.isEmpty()) {
            SessionQueue queue = awaitingDisk.removeFirst();
            queue.awaitsDisk = false;
            schedule(queue);
        }
    }

    /** Rejects what has waited too long, and returns the longest wait that it found. */
    private long expire(ArrayDeque<SessionQueue> lane, long nowNs) {
        long longest = 0;
        for (int turns = lane.size(); turns > 0; turns--) {
            SessionQueue queue = lane.removeFirst();
            lane.addLast(queue);
            longest = Math.max(longest, Math.max(waitOf(queue.others, nowNs), waitOf(queue.cancels, nowNs)));
            expireHeads(queue.others, nowNs);
            if (lane != urgentLane && queue.isUrgent()) {
                schedule(queue);
            }
        }
        return longest;
    }

    private static long waitOf(AttemptQueue attempts, long nowNs) {
        return attempts.isEmpty() ? 0 : nowNs - attempts.first().arrivedNs;
    }

    private void expireHeads(AttemptQueue attempts, long nowNs) {
        while (!attempts.isEmpty() && isOverdue(attempts, nowNs)) {
            refuse(attempts.first(), RejectCause.OVERLOAD);
            dropFirst(attempts);
        }
    }

    /** Cancels and reduces wait for as long as it takes. A late mass cancel would cover orders that came after it. */
    private boolean isOverdue(AttemptQueue attempts, long nowNs) {
        Action action = attempts.first().action;
        long waitNs = nowNs - attempts.first().queuedNs;
        if (action.kind.isUrgent()) {
            return waitNs > MAX_AGE_NS && MassCancel.isStandIn(action);
        }
        return attempts.first().hasExpired(nowNs)
                || waitNs > (fairRate.isShedding() && !isQuiet(attempts) ? SHEDDING_ORDER_WAIT_NS : MAX_ORDER_WAIT_NS);
    }

    private void refuseAll(RejectCause cause) {
        wakeDiskWaiters();
        for (ArrayDeque<SessionQueue> lane : List.of(urgentLane, normalLane)) {
            for (SessionQueue queue : lane) {
                queue.inUrgentLane = false;
                queue.inNormalLane = false;
                while (!queue.isEmpty()) {
                    refuse(queue.front().first(), cause);
                    dropFirst(queue.front());
                }
            }
            lane.clear();
        }
    }

    /** A resubmission is looked up whatever the cause, so that it gets its first outcome if there is one. */
    private void refuse(Attempt attempt, RejectCause cause) {
        if (!attempt.resubmission || !parts.isServing()) {
            attempt.reject(cause);
        } else if (!sequencer.awaitsFirstAttempt(attempt)) {
            repeats.lookUp(attempt, cause);
        }
    }

    private RejectCause causeOfRefusal(int epoch) {
        Replication replication = parts.replication();
        boolean ended = epoch != 0 && (epoch < replication.epoch() || replication.hasHandedOver());
        return ended ? RejectCause.EPOCH_ENDED : RejectCause.NO_PRIMARY;
    }

    private void dropFirst(AttemptQueue attempts) {
        waiting--;
        attempts.removeFirst();
    }
}
