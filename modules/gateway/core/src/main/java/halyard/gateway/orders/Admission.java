package halyard.gateway.orders;

import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Naming;
import org.jspecify.annotations.Nullable;

/**
 * Makes attempts of a shard's actions, or turns them away. While neither the session nor the shard is in a rare state, an action
 * takes the plain path, which is a short cut to what {@link #submit} would have sent.
 */
final class Admission {
    private static final int MAX_ATTEMPTS_AT_ONE_ACTION = 64;

    private final Context context;
    private final int shard;
    private final ShardRules rules;
    private final Router router;
    private final Attempts attempts;
    private final Backlog backlog;
    private final SessionOrderQueue sessionOrderQueue;
    private final RateLimits rates;
    private final Repeats repeats;
    private final AttemptTags tags;

    /** Stands for each plain attempt on its way to the ring and the link. */
    private final Attempt plain = new Attempt(0);

    /** The primary, while the shard is in no rare state. */
    private @Nullable ReplicaLink plainlyTo;

    Admission(Context context, ShardRules rules, CoreOrders core, Dispatch dispatch, Router router) {
        this.context = context;
        this.rules = rules;
        this.router = router;
        shard = dispatch.shard;
        attempts = dispatch.attempts;
        backlog = dispatch.backlog;
        sessionOrderQueue = dispatch.sessionOrderQueue;
        rates = core.rates;
        repeats = core.repeats;
        tags = new AttemptTags(context.loop().random().nextLong());
    }

    /** Call it after any work of the general path's. A new rare state of the shard's belongs here, and costs an order nothing. */
    void review() {
        boolean isRare = router.awaitsSuccessor()
                || !backlog.isIdle()
                || rules.replicas.isStreamBehind()
                || !attempts.hasAmpleRoom();
        plainlyTo = isRare ? null : rules.replicas.primary();
    }

    /** Returns false, having done nothing, if the action needs the general path. */
    boolean sendPlainly(
            Sender sender, long request, Action action, Deadline deadline, @Nullable Naming naming, IdTexts ids) {
        ReplicaLink primary = plainlyTo;
        long nowNs = context.loop().recentNanoTime();
        boolean urgent = action.kind.isUrgent();
        if (primary == null
                || !primary.equals(rules.replicas.primary())
                || !attempts.ring.hasRoomIn(primary.epoch)
                || deadline.expiryOf(action.kind) <= nowNs
                || sessionOrderQueue.hasLineOf(sender.key)
                || repeats.isLong(sender.firmId(), action)
                || primary.requests.credit(urgent, 1) <= 0
                || !(urgent || rates.passes(sender, rules))) {
            return false;
        }
        describe(plain, sender, request, action, deadline, naming);
        plain.epoch = primary.epoch;
        attempts.ring.add(plain, sender, ids);
        primary.requests.submit(plain, nowNs);
        return true;
    }

    void submit(
            Sender sender,
            long request,
            Action action,
            boolean resubmission,
            Deadline deadline,
            @Nullable Naming naming) {
        if (!repeats.mayAskFor(sender.firmId(), action)) {
            sender.unknown(request);
            return;
        }
        long nowNs = context.loop().recentNanoTime();
        boolean urgent = action.kind.isUrgent();
        boolean withinRate = urgent || rates.passes(sender, rules);
        long awaitedLoans = withinRate ? 0 : rates.loansToAwait(sender.key);
        RejectCause bar = sender.barTo(action.kind);
        boolean admitted = bar == null
                && (withinRate || awaitedLoans > 0)
                && isInTime(sender, action, deadline.expiryOf(action.kind) - nowNs)
                && attempts.admits(sender, urgent);
        RejectCause ownFault = bar != null || withinRate ? bar : RejectCause.RATE_LIMIT;
        if (!(admitted || (resubmission && attempts.admitsLookup(sender, urgent)))
                || (resubmission && attempts.hasAttemptsAt(action, MAX_ATTEMPTS_AT_ONE_ACTION))) {
            router.rejects.reject(
                    sender, request, action, resubmission, ownFault != null ? ownFault : RejectCause.OVERLOAD);
            return;
        }
        Attempt attempt = attempts.blank();
        describe(attempt, sender, request, action, deadline, naming);
        attempt.sender = sender;
        attempt.resubmission = resubmission;
        attempt.lender = resubmission && withinRate && !urgent ? rates.lend(sender.key) : null;
        attempt.awaitedLoans = awaitedLoans;
        attempts.add(attempt);
        if (resubmission) {
            attempts.hashAll(); // Its first attempt's event may then answer it, even if no replica will.
        }
        router.quoteDates.date(attempt);
        if (!admitted) {
            router.rejects.turnAway(attempt, ownFault != null ? ownFault : router.rejects.ownCause());
        } else if (!withinRate) {
            router.awaitLoans(attempt);
        } else {
            router.take(attempt, nowNs);
        }
    }

    /** All that a ring's record keeps. */
    private void describe(
            Attempt attempt, Sender sender, long request, Action action, Deadline deadline, @Nullable Naming naming) {
        attempt.action.set(action);
        if (action.attemptTag == Action.NO_ATTEMPT) {
            attempt.action.attemptTag = tags.next();
        }
        attempt.request = request;
        attempt.naming = naming;
        attempt.graceMs = sender.graceMs;
        attempt.generation = sender.generation;
        attempt.keepsGuard = !sender.isConnection;
        sender.describeGuard(attempt, shard, rules.replicas.known);
        attempt.arrivedNs = context.clock().busyNs();
        attempt.answerByNs = context.answerByNs(deadline);
        attempt.receivedNs = context.loop().recentNanoTime();
        attempt.expiresNs = deadline.expiryOf(action.kind);
        attempt.turn = sessionOrderQueue.nextTurn();
    }

    private boolean isInTime(Sender sender, Action action, long lifeNs) {
        if (action.kind.isUrgent()) {
            return action.kind == ActionKind.CANCEL || lifeNs > 0;
        }
        return lifeNs > 0
                && (!rules.replicas.isStreamBehind() || attempts.isQuiet(sender))
                && !backlog.turnsAway(sender, action.instrument);
    }
}
