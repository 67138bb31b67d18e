package halyard.gateway.core;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Sends a shard's attempts and gives each exactly one answer. It says "not sequenced" only when that is certain. */
final class Router {
    // Clients are promised an explicit answer within two seconds.
    private static final long ANSWER_LIMIT_NS = 1_500_000_000;

    /** As long as the primary lets an order wait aside. */
    private static final long LINE_LIMIT_NS = 400_000_000;

    private static final long NO_ATTEMPT = -1;
    private static final int MAX_ATTEMPTS_AT_ONE_ACTION = 64;

    /** In place of an epoch: sequenced, so no takeover ends it, but its session has yet to be sent the ack. */
    private static final int AWAITING_REPORT = Integer.MAX_VALUE;

    private final Context context;
    private final int shard;
    private final Replicas replicas;
    private final Int2ObjectHashMap<Session> sessions;
    private final AttemptTable table;
    private final ShardRules rules;
    private final Backlog backlog;
    private final Handover handover;
    private final Holds holds;
    private final Rivals rivals;
    private final Predicate<Attempt> leavesLine = this::leavesLine;
    private final Lane.Exit sendWaiting = this::sendWaiting;
    private final Lane.Exit shedOrder = this::shedOrder;
    /** The numbers of attempts that get a copy of the group now being read. */
    private final LongArrayList awaitingCopy = new LongArrayList();

    private final RepeatedGroup copy = new RepeatedGroup();
    /** The one of them that was sequenced, if any. */
    private long original;

    private int newestEpoch;
    private boolean hadPrimary;

    Router(Context context, Shard parts, Int2ObjectHashMap<Session> sessions) {
        this.context = context;
        shard = parts.index;
        rules = parts.rules;
        replicas = parts.replicas;
        holds = parts.holds;
        rivals = parts.rivals;
        this.sessions = sessions;
        backlog = new Backlog(context.clock(), shard);
        handover = new Handover(context.clock());
        table = new AttemptTable(
                shard,
                context.settings().pendingAttempts(),
                context.loop().random().nextLong());
        holds.findAttemptsWith(table::find);
    }

    void submit(Session session, long request, Action action, boolean resubmission, long expiresNs) {
        long nowNs = context.loop().recentNanoTime();
        boolean urgent = action.kind.isUrgent();
        boolean withinRate = urgent || rules.passes(session);
        boolean admitted =
                withinRate && (urgent || isInTime(session, action, expiresNs - nowNs)) && table.admits(session, urgent);
        int hash = table.hashOf(action);
        if (!(admitted || (resubmission && table.admitsLookup(session)))
                || table.isCrowded(action, hash, MAX_ATTEMPTS_AT_ONE_ACTION)) {
            reject(session, request, action, withinRate ? RejectCause.OVERLOAD : RejectCause.RATE_LIMIT);
            return;
        }
        Attempt attempt = table.add(session, action, hash);
        attempt.request = request;
        attempt.resubmission = resubmission;
        attempt.graceMs = session.graceMs;
        attempt.doubtfulEpoch = 0;
        attempt.arrivedNs = context.clock().busyNs();
        attempt.receivedNs = nowNs;
        attempt.expiresNs = urgent && expiresNs == Expiry.SHED ? Expiry.ofInputSince(nowNs) : expiresNs;
        attempt.isShared = !session.input.hasBegun();
        attempt.turn = holds.nextTurn();
        if (!admitted) {
            turnAway(attempt, withinRate ? ownCause() : RejectCause.RATE_LIMIT);
        } else if (!route(attempt, nowNs)) {
            attempt.epoch = Attempt.IN_LINE;
            holds.add(attempt);
        }
    }

    /** Until then, a session's attempts may be parked, and its mass cancel would pass them. */
    boolean awaitsSuccessor() {
        return handover.isUnderWay();
    }

    /** A mass cancel may pass nothing of its own session's. What waits is rejected if it adds risk, and else sent. */
    void clearWayFor(Session session, long turn) {
        session.massCancelTurns[shard] = Math.max(session.massCancelTurns[shard], turn);
        for (Attempt attempt = backlog.firstOf(session);
                attempt != null && replicas.primary() != null;
                attempt = backlog.firstOf(session)) {
            if (attempt.action.kind.isUrgent()) {
                sendWaiting(attempt);
            } else {
                shedOrder(attempt);
            }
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
            onMiss(attempt, from);
        } else if (cause == RejectCause.EPOCH_ENDED || cause == RejectCause.NO_PRIMARY) {
            if (attempt.epoch == from.epoch) {
                from.refusing = true;
                replicas.choose();
            }
            onLostWithPrimary(attempt, cause);
        } else if (cause == RejectCause.OVERLOAD
                && attempt.action.guessesRef
                && attempt.action.kind == ActionKind.CANCEL) {
            lookUpRef(attempt);
        } else {
            reject(attempt, cause);
        }
        serveBacklog();
    }

    void onRepeat(long number, RepeatedGroup group) {
        Attempt attempt = table.find(number);
        if (attempt != null) {
            attempt.owner().repeat(attempt, group);
            forgetAcked(attempt);
        }
    }

    /** Hears each action and fill of the live stream, which lies in the buffer from {@code start}. */
    void onEvent(EventReader event, DirectBuffer buffer, int start, Streams streams) {
        if (event.kind == EventKind.ACTION) {
            Session session = sessions.get(event.action.session);
            boolean awaited = session != null && settle(session, event, streams);
            if (!awaited && event.action.kind != ActionKind.CANCEL) {
                noteForeign(session, event.action);
            }
        }
        if (!awaitingCopy.isEmpty() && copy.append(buffer, start, event.offset() - start)) {
            for (int i = 0; i < awaitingCopy.size(); i++) {
                copy.isOriginal = awaitingCopy.getLong(i) == original;
                onRepeat(awaitingCopy.getLong(i), copy);
            }
            awaitingCopy.clear();
        }
    }

    /** A session that was behind has been sent this action's ack. */
    void onLateAck(Action action) {
        for (Attempt attempt = table.candidatesFor(action); attempt != null; attempt = table.candidateAfter(attempt)) {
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
                if (!attempt.owner().isOpen()) {
                    forget(attempt);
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
        if (primary.epoch > newestEpoch) {
            newestEpoch = primary.epoch;

            resendDoubtfulCancels(primary);
        }
        if (handover.isCompletedBy(primary)) {
            endHandover(true);
        }
        backlog.serve(primary.requests, sendWaiting);
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        for (Attempt attempt = table.oldest();
                attempt != null && context.clock().busyNs() - attempt.arrivedNs > ANSWER_LIMIT_NS;
                attempt = table.oldest()) {
            if (attempt.epoch <= Attempt.LOOKUP) {
                reject(attempt, causeOfUnsent(attempt));
            } else {
                attempt.owner().unknown(attempt.request);
                forget(attempt);
            }
        }
        if (handover.isOverdue()) {
            endHandover(false);
        }
        serveBacklog();
        if (!holds.isEmpty()) {
            holds.release(leavesLine);
        }
        backlog.forEachOverdue(context.clock().turnNs(), shedOrder);

        return holds.isEmpty() && (backlog.isEmpty() || !hadPrimary) ? Long.MAX_VALUE : Backlog.LOOK_NS;
    }

    /** Returns false, having done nothing, if it must wait in the {@link Holds}. */
    private boolean route(Attempt attempt, long nowNs) {
        ReplicaLink primary = replicas.primary();
        if (handover.isUnderWay() && attempt.action.kind != ActionKind.CANCEL) {
            if (holds.hasMassCancelBefore(attempt) || holds.blocks(attempt.action.session, attempt.turn)) {
                return false;
            }
            if (!parks(attempt)) {
                turnAway(attempt, RejectCause.EPOCH_ENDED);
            }
            return true;
        }
        if (primary == null) {
            turnAway(attempt, ownCause());
            return true;
        }
        Rivals.Verdict verdict = judge(attempt, primary);
        if (verdict == Rivals.Verdict.WAIT) {
            return false;
        }
        if (verdict == Rivals.Verdict.REFUSE) {
            turnAway(attempt, RejectCause.OVERLOAD);
        } else if (primary.requests.credit(attempt.action.kind.isUrgent()) > 0 && backlog.isClearFor(attempt)) {
            send(attempt, primary, primary.epoch, nowNs);
        } else {
            enqueue(attempt, false);
        }
        return true;
    }

    /** Whether sending it now would keep its session's order. A connection that has been replaced here never does. */
    private Rivals.Verdict judge(Attempt attempt, ReplicaLink primary) {
        Session owner = attempt.owner();
        if (attempt.action.kind == ActionKind.CANCEL) {
            return Rivals.Verdict.GO;
        }
        if (!owner.isOpen() && sessions.containsKey(owner.key)) {
            return Rivals.Verdict.REFUSE;
        }
        return holds.blocks(owner.key, attempt.turn) ? Rivals.Verdict.WAIT : rivals.judge(owner, primary);
    }

    private boolean leavesLine(Attempt attempt) {
        long nowNs = context.loop().nanoTime();
        if (nowNs >= attempt.expiresNs
                || (!attempt.action.kind.isUrgent() && context.clock().busyNs() - attempt.arrivedNs > LINE_LIMIT_NS)
                || !attempt.owner().isOpen()) {
            turnAway(attempt, ownCause());
            return true;
        }
        return route(attempt, nowNs);
    }

    private void noteForeign(@Nullable Session session, Action action) {
        if (session != null) {
            rivals.onForeignAction(session);
        }
        if (holds.hasMassCancel(action.session) && !table.isCrowded(action, table.hashOf(action), 1)) {
            holds.forEachMassCanceller(action.session, rivals::onForeignAction);
        }
    }

    /**
     * A new primary takes orders before its start is final, so cancels that waited to be proved dead would come
     * behind those. Sending one twice is safe, because its ID is sequenced only once.
     */
    private void resendDoubtfulCancels(ReplicaLink primary) {
        for (Attempt attempt = table.oldest(); attempt != null && hasRoom(primary); attempt = attempt.newer) {
            if (attempt.action.kind == ActionKind.CANCEL
                    && attempt.epoch > Attempt.LOOKUP
                    && attempt.epoch < primary.epoch
                    && attempt.owner().isOpen()) {
                attempt.doubtfulEpoch = attempt.epoch;
                send(attempt, primary, primary.epoch);
            }
        }
    }

    /** The session's own report answers one attempt, if it is coming soon. Any others get a copy. Returns whether there were any. */
    private boolean settle(Session session, EventReader event, Streams streams) {
        boolean awaited = false;
        original = NO_ATTEMPT;
        boolean reportIsAnswer = streams.sentLiveAck() || streams.reportsSoon(session.reports(shard), event);
        boolean copyIsOriginal = !reportIsAnswer;
        for (Attempt attempt = table.candidatesFor(event.action), next; attempt != null; attempt = next) {
            next = table.candidateAfter(attempt);
            if (!attempt.isFor(event.action)) {
                continue;
            }
            awaited = true;
            if (!attempt.owner().isOpen()) {
                forget(attempt);
            } else if (reportIsAnswer) {
                reportIsAnswer = false;
                leaveToReport(attempt, streams.sentLiveAck());
            } else {
                if (copyIsOriginal && (attempt.epoch == event.epoch || attempt.doubtfulEpoch == event.epoch)) {
                    original = attempt.number; // The oldest comes last.
                }
                awaitingCopy.addLong(attempt.number);
                copy.begin(event.position, event.epoch, event.timeMicros);
            }
        }
        return awaited;
    }

    /** A report that is not yet sent may slip out of the gateway's memory, so the attempt keeps its time limit. */
    private void leaveToReport(Attempt attempt, boolean sent) {
        if (sent) {
            forgetAcked(attempt);
        } else {
            backlog.remove(attempt);
            table.renumber(attempt);
            attempt.epoch = AWAITING_REPORT;
            attempt.doubtfulEpoch = 0;
        }
    }

    private void forgetAcked(Attempt attempt) {
        context.meters().onAck(context.loop().recentNanoTime() - attempt.receivedNs);
        forget(attempt);
    }

    private void send(Attempt attempt, ReplicaLink to, int epoch) {
        send(attempt, to, epoch, context.loop().nanoTime());
    }

    private void send(Attempt attempt, ReplicaLink to, int epoch, long nowNs) {
        table.renumber(attempt);
        attempt.epoch = epoch;
        Reader reports = attempt.owner().reports(shard);
        reports.attemptsAfter = Math.min(reports.attemptsAfter, to.position);
        boolean isOrdered = attempt.action.kind != ActionKind.CANCEL && epoch != Attempt.LOOKUP;
        attempt.connection = isOrdered ? rivals.announcementOf(attempt.owner(), to) : 0;
        attempt.followsMassCancel = isOrdered && holds.hasMassCancelBefore(attempt);
        to.requests.submit(attempt, nowNs);
    }

    private boolean isInTime(Session session, Action order, long lifeNs) {
        return lifeNs > 0
                && (!replicas.isStreamBehind() || table.isQuiet(session))
                && !backlog.turnsAway(session, order.instrument);
    }

    private void enqueue(Attempt attempt, boolean held) {
        table.renumber(attempt);
        attempt.epoch = Attempt.HELD;
        backlog.add(attempt, held);
    }

    private void sendWaiting(Attempt attempt) {
        ReplicaLink primary = Objects.requireNonNull(replicas.primary());
        long nowNs = context.loop().nanoTime();
        // A closed connection is told of no rival, so only its cancels, which undo nothing, may still go.
        boolean wanted = attempt.action.kind == ActionKind.CANCEL
                || ((attempt.action.kind.isUrgent() || nowNs < attempt.expiresNs)
                        && attempt.owner().isOpen());
        backlog.remove(attempt);
        if (wanted && judge(attempt, primary) == Rivals.Verdict.GO) {
            send(attempt, primary, primary.epoch, nowNs);
        } else {
            turnAway(attempt, RejectCause.OVERLOAD);
        }
    }

    private void shedOrder(Attempt attempt) {
        if (!attempt.action.kind.isUrgent()) {
            backlog.remove(attempt);
            turnAway(attempt, RejectCause.OVERLOAD);
        }
    }

    /** This attempt was not sequenced, but an earlier one with its ID may have been. */
    private void onLostWithPrimary(Attempt attempt, RejectCause cause) {
        if (attempt.action.kind == ActionKind.CANCEL) {
            holdOrReject(attempt, cause);
        } else if (!parks(attempt)) {
            turnAway(attempt, cause);
        }
    }

    private void keepOnlyCancel(Attempt attempt) {
        if (attempt.action.kind == ActionKind.CANCEL) {
            backlog.markAsHeld(attempt);
        } else {
            backlog.remove(attempt);
            if (!parks(attempt)) {
                turnAway(attempt, ownCause());
            }
        }
    }

    /** Cancels are held anyway. An order must not outlive a mass cancel that its session sent behind it. */
    private boolean parks(Attempt attempt) {
        boolean parks = handover.keeps(attempt)
                && attempt.action.kind != ActionKind.CANCEL
                && attempt.turn > attempt.owner().massCancelTurns[shard];
        if (parks) {
            table.renumber(attempt);
            attempt.epoch = Attempt.PARKED;
        }
        return parks;
    }

    private void endHandover(boolean completed) {
        for (Attempt attempt = handover.isUnderWay() ? table.oldest() : null, next; attempt != null; attempt = next) {
            next = attempt.newer;
            if (attempt.epoch == Attempt.PARKED && completed) {
                enqueue(attempt, false);
            } else if (attempt.epoch == Attempt.PARKED) {
                turnAway(attempt, replicas.primary() == null ? ownCause() : RejectCause.EPOCH_ENDED);
            }
        }
        if (handover.isUnderWay() && !completed) {
            handover.onPassingPossible();
        }
        handover.end();
    }

    /** A resubmission is looked up all the same, so that it gets its first outcome if it has one. */
    private void turnAway(Attempt attempt, RejectCause cause) {
        ReplicaLink source = replicas.source();
        if (attempt.resubmission && source != null && hasRoom(source)) {
            attempt.lookupCause = cause;
            send(attempt, source, Attempt.LOOKUP);
        } else {
            holdOrReject(attempt, cause);
        }
    }

    /** The primary may know the ID that this cancel guessed at. If so it goes again, by the first ID of that order. */
    private void lookUpRef(Attempt cancel) {
        table.renumber(cancel);
        cancel.epoch = Attempt.LOOKUP;
        cancel.lookupCause = RejectCause.OVERLOAD;
        long number = cancel.number;
        Action probe = Lookup.probe(cancel.action, cancel.action.refId);
        cancel.owner().lookUp(probe, new Lookup() {
            @Override
            public void onFound(EventReader event) {
                if (table.find(number) != null) {
                    cancel.action.refId.set(event.action.hasRef() ? event.action.refId : event.action.clientId);
                    cancel.action.guessesRef = false;
                    enqueue(cancel, false);
                }
            }

            @Override
            public void onMissing() {
                onFailed(RejectCause.OVERLOAD);
            }

            @Override
            public void onFailed(RejectCause cause) {
                if (table.find(number) != null) {
                    reject(cancel, cause);
                }
            }
        });
    }

    /** A client gives up an order that is past its deadline on this answer, and a backup may only be lagging. */
    private void onMiss(Attempt attempt, ReplicaLink from) {
        ReplicaLink primary = replicas.primary();
        boolean isLastWord = !attempt.action.kind.isUrgent() && context.loop().nanoTime() >= attempt.expiresNs;
        if (isLastWord && primary != null && !primary.equals(from) && hasRoom(primary)) {
            send(attempt, primary, Attempt.LOOKUP);
        } else {
            holdOrReject(attempt, causeOfUnsent(attempt));
        }
    }

    /** A cancel names its order, so it may be late or early. A held reduce could swap places with a replace. */
    private void holdOrReject(Attempt attempt, RejectCause cause) {
        if (attempt.action.kind == ActionKind.CANCEL) {
            enqueue(attempt, cause != RejectCause.OVERLOAD);
        } else {
            reject(attempt, cause);
        }
    }

    private void forget(Attempt attempt) {
        backlog.remove(attempt);
        table.remove(attempt);
    }

    private void reject(Attempt attempt, RejectCause cause) {
        reject(attempt.owner(), attempt.request, attempt.action, cause);
        forget(attempt);
    }

    private void reject(Session session, long request, Action action, RejectCause cause) {
        if (cause == RejectCause.OVERLOAD && !action.kind.isUrgent()) {
            session.shed(request);
        } else {
            session.reject(request, cause, cause == RejectCause.UNREACHABLE ? replicas.trySite() : null);
        }
    }

    /** Why this gateway itself did not send an attempt to be sequenced. */
    private RejectCause ownCause() {
        return replicas.primary() == null ? replicas.absenceCause() : RejectCause.OVERLOAD;
    }

    /** A primary that has appeared since an attempt came doesn't make its fate a matter of load. */
    private RejectCause causeOfUnsent(Attempt attempt) {
        return attempt.epoch == Attempt.LOOKUP && replicas.primary() != null ? attempt.lookupCause : ownCause();
    }

    /** For what is sent without credit. */
    private boolean hasRoom(ReplicaLink link) {
        return link.requests.backlog() < context.settings().replicaBacklogBytes();
    }
}
