package halyard.gateway.orders;

import halyard.gateway.base.Context;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.ActionKind;

/** The three ways on for a shard's attempt, once it is decided: to a replica, into the {@link Backlog}, or out of the table. */
public final class Dispatch {
    final AttemptTable table;
    final Backlog backlog;

    private final Context context;
    private final int shard;
    private final SessionOrderQueue sessionOrderQueue;
    private final LookupWindow lookups = new LookupWindow();

    public Dispatch(Context context, Shard parts) {
        this.context = context;
        shard = parts.index;
        sessionOrderQueue = parts.sessionOrderQueue;
        backlog = new Backlog(context.clock(), shard, parts.replicas::lacksANearSite);
        table = new AttemptTable(
                shard, context.limits(), context.loop().random().nextLong());
        sessionOrderQueue.findAttemptsWith(table::find);
    }

    void send(Attempt attempt, ReplicaLink to, int epoch) {
        send(attempt, to, epoch, context.loop().nanoTime());
    }

    void send(Attempt attempt, ReplicaLink to, int epoch, long nowNs) {
        table.renumber(attempt);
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
        table.renumber(attempt);
        lookups.onEnded(attempt);
        attempt.state = Attempt.State.QUEUED;
        backlog.add(attempt, held);
    }

    void forget(Attempt attempt) {
        context.rates().endLoan(attempt, false);
        lookups.onEnded(attempt);
        backlog.remove(attempt);
        table.remove(attempt);
        attempt.naming = null;
    }

    boolean hasRoomToLookUp(Attempt attempt, ReplicaLink link) {
        return hasRoom(link) && lookups.hasRoomFor(attempt, context.loop().recentNanoTime());
    }

    /** For what is sent without credit. */
    boolean hasRoom(ReplicaLink link) {
        return link.requests.backlog() < context.settings().replicaBacklogBytes();
    }
}
