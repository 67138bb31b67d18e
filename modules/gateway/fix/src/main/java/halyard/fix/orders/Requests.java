package halyard.fix.orders;

import halyard.events.EventReader;
import halyard.fix.reports.OrderQueries;
import halyard.fix.reports.Orders;
import halyard.fix.resume.Marks;
import halyard.fix.resume.ShardCursor;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.MsgType;
import halyard.gateway.orders.Lookup;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a session's requests to the core in the order that they came, each once its shard and its checks let it go. */
public final class Requests {
    private static final int MAX_WAITING = 16_384;
    private static final int MAX_UNANSWERED = 131_072;
    private static final long WAIT_LIMIT_NS = 400_000_000;

    /** A held cancel is rejected this long before its deadline, at which it would be called in doubt. */
    private static final long LAST_CALL_NS = 100_000_000;

    private static final long LOOK_AGAIN_NS = 20_000_000;

    private final SessionContext context;
    private final Session session;
    private final Marks marks;
    private final Refusals refusals;
    private final OpenRequests open;
    private final TermsCheck termsCheck;
    /** Takes over a request that has turned out to have a flaw. */
    private final Consumer<Request> onInvalid;

    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    /** Each shard's cancels that can't go yet. The venue lets a cancel move either way, so they hold nothing else up. */
    private final List<ArrayDeque<Request>> aside = new ArrayList<>();

    /** Those that ask for an order's state, which need no place among the actions. */
    private final ArrayDeque<Request> questions = new ArrayDeque<>();

    /** Cancels from before the logon that wait for a lookup, which is made again if it fails. */
    private final ArrayDeque<Request> unresolvedCancels = new ArrayDeque<>();

    private final ArrayDeque<Request> leftToReplay = new ArrayDeque<>();

    /** Those that the core will not answer by their deadlines, since it has not got them or is done with them. */
    private final List<Request> delayed = new ArrayList<>();

    private int waitingCount;
    private long lookAgainNs;

    Requests(
            SessionContext context,
            Session session,
            Orders orders,
            OpenRequests open,
            Marks marks,
            Refusals refusals,
            OrderQueries queries,
            Consumer<Request> onInvalid) {
        this.onInvalid = onInvalid;
        termsCheck = new TermsCheck(context, session, orders, queries, open::newest);
        this.context = context;
        this.session = session;
        this.marks = marks;
        this.refusals = refusals;
        this.open = open;
        for (int shard = 0; shard < context.shardCount(); shard++) {
            aside.add(new ArrayDeque<>());
        }
    }

    public boolean isEmpty() {
        return open.size() == 0;
    }

    public long firstUnanswered(long nextNumber) {
        return open.firstNumber(nextNumber);
    }

    void add(Request request, long arrivedNs) {
        if (request.flaw != null) {
            onInvalid.accept(request);
            return;
        }
        // Orders leave half of the room to cancels.
        int share = request.action.kind.isUrgent()
                        || request.massCancel != null
                        || request.type == MsgType.QUOTE_CANCEL
                        || request.type == MsgType.RISK_CHANGE
                ? 1
                : 2;
        if (waitingCount >= MAX_WAITING / share || open.size() >= MAX_UNANSWERED / share) {
            refusals.turnAway(request, RejectCause.OVERLOAD);
            return;
        }
        request.arrivedNs = arrivedNs;
        open.add(request);
        if (request.isQuestion()) {
            request.after = open.sharingAnId(request);
            askAboutOrder(request);
        } else if (request.isAction()) {
            addAction(request);
        } else {
            enqueue(waiting, request);
        }
        if (release()) {
            context.stir().run();
        }
    }

    /** Has the state of the order that an unanswered request names come to {@link OrderEntry#onOrderStatus}. */
    void askAboutOrder(Request request) {
        enqueue(questions, request);
        context.stir().run();
    }

    /** Leaves the requests with an action's ID to its report in the stream, which has yet to reach this position. */
    void leaveToReplay(Action acked, long position) {
        for (Request request = open.newest(acked, acked.clientId); request != null; request = request.twin) {
            if (request.released && request.reportAt == 0) {
                request.reportAt = position;
                leftToReplay.add(request);
                delayed.add(request);
            }
        }
        context.stir().run();
    }

    /** Counts an invalid request as unanswered, without sending it on. Returns false if it was rejected instead. */
    boolean setAside(Request request) {
        if (open.invalidCount() >= MAX_WAITING) {
            refusals.turnAway(request, RejectCause.OVERLOAD);
            return false;
        }
        request.arrivedNs = context.core().awakeNs();
        request.after = open.sharingAnId(request);
        open.add(request);
        delayed.add(request);
        return true;
    }

    /** Counts a request as unanswered until the caller takes it, which must be by its deadline. */
    void keepOpen(Request request) {
        open.add(request);
    }

    boolean isUnanswered(Request request) {
        return open.has(request);
    }

    boolean awaitsEarlier(Request request) {
        return !request.after.isEmpty() && request.after.stream().anyMatch(this::isUnanswered);
    }

    /** Sends on what need not wait any longer. Returns whether any still do. */
    boolean release() {
        if (!unresolvedCancels.isEmpty() && context.core().awakeNs() >= lookAgainNs) {
            lookAgainNs = context.core().awakeNs() + LOOK_AGAIN_NS;
            unresolvedCancels.removeIf(cancel -> cancel.released || !cancel.isUnresolved());
            unresolvedCancels.stream().filter(cancel -> cancel.failure != null).forEach(this::lookUpOwnId);
        }
        for (int shard = 0; shard < aside.size() && waitingCount > waiting.size() + questions.size(); shard++) {
            release(aside.get(shard));
        }
        release(waiting);
        release(questions);
        repeatWhatTheReplayPassed();
        return waitingCount > 0 || !leftToReplay.isEmpty();
    }

    public void answerOverdue() {
        delayed.removeIf(request -> {
            boolean overdue = context.loop().nanoTime() > request.deadline.answerByNs();
            if (overdue && take(request.number) != null) {
                refusals.inDoubt(request);
            }
            return !open.has(request);
        });
    }

    /** It is in doubt at its deadline, even if the core has nothing more to say of it. */
    void watchDeadline(Request request) {
        delayed.add(request);
    }

    /** The core has no more answers for the requests with an action's ID, and its ack has to wait. */
    void onAckHeld(Action acked) {
        for (Request request = open.newest(acked, acked.clientId); request != null; request = request.twin) {
            delayed.add(request);
        }
    }

    private void release(ArrayDeque<Request> queue) {
        for (Request request = queue.peek(); request != null; request = queue.peek()) {
            if (request.body != null
                    ? request.body.isEarly() && context.core().awakeNs() - request.arrivedNs < WAIT_LIMIT_NS
                    : request.massCancel == null && mustWait(request)) {
                return;
            }
            queue.remove();
            waitingCount--;
            request.released = true;
            if (open.has(request)) {
                send(request);
            }
        }
    }

    /** Forgets a request that is being answered. Null if it has been already. */
    @Nullable
    Request take(long number) {
        Request request = open.remove(number);
        if (request != null) {
            marks.onAnswer(request.action.instrument);
        }
        return request;
    }

    /** The same, for the oldest request with an acked action's ID. One that has gone to the core comes first. */
    @Nullable
    Request take(Action acked) {
        Request newest = open.newest(acked, acked.clientId);
        Request answered = newest;
        for (Request twin = newest; twin != null && answered != null; twin = twin.twin) {
            answered = twin.released || !answered.released ? twin : answered;
        }
        // The ack may be that of another's attempt, and the core then has no second answer for that one.
        for (Request twin = newest; twin != null && !twin.equals(answered); twin = twin.twin) {
            delayed.add(twin);
        }
        return answered == null ? null : take(answered.number);
    }

    private void addAction(Request request) {
        Action action = request.action;
        Request invalid = open.invalidBefore(request);
        if (invalid != null) {
            request.after = List.of(invalid);
        }
        if (isFromBeforeLogon(request)) {
            request.terms = null;
            lookUpOwnId(request);
        } else if (request.naming != null) {
            termsCheck.begin(request, request.naming);
        }
        if (request.isCancel()
                && (request.isUnresolved() || !marks.of(action.instrument).isStarted())) {
            request.follows = request.namedId == null ? null : open.newest(action, request.namedId);
            unresolvedCancels.add(request);
            enqueue(aside.get(context.shardOf(action.instrument)), request);
        } else {
            enqueue(waiting, request);
        }
        open.addOwnId(request);
    }

    /** For a request that is not to be sequenced now. If it was before, its ack has the first ID. */
    private void lookUpOwnId(Request request) {
        request.awaitsLookup = true;
        request.failure = null;
        session.lookUp(Lookup.probe(request.action, request.action.clientId), new Lookup() {
            @Override
            public void onFound(EventReader event) {
                if (event.action.hasRef() && request.namedId != null) {
                    request.action.refId.set(event.action.refId);
                }
                end();
            }

            @Override
            public void onMissing() {
                request.missing = true;
                end();
            }

            @Override
            public void onFailed(RejectCause cause) {
                request.failure = cause;
            }

            private void end() {
                request.awaitsLookup = false;
                context.stir().run();
            }
        });
    }

    private void enqueue(ArrayDeque<Request> queue, Request request) {
        queue.add(request);
        waitingCount++;
    }

    /** When it need not, it may go or has its failure. */
    private boolean mustWait(Request request) {
        ShardCursor shard = marks.of(request.action.instrument);
        int index = context.shardOf(request.action.instrument);
        boolean unresolved = request.isUnresolved();
        boolean hopeless = (unresolved && request.failure != null)
                || (!shard.isStarted() && !context.core().canReach(index));
        boolean early = awaitsEarlier(request);
        boolean ready = !unresolved && !early && shard.takesRequests();
        long waitedNs = context.core().awakeNs() - request.arrivedNs;
        Request follows = request.follows;
        boolean held = request.isCancel()
                && (unresolved || !shard.isStarted() || (follows != null && !follows.released))
                && context.loop().nanoTime() < request.deadline.answerByNs() - LAST_CALL_NS;
        if (held || (!ready && !hopeless && waitedNs < WAIT_LIMIT_NS)) {
            return true;
        }
        request.follows = null;
        if (unresolved && shard.isStarted() && request.resubmission && !request.isCancel()) {
            // The core never sequences it now, and still looks for its first outcome.
            request.failure = null;
            request.deadline.expire();
        } else if (unresolved || !shard.isStarted() || (early && request.isQuestion())) {
            // Only the primary can end these waits, and it answers lookups under overload too.
            request.failure =
                    Objects.requireNonNullElse(request.failure, context.core().absenceCause(index));
        }
        return false;
    }

    /** It may have had a reject that the client has acted on, so it is never sequenced now. */
    private boolean isFromBeforeLogon(Request request) {
        return context.logon().follows(request.number, request.type);
    }

    /** The stream's report answers one request. Another with its ID can now have a repeat, which passes nothing. */
    private void repeatWhatTheReplayPassed() {
        for (Request request = leftToReplay.peek(); request != null; request = leftToReplay.peek()) {
            boolean unanswered = isUnanswered(request);
            ShardCursor shard = marks.of(request.action.instrument);
            if (unanswered && (!shard.hasPassed(request.reportAt) || shard.owesUpTo(request.reportAt))) {
                return;
            }
            leftToReplay.remove();
            if (unanswered) {
                session.submit(request.number, request.action, true, request.deadline);
            }
        }
    }

    private void send(Request request) {
        if (request.body != null) {
            request.body.send();
        } else if (request.failure != null) {
            take(request.number);
            refusals.turnAway(request, request.failure);
        } else if ((request.missing || request.massCancel != null) && isFromBeforeLogon(request)) {
            take(request.number);
            refusals.inDoubt(request);
        } else if (request.misfit != null) {
            take(request.number);
            onInvalid.accept(request.asInvalid(request.misfit));
        } else if (request.massCancel != null) {
            session.massCancel(request.number, request.massCancel, request.deadline);
        } else {
            sendByName(request);
        }
    }

    private void sendByName(Request request) {
        Action action = request.action;
        if (request.isQuestion()) {
            session.queries.order(
                    request.number,
                    action.account,
                    action.instrument,
                    Objects.requireNonNull(request.naming),
                    request.deadline);
        } else if (!action.hasRef() && marks.of(action.instrument).isReplaying()) {
            // It would be live and unreported for as long as the replay takes. A resubmission still gets its outcome.
            session.submit(request.number, action, request.resubmission, request.deadline.expire());
        } else if (isFromBeforeLogon(request)) {
            session.submit(request.number, action, request.resubmission, request.deadline); // It is a repeat.
        } else {
            session.submit(request.number, action, request.resubmission, request.deadline, request.naming);
        }
    }
}
