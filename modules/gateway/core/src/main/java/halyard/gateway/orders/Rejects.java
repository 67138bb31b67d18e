package halyard.gateway.orders;

import halyard.gateway.base.Context;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;

/** Ends a shard's attempts that were not sequenced, with the right cause. A cancel or a resubmission gets another chance first. */
final class Rejects {
    private final Context context;
    private final Replicas replicas;
    private final Dispatch dispatch;
    private long lackedPrimaryNs = Long.MIN_VALUE;

    Rejects(Context context, Replicas replicas, Dispatch dispatch) {
        this.context = context;
        this.replicas = replicas;
        this.dispatch = dispatch;
    }

    /** A resubmission is looked up all the same, so that it gets its first outcome if it has one. */
    void turnAway(Attempt attempt, RejectCause cause) {
        attempt.awaitedLoans = 0;
        ReplicaLink source = replicas.index();
        if (attempt.resubmission && source != null && dispatch.hasRoomToLookUp(attempt, source)) {
            attempt.lookupCause = cause;
            dispatch.send(attempt, source, Attempt.LOOKUP);
        } else {
            holdOrReject(attempt, cause);
        }
    }

    /** Only the primary's miss counts, since a backup may be lagging. A cancel goes on to the primary anyway. */
    void onMiss(Attempt attempt, ReplicaLink from) {
        ReplicaLink primary = replicas.primary();
        attempt.isMissed |= from.equals(primary);
        if (attempt.action.kind != ActionKind.CANCEL
                && primary != null
                && !primary.equals(from)
                && dispatch.hasRoom(primary)) {
            dispatch.send(attempt, primary, Attempt.LOOKUP);
        } else {
            holdOrReject(attempt, causeOfUnsent(attempt));
        }
    }

    /** A replica has no word on its ID. A cancel that was only looked up goes on to the primary all the same. */
    void onUndecided(Attempt attempt) {
        if (attempt.state == Attempt.State.LOOKING_UP) {
            holdOrReject(attempt, causeOfUnsent(attempt));
        } else if (attempt.state == Attempt.State.SENT) {
            giveUp(attempt);
        }
    }

    /** A cancel names its order, so it may be late or early. A held reduce could swap places with a replace. */
    void holdOrReject(Attempt attempt, RejectCause cause) {
        if (attempt.action.kind == ActionKind.CANCEL) {
            dispatch.enqueue(attempt, cause != RejectCause.OVERLOAD);
        } else {
            reject(attempt, cause);
        }
    }

    void reject(Attempt attempt, RejectCause cause) {
        reject(attempt.owner(), attempt.request, attempt.action, attempt.resubmission && !attempt.isMissed, cause);
        dispatch.forget(attempt);
    }

    /** A reject that blames load would pass for the primary's word that a resubmission's ID has no outcome. */
    void reject(Sender sender, long request, Action action, boolean mayHaveOutcome, RejectCause cause) {
        if (mayHaveOutcome && (cause == RejectCause.OVERLOAD || cause == RejectCause.RATE_LIMIT)) {
            sender.unknown(request);
        } else if (cause == RejectCause.OVERLOAD && !action.kind.isUrgent()) {
            sender.shed(request);
        } else {
            sender.reject(request, cause, cause == RejectCause.UNREACHABLE ? replicas.trySite() : null);
        }
    }

    /** Its time is up. */
    void giveUp(Attempt attempt) {
        if (!attempt.mayBeSequenced()) {
            reject(attempt, causeOfUnsent(attempt));
        } else {
            attempt.owner().unknown(attempt.request);
            dispatch.forget(attempt);
        }
    }

    /** Why this gateway itself did not send an attempt to be sequenced. */
    RejectCause ownCause() {
        return replicas.primary() == null ? replicas.absenceCause() : RejectCause.OVERLOAD;
    }

    /** A primary that has appeared since an attempt came doesn't make its fate a matter of load. */
    RejectCause causeOfUnsent(Attempt attempt) {
        if (replicas.primary() == null) {
            return ownCause();
        }
        if (attempt.state == Attempt.State.LOOKING_UP) {
            return attempt.lookupCause;
        }
        return attempt.arrivedNs <= lackedPrimaryNs ? RejectCause.NO_PRIMARY : RejectCause.OVERLOAD;
    }

    void onNoPrimary() {
        lackedPrimaryNs = context.clock().busyNs();
    }
}
