package halyard.gateway.orders;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard's attempts go to a primary, through overload and takeovers. Each gets exactly one answer, from the
 * {@link Acks} or the {@link Rejects}, by its deadline. It says "not sequenced" only when that is certain.
 */
final class Router {

    /** As long as the primary lets an order wait aside. */
    private static final long LINE_LIMIT_NS = 400_000_000;

    final QuoteDates quoteDates;
    final Rejects rejects;

    private final Context context;
    private final int shard;
    private final Replicas replicas;
    private final Dispatch dispatch;

    private final Attempts attempts;
    private final ShardRules rules;
    private final Backlog backlog;
    private final Pacing pacing;
    private final Handover handover;
    private final SessionOrderQueue sessionOrderQueue;
    private final Consumer<Attempt> giveUp = this::giveUp;
    private final Predicate<Attempt> leavesLine = this::leavesLine;
    private final Lane.Exit<Attempt> sendOnCredit = this::sendOnCredit;
    private final Lane.Exit<Attempt> shedOrder = this::shedOrder;

    private int newestEpoch;
    private int primaryReconnects;
    private boolean hadPrimary;
    private @Nullable ReplicaLink lastPrimary;
    private @Nullable ReplicaLink lastIndex;
    private int lastIndexReconnects;

    Router(Context context, ShardRules rules, Dispatch dispatch, QuoteDates quoteDates) {
        this.context = context;
        this.rules = rules;
        this.dispatch = dispatch;
        this.quoteDates = quoteDates;
        shard = rules.index;
        replicas = rules.replicas;
        attempts = dispatch.attempts;
        backlog = dispatch.backlog;
        pacing = dispatch.pacing;
        sessionOrderQueue = dispatch.sessionOrderQueue;
        rejects = new Rejects(context, replicas, dispatch);
        handover = new Handover(context.clock());
    }

    /** Takes an attempt that has been admitted. */
    void take(Attempt attempt, long nowNs) {
        if (!route(attempt, nowNs)) {
            hold(attempt);
        }
    }

    /** Until then, a session's attempts may be parked, and its mass cancel would pass them. */
    boolean awaitsSuccessor() {
        return handover.isUnderWay();
    }

    /** A mass cancel may pass nothing of its own session's. What waits is rejected if it adds risk, and else sent. */
    void clearWayFor(Sender sender, long turn) {
        sender.onPassing(shard, turn);
        for (Attempt attempt = backlog.firstOf(sender);
                attempt != null && replicas.primary() != null;
                attempt = backlog.firstOf(sender)) {
            if (attempt.action.kind.isUrgent()) {
                sendWaiting(attempt);
            } else {
                shedOrder(attempt);
            }
        }
    }

    void onReject(ReplicaLink from, long number, RejectCause cause) {
        Attempt attempt = attempts.find(number);
        if (attempt == null) {
            return;
        }
        if (attempt.doubtfulEpoch != 0) {
            awaitFirstSending(attempt);
        } else if (attempt.awaitedLoans > 0) {
            attempt.isMissed = true;
            attempt.state = Attempt.State.IN_LINE;
        } else if (attempt.state == Attempt.State.LOOKING_UP) {
            rejects.onMiss(attempt, from);
        } else if (cause == RejectCause.EPOCH_ENDED || cause == RejectCause.NO_PRIMARY) {
            if (attempt.epoch == from.epoch) {
                from.refusing = true;
                replicas.choose();
            }
            onLostWithPrimary(attempt, cause);
        } else {
            attempt.isMissed = true;
            if (cause == RejectCause.OVERLOAD) {
                backlog.onExcess(attempt);
            }
            rejects.reject(attempt, cause);
            return; // Neither the primary nor the credit has changed.
        }
        serveBacklog();
    }

    void onUndecided(long number) {
        Attempt attempt = attempts.find(number);
        if (attempt != null) {
            backlog.onExcess(attempt);
            rejects.onUndecided(attempt);
        }
    }

    void onDiskIsBusy(long number) {
        Attempt attempt = attempts.find(number);
        if (attempt != null) {
            backlog.onExcess(attempt);
        }
    }

    void onOpenAmong(long request, DirectBuffer flags) {
        dispatch.triage.onAnswer(request, flags, this::onFinding);
    }

    void onAmbiguous(long number) {
        Attempt attempt = attempts.find(number);
        if (attempt != null && attempt.doubtfulEpoch != 0) {
            awaitFirstSending(attempt);
        } else if (attempt != null) {
            attempt.owner().invalid(attempt.request, Caller.AMBIGUOUS);
            dispatch.forget(attempt);
        }
    }

    /** What the stream didn't show of earlier epochs is dead. */
    void onEpochStart(int epoch) {
        for (Attempt attempt : attempts.inTurn()) {
            attempt.doubtfulEpoch = attempt.doubtfulEpoch < epoch ? 0 : attempt.doubtfulEpoch;
            if (attempt.isSentBefore(epoch)) {
                if (!attempt.owner().isOpen()) {
                    dispatch.forget(attempt);
                } else {
                    onLostWithPrimary(attempt, RejectCause.EPOCH_ENDED);
                }
            }
        }
        handover.onStreamEpoch(epoch);
        serveBacklog();
    }

    /** Too late once the successor may have been sent something, which nothing earlier may then follow. */
    void onHandover(int endedEpoch) {
        if (endedEpoch == newestEpoch) {
            handover.begin(endedEpoch);
        }
    }

    /** Sends what is waiting, as far as there is a primary and credit. Only cancels outlast a primary. */
    void serveBacklog() {
        ReplicaLink primary = replicas.primary();
        if (primary == null) {
            rejects.onNoPrimary();
            if (hadPrimary) {
                hadPrimary = false;
                backlog.forEach(this::keepOnlyCancel);
            }
            return;
        }
        if ((!hadPrimary || primary.epoch > newestEpoch) && !handover.isUnderWay()) {
            handover.onPassingPossible();
        }
        hadPrimary = true;
        if (primary.epoch > newestEpoch || primary.reconnects != primaryReconnects) {
            int liveEpoch = primary.epoch > newestEpoch ? primary.epoch : primary.epoch + 1;
            newestEpoch = Math.max(newestEpoch, primary.epoch);
            primaryReconnects = primary.reconnects;
            resendCancelsSentBefore(liveEpoch, primary);
        }
        if (handover.isCompletedBy(primary)) {
            endHandover(true);
        }
        backlog.serve(primary.requests, sendOnCredit);
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        attempts.forEachOverdue(context.clock().busyNs(), giveUp);
        repeatLostLookups();
        if (handover.isOverdue()) {
            endHandover(false);
        }
        serveBacklog();
        dispatch.triage.work(replicas.index());
        if (!sessionOrderQueue.isEmpty()) {
            sessionOrderQueue.release(leavesLine);
        }
        if (sessionOrderQueue.isEmpty()) {
            quoteDates.onNoneWaiting();
        }
        backlog.forEachOverdue(context.clock().turnNs(), shedOrder);

        return sessionOrderQueue.isEmpty() && (backlog.isEmpty() || !hadPrimary) ? Long.MAX_VALUE : Backlog.LOOK_NS;
    }

    /** Only the second sending of this cancel is known to be dead. */
    private static void awaitFirstSending(Attempt attempt) {
        attempt.state = Attempt.State.SENT;
        attempt.epoch = attempt.doubtfulEpoch;
        attempt.doubtfulEpoch = 0;
    }

    /** A replica that resubmissions were looked up in may have been left because it answers nothing. */
    private void repeatLostLookups() {
        ReplicaLink index = replicas.index();
        // A link that ends is no longer the primary's, so that needs no count of reconnects.
        boolean lostPrimary = lastPrimary != null && !lastPrimary.equals(replicas.primary());
        lastPrimary = replicas.primary();
        if (index == null || (!lostPrimary && index.equals(lastIndex) && index.reconnects == lastIndexReconnects)) {
            return;
        }
        lastIndex = index;
        lastIndexReconnects = index.reconnects;
        for (Attempt attempt : attempts.inTurn()) {
            if (attempt.state == Attempt.State.LOOKING_UP) {
                rejects.turnAway(attempt, attempt.lookupCause);
            }
        }
    }

    /** Returns false, having done nothing, if it must wait in the {@link SessionOrderQueue}. */
    private boolean route(Attempt attempt, long nowNs) {
        ReplicaLink primary = replicas.primary();
        if ((primary != null || handover.isUnderWay()) && quoteDates.holdsUp(attempt)) {
            return false;
        }
        if (handover.isUnderWay() && attempt.action.kind != ActionKind.CANCEL) {
            if (sessionOrderQueue.hasMassCancelBefore(attempt)
                    || sessionOrderQueue.blocks(attempt.action.session, attempt.turn)) {
                return false;
            }
            if (!parks(attempt)) {
                rejects.turnAway(attempt, RejectCause.EPOCH_ENDED);
            }
            return true;
        }
        if (primary == null) {
            rejects.turnAway(attempt, rejects.ownCause());
            return true;
        }
        if (isBehindUnsent(attempt)) {
            return false;
        }
        if (attempt.owner().disowns(attempt.action.account)) {
            rejects.turnAway(attempt, RejectCause.OVERLOAD);
        } else if (primary.requests.credit(attempt.action.kind.isUrgent(), 1) > 0 && backlog.isClearFor(attempt)) {
            dispatch.send(attempt, primary, primary.epoch, nowNs);
        } else {
            dispatch.enqueue(attempt, false);
        }
        return true;
    }

    /** Whether sending it now would break its session's order. */
    private boolean isBehindUnsent(Attempt attempt) {
        return attempt.action.kind != ActionKind.CANCEL
                && sessionOrderQueue.blocks(attempt.action.session, attempt.turn);
    }

    private void hold(Attempt attempt) {
        attempt.state = Attempt.State.IN_LINE;
        sessionOrderQueue.add(attempt);
    }

    /** Repeats before it may give their allowance back. It is looked up meanwhile, since it needs none if it is one too. */
    void awaitLoans(Attempt attempt) {
        ReplicaLink primary = replicas.primary();
        if (primary == null || !dispatch.hasRoomToLookUp(attempt, primary)) {
            rejects.turnAway(attempt, RejectCause.RATE_LIMIT);
        } else if (attempt.resubmission) {
            attempt.lookupCause = RejectCause.RATE_LIMIT;
            dispatch.send(attempt, primary, Attempt.LOOKUP);
            sessionOrderQueue.add(attempt);
        } else {
            hold(attempt);
        }
    }

    private boolean leavesLine(Attempt attempt) {
        long nowNs = context.loop().nanoTime();
        if (nowNs >= attempt.expiresNs
                || (!attempt.action.kind.isUrgent() && context.clock().busyNs() - attempt.arrivedNs > LINE_LIMIT_NS)
                || !attempt.owner().isOpen()) {
            rejects.turnAway(attempt, attempt.awaitedLoans > 0 ? RejectCause.RATE_LIMIT : rejects.ownCause());
            return true;
        }
        if (attempt.awaitedLoans > 0) {
            if (attempt.state == Attempt.State.LOOKING_UP || dispatch.rates.mustAwaitLoans(attempt)) {
                return false;
            }
            attempt.awaitedLoans = 0;
            if (!dispatch.rates.passes(attempt.owner(), rules)) {
                rejects.reject(attempt, RejectCause.RATE_LIMIT);
                return true;
            }
        }
        return route(attempt, nowNs);
    }

    /**
     * A new primary takes orders before its start is final, so cancels that waited to be proved dead would come
     * behind those. And nothing proves the fate of those on a link that broke. Sending one twice is safe, because its ID is
     * sequenced only once.
     */
    private void resendCancelsSentBefore(int epoch, ReplicaLink primary) {
        for (Attempt attempt : attempts.inTurn()) {
            if (dispatch.hasRoom(primary)
                    && attempt.action.kind == ActionKind.CANCEL
                    && attempt.isSentBefore(epoch)
                    && !attempt.owner().disowns(attempt.action.account)
                    && attempt.owner().isOpen()) {
                attempt.doubtfulEpoch = attempt.epoch;
                dispatch.send(attempt, primary, primary.epoch);
            }
        }
    }

    private void giveUp(Attempt overdue) {
        if (overdue.wasSentLate) {
            backlog.onExcess(overdue);
        }
        rejects.giveUp(overdue);
    }

    private void onFinding(Attempt cancel) {
        if (cancel.finding == Finding.OPEN) {
            backlog.unpace(cancel);
        } else if (backlog.hasPaced(cancel) && !attempts.keepsPaced(cancel.owner())) {
            rejects.giveUp(cancel);
        }
    }

    private void sendOnCredit(Attempt attempt) {
        attempt.wasSentLate = pacing.isLate(attempt);
        boolean isPaced = backlog.hasPaced(attempt);
        if (isPaced) {
            if (attempt.wasSentLate && attempt.finding == Finding.NOT_OPEN) {
                rejects.giveUp(attempt);
                return;
            }
            pacing.onSent(attempt);
        }
        sendWaiting(attempt);
        if (isPaced && attempt.state == Attempt.State.SENT) {
            Objects.requireNonNull(replicas.primary()).requests.onPacedSent();
        }
    }

    private void sendWaiting(Attempt attempt) {
        ReplicaLink primary = Objects.requireNonNull(replicas.primary());
        long nowNs = context.loop().nanoTime();
        // Of a closed connection, only the cancels go on: its client would never hear of an order.
        boolean wanted = attempt.action.kind == ActionKind.CANCEL
                || ((attempt.action.kind.isUrgent() || nowNs < attempt.expiresNs)
                        && attempt.owner().isOpen());
        backlog.remove(attempt);
        if (attempt.owner().disowns(attempt.action.account)) {
            rejects.giveUp(attempt);
            return;
        }
        if (wanted && !isBehindUnsent(attempt)) {
            dispatch.send(attempt, primary, primary.epoch, nowNs);
        } else {
            rejects.turnAway(attempt, RejectCause.OVERLOAD);
        }
    }

    private void shedOrder(Attempt attempt) {
        if (!attempt.action.kind.isUrgent()) {
            backlog.remove(attempt);
            rejects.turnAway(attempt, RejectCause.OVERLOAD);
        }
    }

    /** This attempt was not sequenced, but an earlier one with its ID may have been. */
    private void onLostWithPrimary(Attempt attempt, RejectCause cause) {
        if (attempt.action.kind == ActionKind.CANCEL) {
            rejects.holdOrReject(attempt, cause);
        } else if (!parks(attempt)) {
            rejects.turnAway(attempt, cause);
        }
    }

    private void keepOnlyCancel(Attempt attempt) {
        if (attempt.action.kind == ActionKind.CANCEL) {
            backlog.markAsHeld(attempt);
        } else {
            backlog.remove(attempt);
            if (!parks(attempt)) {
                rejects.turnAway(attempt, rejects.ownCause());
            }
        }
    }

    /** Cancels are held anyway. */
    private boolean parks(Attempt attempt) {
        boolean parks = handover.keeps(attempt) && attempt.action.kind != ActionKind.CANCEL && !isPassed(attempt);
        if (parks) {
            attempts.renumber(attempt);
            attempt.state = Attempt.State.PARKED;
        }
        return parks;
    }

    /** The old primary may have turned it away and gone on, without its reject having come. */
    private boolean isPassed(Attempt attempt) {
        return attempt.turn <= attempt.owner().on(shard).passingTurn;
    }

    private void endHandover(boolean completed) {
        for (Attempt attempt : attempts.inTurn()) {
            if (attempt.state == Attempt.State.PARKED && completed && !isPassed(attempt)) {
                dispatch.enqueue(attempt, false);
            } else if (attempt.state == Attempt.State.PARKED) {
                rejects.turnAway(attempt, replicas.primary() == null ? rejects.ownCause() : RejectCause.EPOCH_ENDED);
            }
        }
        if (!completed) {
            handover.onPassingPossible();
        }
        handover.end();
    }
}
