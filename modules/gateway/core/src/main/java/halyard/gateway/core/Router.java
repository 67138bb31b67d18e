package halyard.gateway.core;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;

/** Sends a shard's attempts and gives each exactly one answer. It says "not sequenced" only when that is certain. */
final class Router {
    // Clients are promised an explicit answer within two seconds.
    private static final long ANSWER_LIMIT_NS = 1_500_000_000;
    /** Longer than a primary keeps an order waiting, and soon enough to save the rest from the answer limit. */
    private static final long BEHIND_NS = 500_000_000;

    private static final int MAX_ATTEMPTS_AT_ONE_ACTION = 64;
    private static final int QUIET_PENDING = 32;
    // Eighths of the table that each kind of attempt must leave free.
    private static final int NEW_ORDERS_LEAVE = 2;
    private static final int LOOKUPS_LEAVE = 1;
    // How far each kind may fill a link. A reduce can't be held, so it has room that held cancels don't take.
    private static final int LOUD_SHARE = 1;
    private static final int FAVOURED_SHARE = 2;
    private static final int REDUCE_SHARE = 3;
    /** In place of an epoch: sequenced, so no takeover ends it, but its session has yet to be sent the ack. */
    private static final int AWAITING_REPORT = Integer.MAX_VALUE;

    private final Context context;
    private final int shard;
    private final Replicas replicas;
    private final Int2ObjectHashMap<Session> sessions;
    private final AttemptTable table;
    private final ShardRules rules;
    private final Throttle throttle;
    /** The numbers of held cancels. Those that have been answered since are skipped. */
    private final LongArrayQueue held = new LongArrayQueue();
    /** The numbers of attempts that get a copy of the group now being read. */
    private final LongArrayList awaitingCopy = new LongArrayList();

    private final RepeatedGroup copy = new RepeatedGroup();
    private int newestEpoch;
    /** The stream has shown an attempt that came this late, or older ones were only then sent. */
    private long currentAsOfNs;
    /** Acks are so late, on their way or in this gateway's sockets, that loud sessions must not add to them. */
    private boolean behind;

    Router(Context context, int shard, Replicas replicas, ShardRules rules, Int2ObjectHashMap<Session> sessions) {
        this.rules = rules;
        this.context = context;
        this.shard = shard;
        this.replicas = replicas;
        this.sessions = sessions;
        throttle = new Throttle(context, shard);
        table = new AttemptTable(
                shard,
                context.settings().pendingAttempts(),
                context.loop().random().nextLong());
    }

    void submit(Session session, long request, Action action, boolean resubmission, long expiresNs) {
        long nowNs = context.loop().nanoTime();
        boolean urgent = action.kind.isUrgent();
        boolean withinRate = urgent || rules.passes(session);
        boolean assured = urgent && throttle.assures(session);
        boolean admitted = assured
                ? !table.isFull()
                : withinRate
                        && (urgent || nowNs < expiresNs)
                        && (!behind || isQuiet(session))
                        && table.admits(session, urgent ? 0 : NEW_ORDERS_LEAVE)
                        && throttle.passes(session, action);
        if (!(admitted || (resubmission && table.admits(session, LOOKUPS_LEAVE)))
                || table.isCrowded(action, MAX_ATTEMPTS_AT_ONE_ACTION)) {
            session.reject(request, withinRate ? RejectCause.OVERLOAD : RejectCause.RATE_LIMIT, null);
            return;
        }
        Attempt attempt = table.add(session, action);
        attempt.request = request;
        attempt.resubmission = resubmission;
        attempt.graceMs = session.graceMs;
        attempt.doubtfulEpoch = 0;
        attempt.arrivedNs = context.clock().busyNs();
        attempt.receivedNs = nowNs;
        attempt.expiresNs = expiresNs;
        ReplicaLink primary = replicas.primary();
        ReplicaLink source = replicas.source();
        if (admitted && primary != null && hasRoom(primary, linkShare(attempt)) && (urgent || held.isEmpty())) {
            send(attempt, primary, primary.epoch, attempt.receivedNs);
        } else if (resubmission && source != null && hasRoom(source, FAVOURED_SHARE)) {
            attempt.lookupCause = withinRate ? ownCause() : RejectCause.RATE_LIMIT;
            send(attempt, source, Attempt.LOOKUP);
        } else {
            holdOrReject(attempt, ownCause());
        }
    }

    void onReject(ReplicaLink from, long number, RejectCause cause) {
        Attempt attempt = table.find(number);
        if (attempt == null) {
            return;
        }
        if (attempt.doubtfulEpoch != 0) {
            // Only the second sending is known to be dead.
            attempt.epoch = attempt.doubtfulEpoch;
            attempt.doubtfulEpoch = 0;
        } else if (attempt.epoch == Attempt.LOOKUP) {
            holdOrReject(attempt, causeOfUnsent(attempt));
        } else if (cause == RejectCause.EPOCH_ENDED || cause == RejectCause.NO_PRIMARY) {
            if (attempt.epoch == from.epoch) {
                from.refusing = true;
                replicas.choose();
            }
            holdOrReject(attempt, cause);
        } else {
            reject(attempt, cause);
        }
        releaseHeld();
    }

    void onFairRate(ReplicaLink from, int perSecond) {
        if (from.equals(replicas.primary())) {
            throttle.onFairRate(perSecond);
        }
    }

    void onRepeat(long number, RepeatedGroup group) {
        Attempt attempt = table.find(number);
        if (attempt != null) {
            group.sendTo(attempt.owner());
            forgetAcked(attempt);
        }
    }

    /** Hears each action and fill of the live stream, which lies in the buffer from {@code start}. */
    void onEvent(EventReader event, DirectBuffer buffer, int start, Streams streams) {
        if (event.kind == EventKind.ACTION) {
            Session session = sessions.get(event.action.session);
            if (session != null) {
                settle(session, event, streams);
            }
        }
        if (!awaitingCopy.isEmpty() && copy.append(buffer, start, event.offset() - start)) {
            for (int i = 0; i < awaitingCopy.size(); i++) {
                onRepeat(awaitingCopy.getLong(i), copy);
            }
            awaitingCopy.clear();
        }
    }

    /** A session that was behind has been sent this action's ack. */
    void onLateAck(Action action) {
        for (Attempt attempt = table.candidatesFor(action); attempt != null; attempt = attempt.nextInBucket) {
            if (attempt.epoch == AWAITING_REPORT
                    && attempt.isFor(action)
                    && attempt.owner().isOpen()) {
                forgetAcked(attempt);
                return;
            }
        }
    }

    /** The stream, read without a gap, has left earlier epochs behind. What it didn't show of them is dead. */
    void onEpochStart(int epoch) {
        for (Attempt attempt = table.oldest(), next; attempt != null; attempt = next) {
            next = attempt.newer;
            attempt.doubtfulEpoch = attempt.doubtfulEpoch < epoch ? 0 : attempt.doubtfulEpoch;
            if (attempt.epoch > Attempt.LOOKUP && attempt.epoch < epoch) {
                if (attempt.owner().isOpen()) {
                    holdOrReject(attempt, RejectCause.EPOCH_ENDED);
                } else {
                    table.remove(attempt);
                }
            }
        }
        releaseHeld();
    }

    /** Sends the cancels that are waiting for a primary, if there is one. */
    void releaseHeld() {
        ReplicaLink primary = replicas.primary();
        if (primary != null && primary.epoch > newestEpoch) {
            newestEpoch = primary.epoch;
            currentAsOfNs = context.clock().busyNs();
            resendDoubtfulCancels(primary);
        }
        while (!held.isEmpty()) {
            Attempt attempt = table.find(held.peekLong());
            if (attempt != null) {
                if (primary == null || !hasRoom(primary, FAVOURED_SHARE)) {
                    return;
                }
                send(attempt, primary, primary.epoch);
            }
            held.pollLong();
        }
    }

    void work() {
        for (Attempt attempt = table.oldest();
                attempt != null && context.clock().busyNs() - attempt.arrivedNs > ANSWER_LIMIT_NS;
                attempt = table.oldest()) {
            if (attempt.epoch <= Attempt.LOOKUP) {
                reject(attempt, causeOfUnsent(attempt));
            } else {
                attempt.owner().unknown(attempt.request);
                table.remove(attempt);
            }
        }
        releaseHeld();
        Attempt oldest = table.oldest();
        behind = oldest != null
                && oldest.epoch == newestEpoch
                && context.clock().busyNs() - Math.max(oldest.arrivedNs, currentAsOfNs) > BEHIND_NS;
    }

    /**
     * A new primary takes orders before its start is final, so cancels that waited to be proved dead would come
     * behind those. Sending one twice is safe, because its ID is sequenced only once.
     */
    private void resendDoubtfulCancels(ReplicaLink primary) {
        for (Attempt attempt = table.oldest();
                attempt != null && hasRoom(primary, FAVOURED_SHARE);
                attempt = attempt.newer) {
            if (attempt.action.kind == ActionKind.CANCEL
                    && attempt.epoch > Attempt.LOOKUP
                    && attempt.epoch < primary.epoch
                    && attempt.owner().isOpen()) {
                attempt.doubtfulEpoch = attempt.epoch;
                send(attempt, primary, primary.epoch);
            }
        }
    }

    /** The session's own report answers one attempt, if it is coming soon. Any others get a copy. */
    private void settle(Session session, EventReader event, Streams streams) {
        boolean reportIsAnswer = streams.sentLiveAck() || streams.reportsSoon(session.reports(shard), event);
        for (Attempt attempt = table.candidatesFor(event.action), next; attempt != null; attempt = next) {
            next = attempt.nextInBucket;
            if (!attempt.isFor(event.action)) {
                continue;
            }
            currentAsOfNs = Math.max(currentAsOfNs, attempt.arrivedNs);
            if (!attempt.owner().isOpen()) {
                table.remove(attempt);
            } else if (reportIsAnswer) {
                reportIsAnswer = false;
                leaveToReport(attempt, streams.sentLiveAck());
            } else {
                awaitingCopy.addLong(attempt.number);
                copy.begin(event.position, event.epoch, event.timeMicros);
            }
        }
    }

    /** A report that is not yet sent may slip out of the gateway's memory, so the attempt keeps its time limit. */
    private void leaveToReport(Attempt attempt, boolean sent) {
        if (sent) {
            forgetAcked(attempt);
        } else {
            table.renumber(attempt);
            attempt.epoch = AWAITING_REPORT;
            attempt.doubtfulEpoch = 0;
        }
    }

    private void forgetAcked(Attempt attempt) {
        context.meters().onAck(context.loop().nanoTime() - attempt.receivedNs);
        table.remove(attempt);
    }

    private void send(Attempt attempt, ReplicaLink to, int epoch) {
        send(attempt, to, epoch, context.loop().nanoTime());
    }

    private void send(Attempt attempt, ReplicaLink to, int epoch, long nowNs) {
        table.renumber(attempt);
        attempt.epoch = epoch;
        to.requests.submit(attempt, nowNs);
    }

    /** A cancel names its order, so it may be late or early. A held reduce could swap places with a replace. */
    private void holdOrReject(Attempt attempt, RejectCause cause) {
        if (attempt.action.kind != ActionKind.CANCEL) {
            reject(attempt, cause);
        } else if (held.size() >= context.settings().pendingAttempts() / 2) {
            reject(attempt, RejectCause.OVERLOAD);
        } else {
            table.renumber(attempt);
            attempt.epoch = Attempt.HELD;
            held.addLong(attempt.number);
        }
    }

    private void reject(Attempt attempt, RejectCause cause) {
        attempt.owner().reject(attempt.request, cause, cause == RejectCause.UNREACHABLE ? replicas.trySite() : null);
        table.remove(attempt);
    }

    /** Why this gateway itself did not send an attempt to be sequenced. */
    private RejectCause ownCause() {
        return replicas.primary() == null ? replicas.absenceCause() : RejectCause.OVERLOAD;
    }

    /** A primary that has appeared since an attempt came doesn't make its fate a matter of load. */
    private RejectCause causeOfUnsent(Attempt attempt) {
        return attempt.epoch == Attempt.LOOKUP && replicas.primary() != null ? attempt.lookupCause : ownCause();
    }

    private boolean hasRoom(ReplicaLink link, long share) {
        return link.requests.backlog() < share * context.settings().replicaBacklogBytes();
    }

    private boolean isQuiet(Session session) {
        return session.pendingAttempts[shard] <= QUIET_PENDING;
    }

    private int linkShare(Attempt attempt) {
        return switch (attempt.action.kind) {
            case REDUCE -> REDUCE_SHARE;
            case CANCEL -> FAVOURED_SHARE;
            case NEW, REPLACE -> isQuiet(attempt.owner()) ? FAVOURED_SHARE : LOUD_SHARE;
        };
    }
}
