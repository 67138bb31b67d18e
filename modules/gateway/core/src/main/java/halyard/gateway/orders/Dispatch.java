package halyard.gateway.orders;

import halyard.gateway.base.Context;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.ActionKind;

/** The three ways on for a shard's attempt, once it is decided: to a replica, into the {@link Backlog}, or out of the table. */
final class Dispatch {
    final int shard;
    final Attempts attempts;
    final Pacing pacing;
    final Triage triage;
    final Backlog backlog;
    final SessionOrderQueue sessionOrderQueue;
    final RateLimits rates;

    private final Context context;
    private final LookupWindow lookups = new LookupWindow();

    Dispatch(Context context, Replicas replicas, int shard, RateLimits rates) {
        this.context = context;
        this.shard = shard;
        this.rates = rates;
        attempts = new Attempts(shard, context.limits(), context.loop().random().nextLong());
        pacing = new Pacing(context.clock(), shard);
        triage = new Triage(attempts);
        backlog = new Backlog(context.clock(), shard, pacing, triage, replicas::lacksANearSite);
        sessionOrderQueue = new SessionOrderQueue(attempts::find);
    }

    void send(Attempt attempt, ReplicaLink to, int epoch) {
        send(attempt, to, epoch, context.loop().nanoTime());
    }

    void send(Attempt attempt, ReplicaLink to, int epoch, long nowNs) {
        attempts.renumber(attempt);
        if (epoch == Attempt.LOOKUP) {
            lookups.onSent(attempt, nowNs);
        } else {
            lookups.onEnded(attempt);
        }
        attempt.epoch = epoch;
        attempt.state = epoch == Attempt.LOOKUP ? Attempt.State.LOOKING_UP : Attempt.State.SENT;
        boolean isOrdered = attempt.action.kind != ActionKind.CANCEL && epoch != Attempt.LOOKUP;
        attempt.followsMassCancel = isOrdered && sessionOrderQueue.hasMassCancelBefore(attempt);
        to.requests.submit(attempt, nowNs);
    }

    void enqueue(Attempt attempt, boolean held) {
        attempts.renumber(attempt);
        lookups.onEnded(attempt);
        pacing.onEnded(attempt);
        attempt.state = Attempt.State.QUEUED;
        backlog.add(attempt, held);
    }

    void forget(Attempt attempt) {
        rates.endLoan(attempt, false);
        lookups.onEnded(attempt);
        pacing.onEnded(attempt);
        backlog.remove(attempt);
        attempts.remove(attempt);
    }

    boolean hasRoomToLookUp(Attempt attempt, ReplicaLink link) {
        return hasRoom(link) && lookups.hasRoomFor(attempt, context.loop().recentNanoTime());
    }

    /** For what is sent without credit. */
    boolean hasRoom(ReplicaLink link) {
        return link.requests.backlog() < context.settings().replicaBacklogBytes();
    }
}
