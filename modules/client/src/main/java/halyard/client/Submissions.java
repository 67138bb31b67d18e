package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/** Takes each submitted action to its final answer: sends it, and sends it again when it is rejected or in doubt. */
final class Submissions {
    private static final long FIRST_BACKOFF_NS = 4_000_000;
    private static final long MAX_BACKOFF_NS = 64_000_000;
    private static final int MAX_DOUBLINGS = 8;
    /** Lets the resumed report stream settle what it can before anything is resubmitted. */
    private static final long RESUME_GRACE_NS = 2_000_000;
    /** How long an action in doubt that may not be resubmitted waits for the report stream. */
    private static final long LISTEN_NS = 3_000_000_000L;
    // How long an action waits for room in the send window before it is rejected here.
    private static final long ORDER_HOLD_NS = 250_000_000;
    private static final long URGENT_HOLD_NS = 1_000_000_000;

    private final Loop loop;
    private final ClientSettings settings;
    private final ClientListener listener;
    private final AttemptObserver observer;
    private final IntPredicate hasCursor;
    /** The loop's own source may be slow, and make garbage. */
    private final SplittableRandom jitter;

    private final SubmissionTable table;
    /** How many wait in a lane for each account and instrument. Later actions of theirs, cancels apart, queue behind. */
    private final Long2LongCounterMap blockers = new Long2LongCounterMap(0);

    private final ArrayDeque<Submission> listening = new ArrayDeque<>();
    // Not yet sent, for want of room in the window.
    private final ArrayDeque<Submission> heldCancels = new ArrayDeque<>();
    private final ArrayDeque<Submission> heldOthers = new ArrayDeque<>();
    /** For each shard, a lane for cancels and one for the rest. Until the first logon, as if there were one shard. */
    private Lane[] lanes = {new Lane(), new Lane()};

    private int shardCount = 1;
    private @Nullable Connection connection;
    private SendWindow window = new SendWindow();
    private int firstShard;
    private long serial;
    private int queued;
    private long heldBack;

    Submissions(
            Loop loop,
            ClientSettings settings,
            ClientListener listener,
            AttemptObserver observer,
            IntPredicate hasCursor) {
        this.loop = loop;
        this.settings = settings;
        this.listener = listener;
        this.observer = observer;
        this.hasCursor = hasCursor;
        jitter = new SplittableRandom(loop.random().nextLong());
        table = new SubmissionTable(jitter.nextLong());
    }

    int size() {
        return table.size();
    }

    long heldBack() {
        return heldBack;
    }

    void reserve(int count) {
        table.reserve(Math.min(count, settings.window()));
    }

    boolean submit(Action action, long tag, boolean reused) {
        if (table.size() >= limitFor(action.kind, settings.window())) {
            return false;
        }
        Submission submission = table.open(action);
        submission.tag = tag;
        submission.serial = ++serial;
        long nowNs = loop.nanoTime();
        long patienceNs = settings.patienceNs();
        submission.expiryNs = patienceNs == ClientSettings.FOREVER ? Long.MAX_VALUE : nowNs + patienceNs;
        submission.attempts = 0;
        submission.setbacks = 0;
        submission.inDoubt = false;
        submission.reused |= reused;
        submission.lastCause = RejectCause.UNREACHABLE;
        ArrayDeque<Submission> held = action.kind == ActionKind.CANCEL ? heldCancels : heldOthers;
        if (!held.isEmpty() || !heldCancels.isEmpty() || !window.hasRoom(action.kind.isUrgent(), nowNs)) {
            submission.state = Submission.State.WAITING;
            submission.sentNs = nowNs;
            held.add(submission);
        } else if (start(submission, nowNs)) {
            return true;
        }
        heldBack++;
        loop.wake();
        return true;
    }

    static int limitFor(ActionKind kind, int window) {
        return kind == ActionKind.CANCEL ? window + window / 8 : window;
    }

    void layOut(Listing listing) {
        Lane[] unsharded = lanes;
        shardCount = listing.shardCount();
        lanes = new Lane[2 * shardCount];
        Arrays.setAll(lanes, unused -> new Lane());
        for (Lane lane : unsharded) {
            for (Submission head = lane.head(); head != null; head = lane.head()) {
                lane.removeHead();
                laneOf(head.action).add(head);
            }
        }
    }

    void onConnected(Connection connection) {
        this.connection = connection;
    }

    void onDisconnected() {
        connection = null;
        for (Submission submission : table.inState(Submission.State.IN_FLIGHT)) {
            laneOf(submission.action).onSetback(true);
            doubt(submission, RESUME_GRACE_NS);
        }
        window = new SendWindow();
    }

    /** One ack answers every submission that has been sent with its ID. */
    void onAck(Ack ack) {
        long lastSerial = serial;
        for (Submission answered = table.answeredBy(ack, lastSerial); answered != null; ) {
            long tag = answered.tag;
            boolean mayHaveTwin = answered.reused;
            if (answered.state == Submission.State.IN_FLIGHT) {
                window.onAnswered(answered, true);
            }
            if (close(answered)) {
                table.recycle(answered);
            }
            listener.onAcked(tag, ack);
            ack.repeat = true;
            answered = mayHaveTwin ? table.answeredBy(ack, lastSerial) : null;
        }
    }

    void onReject(long request, RejectCause cause, long retryAfterNs) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            reject(submission, cause, retryAfterNs);
        }
    }

    private void reject(Submission submission, RejectCause cause, long retryAfterNs) {
        observer.onReject(submission.tag, submission.action, submission.attempts, cause);
        submission.lastCause = cause;
        laneOf(submission.action).onSetback(isOutage(cause));
        endTurn(submission, false);
        if (settings.retries() != Retries.ALL && !submission.inDoubt) {
            fail(submission, Failure.rejected(cause));
            return;
        }

        if (cause == RejectCause.OVERLOAD) {
            // The lane's window sets the pace. A longer wait at its head would only leave the shard idle.
            submission.setbacks = 0;
        }
        enqueue(submission, loop.nanoTime() + backoffNs(submission, retryAfterNs));
    }

    void onInvalid(long request, String reason) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            observer.onInvalid(submission.tag, submission.action, submission.attempts, reason);
            fail(
                    submission,
                    submission.inDoubt ? new Failure(Failure.Kind.UNKNOWN, null, reason) : Failure.invalid(reason));
        }
    }

    void onUnknown(long request) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            laneOf(submission.action).onSetback(false);
            doubt(submission, backoffNs(submission, 0));
        }
    }

    long work(long nowNs) {
        window.onTurn(nowNs);
        // Room in the window goes to cancels first, to retries before new actions, and to each shard in turn.
        firstShard = (firstShard + 1) % shardCount;
        long dueNs = Math.min(drainLanes(0, nowNs), release(heldCancels, nowNs));
        dueNs = Math.min(dueNs, Math.min(drainLanes(1, nowNs), release(heldOthers, nowNs)));
        for (Submission head = listening.peek(); head != null; head = listening.peek()) {
            if (head.state != Submission.State.DONE && nowNs < head.notBeforeNs) {
                return Math.min(dueNs, head.notBeforeNs);
            }
            giveUp(listening.remove());
        }
        return dueNs;
    }

    /** Sends what waits for the window, whether there is room or not, so that nothing sent next can pass it. */
    void releaseHeld() {
        long nowNs = loop.nanoTime();
        while (!heldCancels.isEmpty() || !heldOthers.isEmpty()) {
            start((heldCancels.isEmpty() ? heldOthers : heldCancels).remove(), nowNs);
        }
    }

    /** Fails everything, after {@link #onDisconnected}. */
    void failAll() {
        heldCancels.clear();
        heldOthers.clear();
        for (Submission submission : table.inState(Submission.State.WAITING)) {
            giveUp(submission);
        }
    }

    /** When the oldest attempt that the gateway has not answered was sent, or {@link Long#MAX_VALUE}. */
    long oldestSentNs() {
        return window.oldestSentNs();
    }

    private @Nullable Submission answeredBy(long request) {
        Submission submission = table.inFlight(request);
        if (submission != null) {
            window.onAnswered(submission, false);
        }
        return submission;
    }

    /** Makes the first attempt, or returns false and leaves that to its lane. */
    private boolean start(Submission submission, long nowNs) {
        if (connection != null && hasCursor.test(shardOf(submission.action)) && !isBlocked(submission.action)) {
            send(connection, submission, nowNs);
            return true;
        }
        enqueue(submission, 0);
        return false;
    }

    /** Sends what the window has room for, and rejects what has waited too long. */
    private long release(ArrayDeque<Submission> held, long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (Submission head = held.peek(); head != null; head = held.peek()) {
            boolean urgent = head.action.kind.isUrgent();
            long limitNs = Math.min(head.expiryNs, head.sentNs + (urgent ? URGENT_HOLD_NS : ORDER_HOLD_NS));
            if (nowNs < limitNs && !window.hasRoom(urgent, nowNs)) {
                return Math.min(dueNs, limitNs);
            }
            held.remove();
            dueNs = nowNs; // It may go to a lane.
            if (nowNs < limitNs) {
                start(head, nowNs);
            } else if (head.reused) {
                enqueue(head, 0); // Only the venue can say that its ID has no outcome yet.
            } else {
                head.attempts++;
                reject(head, RejectCause.OVERLOAD, 0);
            }
        }
        return dueNs;
    }

    private long drainLanes(int kind, long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (int i = 0; queued > 0 && i < shardCount; i++) {
            int shard = (firstShard + i) % shardCount;
            dueNs = Math.min(dueNs, drain(lanes[2 * shard + kind], shard, nowNs));
        }
        return dueNs;
    }

    private long drain(Lane lane, int shard, long nowNs) {
        for (Submission head = lane.head(); head != null; head = lane.head()) {
            long expiryNs = head.expiryNs;
            boolean over = head.state == Submission.State.DONE || nowNs >= expiryNs;
            Connection open = connection;
            if (over) {
                lane.removeHead();
                queued--;
                giveUp(head);
            } else if (open == null || !hasCursor.test(shard) || !window.hasRoom(head.action.kind.isUrgent(), nowNs)) {
                return expiryNs;
            } else if (nowNs < head.notBeforeNs) {
                return Math.min(head.notBeforeNs, expiryNs);
            } else if (lane.takeTurn(nowNs)) {
                head.hasTurn = true;
                lane.removeHead();
                queued--;
                unblock(head);
                send(open, head, nowNs);
            } else {
                return Math.min(lane.nextTurnNs(nowNs), expiryNs);
            }
        }
        return Long.MAX_VALUE;
    }

    private void send(Connection to, Submission submission, long nowNs) {
        Action action = submission.action;
        boolean resubmission = submission.inDoubt || submission.reused;
        to.submit(table.newRequest(submission), action, resubmission);
        window.onSent(submission, nowNs);
        submission.state = Submission.State.IN_FLIGHT;
        observer.onAttempt(submission.tag, action, ++submission.attempts, resubmission);
    }

    private void doubt(Submission submission, long delayNs) {
        observer.onUnknown(submission.tag, submission.action, submission.attempts);
        submission.inDoubt = true;
        endTurn(submission, false);
        if (settings.retries() == Retries.NONE) {
            submission.state = Submission.State.WAITING;
            submission.notBeforeNs = loop.nanoTime() + LISTEN_NS;
            listening.add(submission);
        } else {
            enqueue(submission, loop.nanoTime() + delayNs);
        }
    }

    private static boolean isOutage(RejectCause cause) {
        return cause == RejectCause.NO_PRIMARY || cause == RejectCause.EPOCH_ENDED || cause == RejectCause.UNREACHABLE;
    }

    private long backoffNs(Submission submission, long atLeastNs) {
        long backoffNs = Math.min(MAX_BACKOFF_NS, FIRST_BACKOFF_NS << Math.min(submission.setbacks++, MAX_DOUBLINGS));
        return Math.max(atLeastNs, backoffNs / 2) + jitter.nextLong(backoffNs / 2);
    }

    private void enqueue(Submission submission, long notBeforeNs) {
        submission.state = Submission.State.WAITING;
        submission.notBeforeNs = notBeforeNs;
        laneOf(submission.action).add(submission);
        queued++;
        submission.blocks = submission.action.kind != ActionKind.CANCEL;
        if (submission.blocks) {
            blockers.incrementAndGet(ownerOf(submission.action));
        }
    }

    private boolean isBlocked(Action action) {
        return queued > 0 && action.kind != ActionKind.CANCEL && blockers.containsKey(ownerOf(action));
    }

    private void unblock(Submission submission) {
        if (submission.blocks) {
            submission.blocks = false;
            blockers.decrementAndGet(ownerOf(submission.action));
        }
    }

    /** Ends a submission that has left its queue, unless it was answered there. */
    private void giveUp(Submission submission) {
        if (submission.state != Submission.State.DONE) {
            fail(submission, submission.inDoubt ? Failure.IN_DOUBT : Failure.rejected(submission.lastCause));
        } else {
            table.recycle(submission);
        }
    }

    private void fail(Submission submission, Failure failure) {
        close(submission);
        listener.onFailed(submission.tag, submission.action, failure);
        table.recycle(submission);
    }

    /** Returns false if a queue may still hold it. */
    private boolean close(Submission submission) {
        boolean wasInFlight = submission.state == Submission.State.IN_FLIGHT;
        unblock(submission);
        endTurn(submission, true);
        table.close(submission);
        return wasInFlight;
    }

    private void endTurn(Submission submission, boolean acked) {
        if (submission.hasTurn) {
            submission.hasTurn = false;
            laneOf(submission.action).endTurn(acked);
        }
    }

    private int shardOf(Action action) {
        return Sharding.shardOf(action.instrument, shardCount);
    }

    private Lane laneOf(Action action) {
        return lanes[2 * shardOf(action) + (action.kind == ActionKind.CANCEL ? 0 : 1)];
    }

    private static long ownerOf(Action action) {
        return (long) action.account << 32 | action.instrument;
    }
}
