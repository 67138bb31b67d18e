package halyard.fix;

import halyard.events.EventReader;
import halyard.fix.wire.MsgType;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's unanswered requests. They go to the core in the order that they came, each once it is known by which ID
 * the venue names its order: FIX names an order by its latest ClOrdID, and the venue by its first.
 */
final class Requests {
    private static final int MAX_WAITING = 16_384;
    private static final int MAX_UNANSWERED = 131_072;
    /** With the core's own 1.5 s, this keeps the promise of an answer within 2 s. */
    private static final long WAIT_LIMIT_NS = 400_000_000;

    private final Seat seat;
    private final Session session;
    private final Orders orders;
    private final Marks marks;
    private final Refusals refusals;
    private final Action probe = new Action();
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    /** Cancels that needed a lookup. The venue lets a cancel move either way, so they hold nothing else up. */
    private final ArrayDeque<Request> aside = new ArrayDeque<>();

    private final Long2ObjectHashMap<Request> byNumber = new Long2ObjectHashMap<>();
    /** The newest with each ID, of those that an ack answers. */
    private final Map<Name, Request> byName = new HashMap<>();

    Requests(Seat seat, Session session, Orders orders, Marks marks, Refusals refusals) {
        this.seat = seat;
        this.session = session;
        this.orders = orders;
        this.marks = marks;
        this.refusals = refusals;
        probe.kind = ActionKind.CANCEL;
    }

    boolean isEmpty() {
        return byNumber.isEmpty();
    }

    long firstUnanswered(long nextNumber) {
        long first = nextNumber;
        for (Request request : byNumber.values()) {
            first = Math.min(first, request.number);
        }
        return first;
    }

    void add(Request request) {
        // Orders leave half of the room to cancels.
        int share = request.action.kind.isUrgent() || request.massCancel != null ? 1 : 2;
        if (waiting.size() + aside.size() >= MAX_WAITING / share || byNumber.size() >= MAX_UNANSWERED / share) {
            refusals.retry(request, RejectCause.OVERLOAD, Refusals.RETRY_AFTER_MS, null);
            return;
        }
        request.arrivedNs = seat.core().awakeNs();
        byNumber.put(request.number, request);
        if (isFromBeforeLogon(request) && request.isAction()) {
            lookUp(request, request.action.clientId);
        } else if (request.namedId != null) {
            resolve(request, request.namedId);
        }
        (request.awaitsLookup && request.action.kind == ActionKind.CANCEL ? aside : waiting).add(request);
        if (request.isAction()) {
            byName.merge(nameOf(request.action, request.action.clientId), request, (older, newer) -> {
                newer.twin = older;
                return newer;
            });
        }
        if (release()) {
            seat.stir().run();
        }
    }

    /** Sends on what need not wait any longer. Returns whether any still do. */
    boolean release() {
        boolean cancelsWait = release(aside);
        return release(waiting) || cancelsWait;
    }

    private boolean release(ArrayDeque<Request> queue) {
        for (Request request = queue.peek(); request != null; request = queue.peek()) {
            if (request.massCancel == null && mustWait(request)) {
                return true;
            }
            queue.remove();
            if (byNumber.containsKey(request.number)) {
                send(request);
            }
        }
        return false;
    }

    /** Forgets a request that is being answered. Null if it has been already. */
    @Nullable
    Request take(long number) {
        Request request = byNumber.remove(number);
        if (request == null) {
            return null;
        }
        marks.onAnswer(request.action.instrument);
        if (request.isAction()) {
            byName.computeIfPresent(
                    nameOf(request.action, request.action.clientId), (name, newest) -> without(request, newest));
        }
        return request;
    }

    /** The same, for the oldest request with an acked action's ID. */
    @Nullable
    Request take(Action acked) {
        Request request = byName.get(nameOf(acked, acked.clientId));
        while (request != null && request.twin != null) {
            request = request.twin;
        }
        return request == null ? null : take(request.number);
    }

    /** When it need not, its order's first ID or its failure is known. */
    private boolean mustWait(Request request) {
        Progress shard = marks.of(request.action.instrument);
        boolean hopeless = !shard.isStarted() && !seat.core().canReach(seat.shardOf(request.action.instrument));
        boolean unresolved = request.awaitsLookup || (request.follows != null && request.follows.awaitsLookup);
        boolean ready = !unresolved && shard.takesRequests();
        if (!ready && !hopeless && seat.core().awakeNs() - request.arrivedNs < WAIT_LIMIT_NS) {
            return true;
        }
        if (request.follows != null) {
            request.action.refId.set(request.follows.firstId());
            request.failure = request.follows.failure;
            request.follows = null;
        }
        if (unresolved || !shard.isStarted()) {
            request.failure = hopeless ? RejectCause.NO_PRIMARY : RejectCause.OVERLOAD;
        }
        return false;
    }

    /** It may have had a reject that the client has acted on, so it is never sequenced now. */
    private boolean isFromBeforeLogon(Request request) {
        return request.number < seat.logon().number() && request.type != MsgType.STATUS_REQUEST;
    }

    private void resolve(Request request, ClientId namedId) {
        request.action.refId.set(namedId);
        Name name = nameOf(request.action, namedId);
        Order order = orders.anyNamed(name);
        if (order != null) {
            request.action.refId.set(order.name.id);
            return;
        }
        request.follows = byName.get(name);
        if (request.follows == null) {
            lookUp(request, namedId);
        }
    }

    private void lookUp(Request request, ClientId id) {
        probe.account = request.action.account;
        probe.instrument = request.action.instrument;
        probe.clientId.set(id);
        probe.refId.set(id);
        request.awaitsLookup = true;
        session.lookUp(probe, new Lookup() {
            @Override
            public void onFound(EventReader event) {
                if (event.action.hasRef() && request.namedId != null) {
                    request.action.refId.set(event.action.refId);
                }
                done();
            }

            @Override
            public void onMissing() {
                request.missing = true;
                done();
            }

            @Override
            public void onFailed(RejectCause cause) {
                request.failure = cause;
                done();
            }

            private void done() {
                request.awaitsLookup = false;
                seat.stir().run();
            }
        });
    }

    private void send(Request request) {
        Action action = request.action;
        if (request.failure != null) {
            take(request.number);
            refusals.retry(request, request.failure, Refusals.RETRY_AFTER_MS, null);
        } else if (request.missing && isFromBeforeLogon(request)) {
            take(request.number);
            refusals.lostWithConnection(request);
        } else if (request.massCancel != null && isFromBeforeLogon(request)) {
            take(request.number);
            refusals.inDoubt(request);
        } else if (request.massCancel != null) {
            session.massCancel(request.number, request.massCancel);
        } else if (request.type == MsgType.STATUS_REQUEST) {
            session.queryOrder(request.number, action.account, action.instrument, action.refId);
        } else {
            session.submit(request.number, action, request.resubmission);
        }
    }

    private Name nameOf(Action action, ClientId id) {
        return seat.server().memory.name(action.account, action.instrument, id);
    }

    private static @Nullable Request without(Request gone, Request newest) {
        if (gone.equals(newest)) {
            return gone.twin;
        }
        for (Request at = newest; at != null; at = at.twin) {
            at.twin = gone.equals(at.twin) ? gone.twin : at.twin;
        }
        return newest;
    }
}
