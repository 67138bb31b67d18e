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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's unanswered requests. They go to the core in the order that they came, each once it is known by which ID
 * the venue names its order: FIX names an order by its latest ClOrdID, and the venue by its first.
 */
final class Requests {
    private static final int MAX_WAITING = 16_384;
    private static final int MAX_UNANSWERED = 131_072;
    private static final long WAIT_LIMIT_NS = 400_000_000;

    /** Long enough for a takeover, as in the core. */
    private static final long CANCEL_WAIT_LIMIT_NS = 1_400_000_000;

    /** The core's own 1.5 s start only when a wait here is over. */
    private static final long ANSWER_LIMIT_NS = 1_600_000_000;

    private static final long NOTABLE_WAIT_NS = 100_000_000;
    private static final long LOOK_AGAIN_NS = 20_000_000;

    private final Seat seat;
    private final Session session;
    private final Orders orders;
    private final Marks marks;
    private final Refusals refusals;
    private final Action probe = new Action();
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    /** Each shard's cancels that can't go yet. The venue lets a cancel move either way, so they hold nothing else up. */
    private final List<ArrayDeque<Request>> aside = new ArrayList<>();

    /** Cancels whose lookup has failed. */
    private final ArrayDeque<Request> toLookUpAgain = new ArrayDeque<>();

    /** Sent on after a wait. */
    private final List<Request> delayed = new ArrayList<>();

    private final Long2ObjectHashMap<Request> byNumber = new Long2ObjectHashMap<>();
    /** The newest with each ID, of those that an ack answers. */
    private final Map<Name, Request> byName = new HashMap<>();

    /** The newest with each ID, of those that are invalid. */
    private final Map<Name, Request> invalidByName = new HashMap<>();

    private final OpenIds<Request> byId;

    private int waitingCount;
    private int invalidCount;
    private long lookAgainNs;

    Requests(Seat seat, Session session, Orders orders, Marks marks, Refusals refusals) {
        this.seat = seat;
        this.session = session;
        this.orders = orders;
        this.marks = marks;
        this.refusals = refusals;
        byId = seat.server().memory.newOpenIds();
        probe.kind = ActionKind.CANCEL;
        for (int shard = 0; shard < seat.shardCount(); shard++) {
            aside.add(new ArrayDeque<>());
        }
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

    void add(Request request, long arrivedNs) {
        // Orders leave half of the room to cancels.
        int share = request.action.kind.isUrgent() || request.massCancel != null ? 1 : 2;
        if (waitingCount >= MAX_WAITING / share || byNumber.size() >= MAX_UNANSWERED / share) {
            refusals.retry(request, RejectCause.OVERLOAD, Refusals.RETRY_AFTER_MS, null);
            return;
        }
        request.arrivedNs = arrivedNs;
        byNumber.put(request.number, request);
        Request invalid = invalidCount == 0 ? null : invalidByName.get(nameOf(request.action, request.action.clientId));
        if (invalid != null && invalid.number < request.number && request.isAction()) {
            request.after = List.of(invalid);
        }
        if (isFromBeforeLogon(request) && request.isAction()) {
            lookUp(request);
        } else if (request.namedId != null) {
            resolve(request, request.namedId);
        }
        boolean stepsAside = request.isCancel()
                && request.follows == null
                && (request.awaitsLookup || !marks.of(request.action.instrument).isStarted());
        (stepsAside ? aside.get(seat.shardOf(request.action.instrument)) : waiting).add(request);
        waitingCount++;
        if (request.isAction()) {
            Name name = nameOf(request.action, request.action.clientId);
            request.byId = request.isCancel() ? null : byId.add(name.id, name, request);
            byName.merge(name, request, (older, newer) -> {
                newer.twin = older;
                return newer;
            });
        }
        if (release()) {
            seat.stir().run();
        }
    }

    /** Counts an invalid request as unanswered, without sending it on. Returns false if it was rejected instead. */
    boolean setAside(Request request) {
        if (invalidCount >= MAX_WAITING) {
            refusals.retry(request, RejectCause.OVERLOAD, Refusals.RETRY_AFTER_MS, null);
            return false;
        }
        request.arrivedNs = seat.core().awakeNs();
        Stream<Request> sharingAnId = Stream.of(request.action.clientId, request.namedId)
                .filter(Objects::nonNull)
                .map(id -> byName.get(nameOf(request.action, id)));
        request.after = Stream.concat(sharingAnId, Stream.ofNullable(namedElsewhere(request)))
                .filter(Objects::nonNull)
                .toList();
        byNumber.put(request.number, request);
        invalidByName.put(nameOf(request.action, request.action.clientId), request);
        invalidCount++;
        delayed.add(request);
        return true;
    }

    boolean isUnanswered(Request request) {
        return byNumber.containsKey(request.number);
    }

    boolean awaitsEarlier(Request request) {
        return !request.after.isEmpty() && request.after.stream().anyMatch(this::isUnanswered);
    }

    /** Sends on what need not wait any longer. Returns whether any still do. */
    boolean release() {
        if (!toLookUpAgain.isEmpty() && seat.core().awakeNs() >= lookAgainNs) {
            lookAgainNs = seat.core().awakeNs() + LOOK_AGAIN_NS;
            for (int count = toLookUpAgain.size(); count > 0; count--) {
                Request request = toLookUpAgain.remove();
                if (seat.core().awakeNs() - request.arrivedNs < CANCEL_WAIT_LIMIT_NS) {
                    lookUp(request);
                }
            }
        }
        for (int shard = 0; shard < aside.size(); shard++) {
            release(aside.get(shard));
        }
        release(waiting);
        return waitingCount > 0;
    }

    /** Keeps the promise of an answer within 2 s for requests that spent part of that here. */
    void answerOverdue() {
        delayed.removeIf(request -> {
            boolean overdue = seat.core().awakeNs() - request.arrivedNs > ANSWER_LIMIT_NS;
            if (overdue && take(request.number) != null) {
                refusals.inDoubt(request);
            }
            return !byNumber.containsKey(request.number);
        });
    }

    private void release(ArrayDeque<Request> queue) {
        for (Request request = queue.peek(); request != null; request = queue.peek()) {
            if (request.massCancel == null && mustWait(request)) {
                return;
            }
            queue.remove();
            waitingCount--;
            if (byNumber.containsKey(request.number)) {
                send(request);
            }
        }
    }

    /** Forgets a request that is being answered. Null if it has been already. */
    @Nullable
    Request take(long number) {
        Request request = byNumber.remove(number);
        if (request == null) {
            return null;
        }
        byId.remove(request.byId);
        request.byId = null;
        request.perhapsMeant = null;
        marks.onAnswer(request.action.instrument);
        if (request.flaw != null) {
            invalidByName.remove(nameOf(request.action, request.action.clientId), request);
            invalidCount--;
        } else if (request.isAction()) {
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
        int index = seat.shardOf(request.action.instrument);
        boolean hopeless = !shard.isStarted() && !seat.core().canReach(index);
        boolean unresolved = request.awaitsLookup || (request.follows != null && request.follows.awaitsLookup);
        // "No such order" would be taken for the end of one whose own shard is just slower to answer.
        Request meant = request.missing ? request.perhapsMeant : null;
        boolean premature = meant != null && isUnanswered(meant);
        boolean ready = !unresolved && !premature && !awaitsEarlier(request) && shard.takesRequests();
        long waitedNs = seat.core().awakeNs() - request.arrivedNs;
        boolean held = request.isCancel()
                && request.follows == null
                && (unresolved || !shard.isStarted())
                && waitedNs < CANCEL_WAIT_LIMIT_NS;
        if (held || (!ready && !hopeless && waitedNs < WAIT_LIMIT_NS)) {
            return true;
        }
        if (request.follows != null) {
            request.action.refId.set(request.follows.firstId());
            request.failure = request.follows.failure;
            request.follows = null;
        }
        if (unresolved || !shard.isStarted()) {
            // Only the primary can end either wait, and it answers lookups under overload too.
            request.failure =
                    Objects.requireNonNullElse(request.failure, seat.core().absenceCause(index));
        } else if (meant != null && premature) {
            request.failure = seat.core().absenceCause(seat.shardOf(meant.action.instrument));
        }
        return false;
    }

    /** It may have had a reject that the client has acted on, so it is never sequenced now. */
    private boolean isFromBeforeLogon(Request request) {
        return seat.logon().follows(request.number, request.type);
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
            request.perhapsMeant = namedElsewhere(request);
            lookUp(request);
        }
    }

    private @Nullable Request namedElsewhere(Request request) {
        Action action = request.action;
        return request.namedId == null ? null : byId.elsewhere(action.account, action.instrument, request.namedId);
    }

    private void lookUp(Request request) {
        boolean seeksItself = isFromBeforeLogon(request) && request.isAction();
        ClientId id = seeksItself ? request.action.clientId : Objects.requireNonNull(request.namedId);
        probe.account = request.action.account;
        probe.instrument = request.action.instrument;
        probe.clientId.set(id);
        probe.refId.set(id);
        request.awaitsLookup = true;
        var listener = new Lookup() {
            @Override
            public void onFound(EventReader event) {
                if (event.action.hasRef() && request.namedId != null) {
                    request.action.refId.set(event.action.refId);
                }
                end(null);
            }

            @Override
            public void onMissing() {
                request.missing = true;
                end(null);
            }

            @Override
            public void onFailed(RejectCause cause) {
                if (request.isCancel()) {
                    request.failure = cause;
                    toLookUpAgain.add(request);
                } else {
                    end(cause);
                }
            }

            private void end(@Nullable RejectCause failure) {
                request.failure = failure;
                request.awaitsLookup = false;
                seat.stir().run();
            }
        };
        if (seeksItself) {
            session.lookUp(probe, listener);
        } else {
            session.lookUpOrder(probe, () -> listener.end(null), listener);
        }
    }

    private void send(Request request) {
        Action action = request.action;
        if (seat.core().awakeNs() - request.arrivedNs > NOTABLE_WAIT_NS) {
            delayed.add(request);
        }
        if (request.failure != null) {
            take(request.number);
            refusals.retry(request, request.failure, Refusals.RETRY_AFTER_MS, null);
        } else if ((request.missing || request.massCancel != null) && isFromBeforeLogon(request)) {
            take(request.number);
            refusals.inDoubt(request);
        } else if (request.massCancel != null) {
            session.massCancel(request.number, request.massCancel);
        } else if (request.type == MsgType.STATUS_REQUEST) {
            session.queryOrder(request.number, action.account, action.instrument, action.refId);
        } else {
            session.submit(request.number, action, request.resubmission, request.expiresNs);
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
