package halyard.gateway.orders;

import halyard.events.EventReader;
import halyard.gateway.base.Context;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.reports.Streams;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.Action;
import halyard.orders.Control;
import halyard.orders.Generation;
import halyard.orders.MassCancelResult;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.runtime.FairShare;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes mass cancels to one shard. Each is sent again after a reject or a takeover until its time is up, which is safe
 * because its ID is sequenced only once. It goes on if its session closes, as a client may cancel all and leave. It keeps
 * its place: the primary refuses what follows it if it refuses it, and the {@link SessionOrderQueue} keep the rest until it is sent again.
 */
final class MassCancels {

    private static final long RETRY_NS = 20_000_000;
    private static final int MAX_PENDING = 4096;
    private static final int MAX_OF_A_SESSION = 256;
    /** Its attempts' numbers count up from here, far below those of the {@link Lookups}. */
    private static final long FIRST_NUMBER = Long.MIN_VALUE;

    private final class Part implements SessionOrderQueue.MassCancel {
        final MassCancelCall call;
        final Action standIn = new Action();
        final long turn = sessionOrderQueue.nextTurn();
        /** The stream has shown its start, so where it is sent from now on no longer matters. */
        boolean started;
        /** A later connection has its session, so it is not sent again. */
        boolean passed;

        long number;
        /** Where it is waiting for an answer, if anywhere. */
        @Nullable
        ReplicaLink link;

        int reconnects;
        int epoch;
        long notBeforeNs;

        /** Its sendings that may have been sequenced. */
        int unrefuted;

        Part(MassCancelCall call) {
            this.call = call;
            call.cancel.toStandIn(call.sender.key, standIn);
        }

        @Override
        public long turn() {
            return turn;
        }

        @Override
        public Sender sender() {
            return call.sender;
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
    private final ShardRules rules;
    private final SessionOrderQueue sessionOrderQueue;
    private final Action startedStandIn = new Action();
    private final List<Part> parts = new ArrayList<>();
    private final Long2ObjectHashMap<Part> sent = new Long2ObjectHashMap<>();
    private long lastNumber = FIRST_NUMBER;
    private long nextLookNs;

    MassCancels(Context context, ShardRules rules, SessionOrderQueue sessionOrderQueue, Router router) {
        this.context = context;
        this.rules = rules;
        this.sessionOrderQueue = sessionOrderQueue;
        this.router = router;
        shard = rules.index;
        replicas = rules.replicas;
    }

    static boolean owns(long number) {
        return number < FIRST_NUMBER / 2;
    }

    boolean admits(Sender sender) {
        int free = MAX_PENDING - parts.size();
        return sender.pendingMassCancels < MAX_OF_A_SESSION
                && (parts.size() < free || FairShare.hasRoom(countOf(sender.firmId()), free));
    }

    private long countOf(int firm) {
        return parts.stream().filter(part -> part.sender().firmId() == firm).count();
    }

    void submit(MassCancelCall call) {
        var part = new Part(call);
        parts.add(part);
        if (isNamed(part)) {
            sessionOrderQueue.add(part);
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

    void onHolder(int session, long generation) {
        for (Part part : parts) {
            long own = part.call.generation;
            if (part.sender().key == session && own != Generation.NONE && own < generation && !part.started) {
                part.passed = true;
                sessionOrderQueue.remove(part);
            }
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
            onStart(start, event.position);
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

    private void onStart(Control.StartMassCancel start, long position) {
        start.request().toStandIn(start.session(), startedStandIn);
        for (Part part : parts) {
            if (part.isFor(startedStandIn)) {
                part.started = true;
                part.sender().reports().recipient.onOwnRequest(shard, part.turn, position);
                sessionOrderQueue.remove(part);
            }
        }
    }

    private static boolean isNamed(Part part) {
        return SessionKey.number(part.call.sender.key) != 0;
    }

    private boolean isDisowned(Part part) {
        var cancel = part.call.cancel;
        return !part.started && part.sender().disowns(cancel.scope().targetsAnAccount() ? cancel.target() : 0);
    }

    private boolean endsNow(Part part) {
        boolean late = context.clock().busyNs() > part.call.answerByNs
                || (part.passed && part.unrefuted == 0)
                || (isDisowned(part) && !awaitsPrimary(part))
                || part.call.isRejected();
        if (!late) {
            return false;
        }
        RejectCause cause = replicas.primary() == null ? replicas.absenceCause() : RejectCause.OVERLOAD;
        part.call.giveUp(cause, cause == RejectCause.UNREACHABLE ? replicas.trySite() : null);
        sent.remove(part.number);
        sessionOrderQueue.remove(part);
        return true;
    }

    /** Without a primary, one replica is asked whether an earlier sending has ended. */
    private void send(Part part) {
        ReplicaLink primary = replicas.primary();
        ReplicaLink to = primary != null ? primary : part.number == 0 ? replicas.source() : null;
        int epoch = primary != null ? primary.epoch : Attempt.LOOKUP;
        if (to == null
                || (to.equals(part.link) && to.reconnects == part.reconnects && epoch == part.epoch)
                || context.clock().nowNs() < part.notBeforeNs
                || to.requests.backlog() > 2L * context.settings().replicaBacklogBytes()
                || (primary != null && !part.sender().hasAccountsKnownTo(rules))
                || isDisowned(part)
                || part.call.isRejected()) {
            return;
        }
        boolean takesPlace = primary != null && isNamed(part) && !part.started;
        if (takesPlace && !clearWay(part)) {
            return;
        }
        sent.remove(part.number);
        part.number = ++lastNumber;
        part.link = to;
        part.reconnects = to.reconnects;
        part.epoch = epoch;
        part.count(primary != null ? 1 : 0);
        sent.put(part.number, part);
        boolean follows = !takesPlace || sessionOrderQueue.followsMassCancel(part.sender().key, part.turn);
        long generation = takesPlace ? part.call.generation : Generation.NONE;
        to.requests.massCancel(part.number, epoch, part.call.sender.key, part.call.cancel, generation, follows);
    }

    /** Returns whether it would now be sequenced in its place. Later ones that followed a refused sending must come back first. */
    private boolean clearWay(Part part) {
        boolean clear = !part.passed
                && !router.awaitsSuccessor()
                && !sessionOrderQueue.blocks(part.sender().key, part.turn)
                && !sessionOrderQueue.hasLaterOnItsWay(part);
        if (clear) {
            router.clearWayFor(part.sender(), part.turn);
        }
        return clear;
    }

    private boolean awaitsPrimary(Part part) {
        ReplicaLink primary = replicas.primary();
        return primary != null
                && primary.equals(part.link)
                && primary.reconnects == part.reconnects
                && primary.epoch == part.epoch;
    }

    private void finish(Part part, Control.Swept swept, EventReader end) {
        sent.remove(part.number);
        sessionOrderQueue.remove(part);
        part.call.onSwept(
                new MassCancelResult.Shard(shard, swept.sweep(), end.position, end.epoch, swept.cancelled()),
                swept.request().mark() != part.call.cancel.mark());
    }
}
