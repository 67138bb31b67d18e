package halyard.gateway.core;

import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.Control;
import halyard.orders.MassCancelResult;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes mass cancels to one shard. Each is sent again after a reject or a takeover until its time is up, which is safe
 * because its ID is sequenced only once. It goes on if its session closes, as a client may cancel all and leave. It keeps
 * its place: the primary refuses what follows it if it refuses it, and the {@link Holds} keep the rest until it is sent again.
 */
final class MassCancels {
    private static final long ANSWER_LIMIT_NS = 1_500_000_000;
    private static final long RETRY_NS = 20_000_000;
    private static final int MAX_PENDING = 4096;
    private static final int MAX_OF_A_SESSION = 256;
    /** Its attempts' numbers count up from here, far below those of the {@link Lookups}. */
    private static final long FIRST_NUMBER = Long.MIN_VALUE;

    private final class Part implements Holds.MassCancel {
        final MassCancelCall call;
        final Action standIn = new Action();
        final long turn = holds.nextTurn();
        /** The stream has shown its start, so where it is sent from now on no longer matters. */
        boolean started;
        /** Its session has gone on elsewhere, so it is not sent again. */
        boolean passed;

        long number;
        /** Where it is waiting for an answer, if anywhere. */
        @Nullable
        ReplicaLink link;

        int generation;
        int epoch;
        long notBeforeNs;

        /** Its sendings that may have been sequenced. */
        int unrefuted;

        Part(MassCancelCall call) {
            this.call = call;
            call.cancel.toStandIn(call.session.key, standIn);
        }

        @Override
        public long turn() {
            return turn;
        }

        @Override
        public Session session() {
            return call.session;
        }

        @Override
        public boolean isOnItsWay() {
            return awaitsPrimary(this);
        }

        void count(int sendings) {
            unrefuted += sendings;
            call.unrefuted += sendings;
        }

        boolean isFor(Action ended) {
            return standIn.account == ended.account
                    && standIn.instrument == ended.instrument
                    && standIn.clientId.equals(ended.clientId);
        }
    }

    private final Context context;
    private final int shard;
    private final Replicas replicas;
    private final Router router;
    private final Holds holds;
    private final Rivals rivals;
    private final Action startedStandIn = new Action();
    private final List<Part> parts = new ArrayList<>();
    private final Long2ObjectHashMap<Part> sent = new Long2ObjectHashMap<>();
    private long lastNumber = FIRST_NUMBER;
    private long nextLookNs;

    MassCancels(Context context, Shard owner) {
        this.context = context;
        shard = owner.index;
        replicas = owner.replicas;
        router = owner.router;
        holds = owner.holds;
        rivals = owner.rivals;
    }

    static boolean owns(long number) {
        return number < FIRST_NUMBER / 2;
    }

    /** A session may have only as many as are still free. */
    boolean admits(Session session) {
        return session.pendingMassCancels < Math.min(MAX_OF_A_SESSION, MAX_PENDING - parts.size());
    }

    void submit(MassCancelCall call) {
        var part = new Part(call);
        parts.add(part);
        if (isNamed(part)) {
            rivals.onUse(call.session);
            holds.add(part);
        }
        send(part);
    }

    void onReject(long number) {
        Part part = sent.remove(number);
        if (part != null) {
            part.count(part.epoch == Attempt.LOOKUP ? 0 : -1);
            part.link = null;
            part.notBeforeNs =
                    part.epoch == Attempt.LOOKUP ? 0 : context.clock().nowNs() + RETRY_NS;
        }
    }

    void onRepeat(long number, EventReader event) {
        Part part = sent.get(number);
        Control.Swept swept = event.endedMassCancel();
        if (part != null && swept != null && part.isFor(event.action)) {
            parts.remove(part);
            finish(part, swept, event);
        }
    }

    /** Hears each control of the live stream. */
    void onEvent(EventReader event) {
        if (event.control instanceof Control.StartMassCancel start) {
            onStart(start);
        }
        Control.Swept swept = event.endedMassCancel();
        if (swept == null) {
            return;
        }
        for (Iterator<Part> each = parts.iterator(); each.hasNext(); ) {
            Part part = each.next();
            if (part.isFor(event.action)) {
                each.remove();
                finish(part, swept, event);
            }
        }
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        if (parts.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (context.clock().nowNs() >= nextLookNs) {
            nextLookNs = context.clock().nowNs() + Streams.POLL_NS;
            parts.removeIf(this::endsNow);
            parts.forEach(this::send);
        }
        return Streams.POLL_NS;
    }

    private void onStart(Control.StartMassCancel start) {
        start.request().toStandIn(start.session(), startedStandIn);
        boolean awaited = false;
        for (Part part : parts) {
            if (part.isFor(startedStandIn)) {
                part.started = true;
                holds.remove(part);
                awaited |= part.session().key == start.session();
            }
        }
        if (!awaited) {
            rivals.onForeignMassCancel(start.session());
        }
    }

    private static boolean isNamed(Part part) {
        return SessionKey.number(part.call.session.key) != 0;
    }

    private boolean endsNow(Part part) {
        boolean late = context.clock().busyNs() - part.call.arrivedNs > ANSWER_LIMIT_NS
                || (part.passed && part.unrefuted == 0)
                || part.call.isRejected();
        if (!late) {
            return false;
        }
        RejectCause cause = replicas.primary() == null ? replicas.absenceCause() : RejectCause.OVERLOAD;
        part.call.giveUp(cause, cause == RejectCause.UNREACHABLE ? replicas.trySite() : null);
        sent.remove(part.number);
        holds.remove(part);
        return true;
    }

    /** Without a primary, one replica is asked whether an earlier sending has ended. */
    private void send(Part part) {
        ReplicaLink primary = replicas.primary();
        ReplicaLink to = primary != null ? primary : part.number == 0 ? replicas.source() : null;
        int epoch = primary != null ? primary.epoch : Attempt.LOOKUP;
        if (to == null
                || (to.equals(part.link) && to.generation == part.generation && epoch == part.epoch)
                || context.clock().nowNs() < part.notBeforeNs
                || to.requests.backlog() > 2L * context.settings().replicaBacklogBytes()
                || part.call.isRejected()) {
            return;
        }
        boolean takesPlace = primary != null && isNamed(part) && !part.started;
        if (takesPlace && !clearWay(part, to)) {
            return;
        }
        sent.remove(part.number);
        part.number = ++lastNumber;
        part.link = to;
        part.generation = to.generation;
        part.epoch = epoch;
        part.count(primary != null ? 1 : 0);
        sent.put(part.number, part);
        long connection = takesPlace ? rivals.announcementOf(part.session(), to) : 0;
        boolean follows = !takesPlace || holds.followsMassCancel(part.session().key, part.turn);
        to.requests.massCancel(part.number, epoch, part.call.session.key, part.call.cancel, connection, follows);
    }

    /** Returns whether it would now be sequenced in its place. Later ones that followed a refused sending must come back first. */
    private boolean clearWay(Part part, ReplicaLink primary) {
        Rivals.Verdict verdict = part.passed ? Rivals.Verdict.REFUSE : rivals.judgeUrgent(part.session(), primary);
        if (verdict == Rivals.Verdict.REFUSE) {
            part.passed = true;
            holds.remove(part);
        }
        boolean clear = verdict == Rivals.Verdict.GO
                && !router.awaitsSuccessor()
                && !holds.blocks(part.session().key, part.turn)
                && !holds.hasLaterOnItsWay(part);
        if (clear) {
            router.clearWayFor(part.session(), part.turn);
        }
        return clear;
    }

    private boolean awaitsPrimary(Part part) {
        ReplicaLink primary = replicas.primary();
        return primary != null
                && primary.equals(part.link)
                && primary.generation == part.generation
                && primary.epoch == part.epoch;
    }

    private void finish(Part part, Control.Swept swept, EventReader end) {
        sent.remove(part.number);
        holds.remove(part);
        part.call.onSwept(
                new MassCancelResult.Shard(shard, swept.sweep(), end.position, end.epoch, swept.cancelled()),
                swept.request().mark() != part.call.cancel.mark());
    }
}
