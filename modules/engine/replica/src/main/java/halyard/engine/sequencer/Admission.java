package halyard.engine.sequencer;

import halyard.engine.Pulse;
import halyard.engine.Question;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.replication.Replication;
import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.Resolution;

/**
 * Decides each attempt as it comes: it is sequenced, answered with its ID's first outcome, or rejected. Overload is not
 * its business, since gateways send only what they have {@link Credits} for.
 */
public final class Admission implements MatcherView.Answers {
    /** A cancel passes its session's held attempts only once they have waited longer than the matcher usually takes. */
    private static final long CANCELS_PASS_AFTER_NS = 5_000_000;

    private static final long MAX_ORDER_HOLD_NS = 400_000_000;
    private static final long REVIEW_INTERVAL_NS = 20_000_000;

    private final Replication replication;
    private final Sequencer sequencer;
    private final KnownIds ids;
    private final FirstIds firstIds;
    private final MatcherView matcher;
    private final Room room;
    private final Pulse pulse;
    private final HeldAttempts held;
    private final Holders holders;
    private final HeldAttempts.Judge settleHeld = (attempt, nowNs) -> settleHeld(attempt);
    private final HeldAttempts.Judge settleOutOfTurn = this::settleOutOfTurn;

    private int openEpoch;
    private boolean awaitsRoom;
    private long seenMatched;
    private long nextReviewNs;

    public Admission(
            Replication replication, Sequencer sequencer, MatcherView matcher, Room room, Pulse pulse, int maxHeld) {
        this.replication = replication;
        this.sequencer = sequencer;
        this.matcher = matcher;
        this.room = room;
        this.pulse = pulse;
        ids = sequencer.ids();
        holders = sequencer.holders();
        firstIds = new FirstIds(ids, holders);
        held = new HeldAttempts(maxHeld);
    }

    public boolean isOpen() {
        return openEpoch != 0;
    }

    /** The one that it takes attempts for, or 0. */
    int epoch() {
        return openEpoch;
    }

    /** An attempt is copied if it has to wait. */
    void offer(Attempt[] group, int count, long nowNs) {
        sequencer.readClock();
        if (sequencer.isReady()) {
            room.work().prepare(group, count);
            ids.prepare(group, count);
        }
        for (int i = 0; i < count; i++) {
            Attempt attempt = group[i];
            if (!refuseIfDue(attempt) && (isBehindHeld(attempt.action, nowNs) || !settle(attempt))) {
                hold(attempt, nowNs);
            }
        }
    }

    @Override
    public void onMeanings(long ticket, Meaning ofReference, Meaning ofRoot) {
        Attempt attempt = held.find(ticket);
        if (attempt != null && attempt.search != null) {
            attempt.search.ofReference.set(ofReference);
            attempt.search.ofRoot.set(ofRoot);
        }
    }

    @Override
    public void onAnswer(long ticket, IdState own, IdState ref, long nowNs) {
        Attempt attempt = held.find(ticket);
        if (attempt != null) {
            attempt.isAsked = false;
            held.lineUp(attempt);
            if (ref == IdState.PENDING) {
                attempt.isHeld = false;
                refuseUnanswered(attempt, own);
            } else {
                ids.onAnswer(attempt, own, ref);
                attempt.isHeld = own != IdState.SEQUENCED && !settleOutOfTurn(attempt, nowNs);
            }
            held.advance(attempt.action.session, settleHeld, nowNs);
        }
    }

    @Override
    public void onSetAside(long ticket, long nowNs) {
        Attempt attempt = held.find(ticket);
        if (attempt != null && attempt.isInLine) {
            attempt.isAside = true;
            held.advance(attempt.action.session, settleHeld, nowNs);
        }
    }

    public boolean holdsAttempts() {
        return !held.isEmpty();
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {
        // Open too early, it would hold every attempt until it expired, and use up its sessions' grace periods.
        boolean opens = replication.isConfirmedPrimary(nowNs) && sequencer.isReady() && ids.canProveNew();
        int epoch = opens ? replication.epoch() : 0;
        boolean due = epoch != openEpoch || nowNs >= nextReviewNs;
        openEpoch = epoch;
        if (held.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (due) {
            nextReviewNs = nowNs + REVIEW_INTERVAL_NS;
            held.review(settleOutOfTurn, nowNs);
        }
        if (due || (awaitsRoom && seenMatched != matcher.offset())) {
            awaitsRoom = false;
            seenMatched = matcher.offset();
            held.advanceAll(settleHeld, nowNs);
        }
        return nextReviewNs;
    }

    private boolean isBehindHeld(Action action, long nowNs) {
        Attempt first = held.firstOf(action.session);
        return first != null && (action.kind != ActionKind.CANCEL || nowNs - first.heldNs < CANCELS_PASS_AFTER_NS);
    }

    /** Returns false if it must wait, for the matcher's word or for room. */
    private boolean settle(Attempt attempt) {
        Action action = attempt.action;
        IdState own = ids.ofOwnId(attempt);
        if (own == IdState.SEQUENCED) {
            lookUp(attempt, RejectCause.OVERLOAD);
            return true;
        }
        IdState ref = stateOfRef(attempt);
        if (own == IdState.PENDING || ref == IdState.PENDING) {
            return false;
        }
        attempt.standing = holders.standingOf(action.session, attempt.generation);
        if (attempt.standing == Holders.Standing.PASSED && action.kind != ActionKind.CANCEL) {
            attempt.from.direct.laterGeneration(action.session, holders.generationOf(action.session));
            attempt.reject(RejectCause.OVERLOAD);
            return true;
        }
        if (sequencer.guardEffects().isUndecided(attempt)) {
            attempt.reject(RejectCause.OVERLOAD);
            return true;
        }
        if (attempt.search != null && !attempt.search.resolution.hasFirstId()) {
            refuseForNaming(attempt, attempt.search.resolution);
            return true;
        }
        if (!sequencer.hasRoomFor(action)) {
            awaitsRoom = true;
            return false;
        }
        RejectCause cause =
                MassCancel.isStandIn(action) && !sequencer.sweepRoom().admitsMassCancel(SessionKey.firm(action.session))
                        ? RejectCause.OVERLOAD
                        : room.refusal(action, ref == IdState.SEQUENCED);
        if (cause == null) {
            action.reservation = action.kind == ActionKind.NEW
                    ? own == IdState.RESERVED
                    : action.kind == ActionKind.CANCEL && ref != IdState.SEQUENCED;
            sequencer.append(attempt);
        } else {
            attempt.reject(cause);
        }
        return true;
    }

    private IdState stateOfRef(Attempt attempt) {
        if (attempt.search != null) {
            return firstIds.resolve(attempt, attempt.search);
        }
        Action action = attempt.action;
        return action.kind != ActionKind.CANCEL || action.refId.equals(action.clientId)
                ? IdState.SEQUENCED
                : ids.ofRef(attempt);
    }

    /** The matcher is asked at once, so that a session's questions are on their way together. */
    private void hold(Attempt attempt, long nowNs) {
        if (!held.hasRoomFor(attempt.action)) {
            refuse(attempt, RejectCause.OVERLOAD);
            return;
        }
        Attempt copy = held.add(attempt, nowNs);
        if (!copy.action.kind.isUrgent()) {
            copy.expiresNs = Math.min(copy.expiresNs, nowNs + MAX_ORDER_HOLD_NS);
        }
        askIfInDoubt(copy);
    }

    /** It waits for any answer that is on its way, which could otherwise take the attempt for its own repeat. */
    private boolean settleHeld(Attempt attempt) {
        pulse.onProgress();
        if (refuseIfDue(attempt) || (!attempt.isAsked && settle(attempt))) {
            return true;
        }
        askIfInDoubt(attempt);
        return false;
    }

    /** A held cancel passes what is ahead of it just as a new one would, since that may wait long for the disk. */
    private boolean settleOutOfTurn(Attempt attempt, long nowNs) {
        boolean passes = sequencer.hasRoom(true) && !isBehindHeld(attempt.action, nowNs);
        return passes ? settleHeld(attempt) : refuseIfDue(attempt);
    }

    private void askIfInDoubt(Attempt attempt) {
        if (attempt.isAsked || !matcher.takesQuestionAbout(attempt.action)) {
            return;
        }
        IdState own = ids.ofOwnId(attempt);
        IdState ref = stateOfRef(attempt);
        if (own == IdState.PENDING || (own != IdState.SEQUENCED && ref == IdState.PENDING)) {
            attempt.isAsked = true;
            attempt.refIsSequenced = ref == IdState.SEQUENCED;
            boolean awaitsMatch = ref == IdState.PENDING && firstIds.prepareQuestion(attempt);
            matcher.question(attempt, attempt.ticket, awaitsMatch ? sequencer.end() : 0, RejectCause.OVERLOAD);
        }
    }

    private boolean refuseIfDue(Attempt attempt) {
        int epoch = attempt.epoch;
        if (epoch != openEpoch || !sequencer.isReadyIn(epoch)) {
            boolean ended = epoch != 0 && (epoch < replication.epoch() || replication.hasHandedOver());
            refuse(attempt, ended ? RejectCause.EPOCH_ENDED : RejectCause.NO_PRIMARY);
            return true;
        }
        if (sequencer.clockNs() >= attempt.expiresNs || (attempt.convoy != null && attempt.convoy.isRefused)) {
            refuse(attempt, RejectCause.OVERLOAD);
            return true;
        }
        return false;
    }

    private static void refuseForNaming(Attempt attempt, Resolution resolution) {
        if (resolution == Resolution.AMBIGUOUS) {
            attempt.from.direct.ambiguous(attempt.number);
        } else {
            attempt.reject(RejectCause.OVERLOAD);
        }
    }

    /** A resubmission is looked up whatever the cause, so that it gets its first outcome if there is one. */
    private void refuse(Attempt attempt, RejectCause cause) {
        attempt.onRefused();
        if (attempt.resubmission && matcher.isServing(replication)) {
            lookUp(attempt, cause);
        } else if (attempt.resubmission && cause == RejectCause.OVERLOAD) {
            refuseUnseen(attempt);
        } else {
            attempt.reject(cause);
        }
    }

    private void refuseUnanswered(Attempt attempt, IdState own) {
        if (!attempt.resubmission || own != IdState.PENDING) {
            attempt.reject(RejectCause.OVERLOAD);
        } else if (!refuseIfDue(attempt)) {
            attempt.leaveUndecided();
        }
    }

    /** Its ID can't be looked up. A mass cancel's gateway sends it again after a reject. */
    private static void refuseUnseen(Attempt attempt) {
        if (MassCancel.isStandIn(attempt.action)) {
            attempt.reject(RejectCause.OVERLOAD);
        } else {
            attempt.leaveUndecided();
        }
    }

    private void lookUp(Attempt attempt, RejectCause missCause) {
        if (!matcher.takesQuestionAbout(attempt.action)) {
            refuseUnseen(attempt);
        } else if (sequencer.isReady() && mustAwaitFirst(attempt)) {
            matcher.question(attempt, Question.NO_TICKET, sequencer.end(), RejectCause.EPOCH_ENDED);
        } else {
            matcher.question(attempt, Question.NO_TICKET, 0, missCause);
        }
    }

    /** A mass cancel's repeats all wait alike, because the gateway relies on their order. */
    private boolean mustAwaitFirst(Attempt attempt) {
        return MassCancel.isStandIn(attempt.action) ? ids.isAmongLatest(attempt) : ids.isUnmatched(attempt);
    }
}
