package halyard.client;

import halyard.client.Submission.State;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each submitted action to one answer within the patience. An action leaves at once or is rejected: the gateway has
 * the only queue. Only what {@link Retries} names is sent again, and only as its shard's {@link CallOrder} allows.
 */
final class Submissions {
    /** A cancel waits for a move to the next gateway. When that takes longer, its caller should know. */
    private static final long LONGEST_MOVE_NS = 1_000_000_000;

    private static final long SWEEP_INTERVAL_NS = 10_000_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Comparator<Submission> BY_TIME_DUE = Comparator.<Submission>comparingLong(
                    submission -> submission.notBeforeNs)
            .thenComparingLong(submission -> submission.serial);

    private final Loop loop;
    private final ClientSettings settings;
    private final Patience patience;
    private final ClientListener listener;
    private final AttemptObserver observer;
    private final IntPredicate maySendFor;
    private final LongSupplier requests;
    private final SavePoints savePoints;
    private final SubmissionTable table;
    private final Rejects rejects = new Rejects();
    /** Rejected in the next turn, so that no callback runs inside {@code submit}. */
    private final ArrayDeque<Submission> unsendable = new ArrayDeque<>();
    /** Cancels to be sent again, and passed actions in doubt, which end unless a report settles them first. */
    private final PriorityQueue<Submission> delayed = new PriorityQueue<>(BY_TIME_DUE);

    private final Overtaking overtaking;
    private final AttemptTags attemptTags;

    /** By shard. Until the first logon, one stands for all. */
    private Lane[] lanes;

    private boolean sharesSession;
    private @Nullable Connection connection;
    /** When a move will have taken too long, if the client is in the middle of one. */
    private long strandedNs;

    private boolean hasNews;
    private int overdue;
    private long nextSweepNs;

    /** {@code maySendFor} says whether an instrument's actions may leave now, and {@code requests} numbers the barriers. */
    Submissions(
            Loop loop,
            ClientSettings settings,
            Patience patience,
            ClientListener listener,
            AttemptObserver observer,
            IntPredicate maySendFor,
            LongSupplier requests,
            SavePoints savePoints) {
        this.loop = loop;
        this.settings = settings;
        this.patience = patience;
        this.listener = listener;
        this.observer = observer;
        this.maySendFor = maySendFor;
        this.requests = requests;
        this.savePoints = savePoints;
        long seed = loop.random().nextLong();
        table = new SubmissionTable(seed);
        attemptTags = new AttemptTags(seed);
        overtaking = new Overtaking(settings.session());
        lanes = new Lane[] {new Lane(new Barrier(0, requests))};
        strandedNs = loop.nanoTime() + LONGEST_MOVE_NS;
    }

    Overtaking overtaking() {
        return overtaking;
    }

    /** Those whose callers have had no answer. */
    int size() {
        return table.size() - overdue;
    }

    /** Whether a submission has not left at once since the last turn. */
    boolean hasNews() {
        return hasNews;
    }

    void reserve(int count) {
        table.reserve(Math.min(count, settings.window()));
    }

    void shareSession() {
        sharesSession = true;
    }

    void layOut(int shardCount) {
        lanes = new Lane[shardCount];
        Arrays.setAll(lanes, shard -> new Lane(new Barrier(shard, requests)));
        table.all().forEach(early -> early.moveTo(laneOf(early.action.instrument)));
    }

    boolean submit(Action action, long tag, boolean reused, long submittedNs, long deadlineNs, long nowNs) {
        if (table.size() >= limitFor(action.kind, settings.window())) {
            return false;
        }
        Submission submission = table.open(action);
        submission.lane = laneOf(action.instrument);
        submission.tag = tag;
        submission.serial = overtaking.nextSerial();
        submission.action.attemptTag = attemptTags.next();
        submission.submittedNs = submittedNs;
        submission.deadlineNs = switch (action.kind) {
            case CANCEL -> NEVER;
            case REDUCE -> submittedNs + settings.orderLifeNs(); // It can't enter the market, so a retry starts afresh.
            case NEW, REPLACE -> deadlineNs;
        };
        submission.attempts = 0;
        submission.wasSent = false;
        submission.hadGeneration = false;
        submission.inDoubt = false;
        submission.reused |= reused;
        submission.lastReject = Failure.NO_GATEWAY;
        if (yieldsToTheLine(submission) || !trySend(submission, nowNs)) {
            if (settings.retries() == Retries.ALL && CallOrder.takesPart(submission)) {
                submission.notBeforeNs = nowNs;
                submission.become(State.IN_LINE);
            } else {
                submission.become(State.QUEUED);
                unsendable.add(submission);
            }
            hasNews = true;
            loop.wake();
        }
        return true;
    }

    static int limitFor(ActionKind kind, int window) {
        return kind == ActionKind.CANCEL ? window + window / 8 : window;
    }

    void onConnected(Connection connection) {
        this.connection = connection;
        strandedNs = NEVER;
    }

    void onDisconnected() {
        connection = null;
        long nowNs = loop.nanoTime();
        strandedNs = nowNs + LONGEST_MOVE_NS;
        for (Lane lane : lanes) {
            lane.barrier.reset();
            lane.ownAcks.onDisconnected();
        }
        for (Submission open : table.all()) {
            boolean wasInFlight = open.state == State.IN_FLIGHT;
            if (wasInFlight && !dropIfOverdue(open)) {
                doubt(open);
                resendAt(open, nowNs);
            }
            boolean awaitsWord = open.state == State.IN_LINE || open.state == State.LISTENING;
            if (awaitsWord && open.inDoubt && CallOrder.takesPart(open) && !sharesSession) {
                open.become(State.LEFT_BEHIND);
            }
        }
        if (sharesSession) {
            retireSuperseded(nowNs);
        }
    }

    /** One ack answers every submission with its ID, but for those that are sure of an answer of their own. */
    void onAck(Ack ack) {
        long lastSerial = overtaking.lastSerial();
        boolean isGatewaysRepeat = ack.repeat;
        boolean isSaidUsed = ack.repeat || ack.isEarlier;
        OwnAcks ownAcks = laneOf(ack.instrument).ownAcks;
        ownAcks.onAnyAck(ack);
        for (Submission answered = table.answeredBy(ack, Long.MIN_VALUE, lastSerial); answered != null; ) {
            long serial = answered.serial;
            boolean mayHaveTwin = answered.reused;
            boolean awaitsItsOwn = ack.namesAnother(answered.request)
                    && !answered.inDoubt
                    && answered.state == State.IN_FLIGHT
                    && (ack.reportNumber == 0 || ack.attemptTag != answered.action.attemptTag);
            if (!awaitsItsOwn && answered.state != State.HELD && !dropIfOverdue(answered)) {
                OwnAcks.Verdict verdict = !isGatewaysRepeat && ack.request == answered.request && answered.wasSent
                        ? OwnAcks.Verdict.OWN
                        : ownAcks.judge(answered, ack, isSaidUsed);
                if (verdict == OwnAcks.Verdict.UNDECIDED) {
                    hold(answered, ack);
                } else {
                    acknowledge(answered, ack, verdict == OwnAcks.Verdict.REPEAT);
                }
                isSaidUsed = true;
            }
            answered = mayHaveTwin ? table.answeredBy(ack, serial, lastSerial) : null;
        }
    }

    /** Each action that an earlier connection left on the shard has now had its ack, or can never be sequenced. */
    void onBarrierPassed(long request, int shard, long programPosition) {
        Lane lane = Wire.ofShard(lanes, shard);
        if (!lane.barrier.hasRequest(request)) {
            return;
        }
        lane.barrier.reset();
        lane.ownAcks.onBarrierPassed(programPosition);
        for (Submission open : lane.needsBarrier() ? table.all() : List.<Submission>of()) {
            if (open.lane.equals(lane) && open.state == State.HELD) {
                release(open);
            } else if (open.lane.equals(lane) && open.state == State.LEFT_BEHIND) {
                disprove(open);
            }
        }
    }

    void onBarrierRejected(long request, int retryAfterMs) {
        for (Lane lane : lanes) {
            if (lane.barrier.hasRequest(request)) {
                lane.barrier.onRejected(loop.nanoTime(), retryAfterMs);
            }
        }
    }

    void onReject(long request, RejectCause cause, int retryAfterMs) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            reject(submission, cause, retryAfterMs);
        }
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

    /** No barrier of this connection can disprove the attempt, so nothing earlier may follow it. */
    void onUnknown(long request) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            doubt(submission);
            submission.lane.order.onTaken(submission);
            resendAt(submission, loop.nanoTime() + Backoff.afterNs(submission.attempts, 0));
        }
    }

    long work(long nowNs) {
        hasNews = false;
        // Only those that are there now, since a callback may submit more.
        for (int left = unsendable.size(); left > 0 && !unsendable.isEmpty(); left--) {
            Submission submission = unsendable.remove();
            if (takeFromQueue(submission)) {
                rejectUnsent(submission, nowNs);
            }
        }
        if (nowNs >= strandedNs) {
            strandedNs = NEVER;
            returnWaitingCancels();
        }
        long dueNs = sweep(nowNs);
        // Cancels go first. The orders that followed one could otherwise meet the order that it ends.
        sendDelayed(nowNs);
        for (Lane lane : lanes) {
            dueNs = Math.min(dueNs, Math.min(sendLine(lane.order, nowNs), askBarrier(lane, nowNs)));
        }
        dueNs = Math.min(dueNs, Math.min(sendDelayed(nowNs), strandedNs));
        return hasNews ? nowNs : dueNs;
    }

    /** Ends everything, after {@link #onDisconnected}. */
    void failAll() {
        for (Submission oldest = table.oldest(); oldest != null; oldest = table.oldest()) {
            giveUp(oldest);
        }
    }

    private Lane laneOf(int instrument) {
        return lanes[Sharding.shardOf(instrument, lanes.length)];
    }

    /** A new call would pass those in the line, which then end as rejected. That is no end for one that is to be retried, or is still in doubt. */
    private boolean yieldsToTheLine(Submission call) {
        return (sharesSession || settings.retries() == Retries.ALL)
                && CallOrder.takesPart(call)
                && (call.lane.order.hasLine() || call.lane.order.hasLeftBehind());
    }

    /** A sharer has no barrier, so a resend might follow a later action's first attempt. It must not undo one about the same order. */
    private void retireSuperseded(long nowNs) {
        record Order(int account, int instrument, String name) {}
        var byOrder = new HashMap<Order, List<Submission>>();
        for (Submission open : table.all()) {
            if (open.inDoubt && CallOrder.takesPart(open)) {
                Action action = open.action;
                String name = action.isQuote() ? "" : (action.hasRef() ? action.refId : action.clientId).toString();
                List<Submission> earlierCalls = byOrder.computeIfAbsent(
                        new Order(action.account, action.instrument, name), absent -> new ArrayList<>());
                for (Submission earlier : earlierCalls) {
                    if (earlier.state == State.IN_LINE && earlier.hash != open.hash) {
                        retire(earlier, nowNs);
                    }
                }
                earlierCalls.removeIf(earlier -> earlier.state != State.IN_LINE);
                earlierCalls.add(open);
            }
        }
    }

    private void returnWaitingCancels() {
        for (Submission waiting : table.all()) {
            // A callback may have ended it, or put a new submission in its place.
            if (waiting.state == State.QUEUED && waiting.attempts > 0 && !isSentAgain(waiting)) {
                giveUp(waiting);
            }
        }
    }

    private boolean isSentAgain(Submission rejected) {
        boolean stranded = connection == null && strandedNs == NEVER && settings.retries() != Retries.ALL;
        return rejected.inDoubt || (!stranded && settings.retries().resendsRejected(rejected.action.kind));
    }

    private boolean trySend(Submission submission, long nowNs) {
        Action action = submission.action;
        Connection to = connection;
        if (to == null
                || !(to.hasGeneration() || sharesSession || action.kind == ActionKind.CANCEL)
                || !maySendFor.test(action.instrument)
                || overtaking.wouldOvertakeADelayedSweep(submission)) {
            return false;
        }
        boolean resubmission = submission.inDoubt || submission.reused;
        // Past its deadline, a resubmission only asks what became of its ID.
        if (nowNs >= submission.deadlineNs && !(resubmission && to.keepsDeadlines())) {
            return false;
        }
        overtaking.beforeSending(submission);
        Lane lane = submission.lane;
        if (!submission.wasSent) {
            lane.ownAcks.onFirstAttempt(submission);
        }
        to.submit(table.newRequest(submission), action, resubmission, submission.deadlineNs);
        submission.become(State.IN_FLIGHT);
        submission.sentNs = nowNs;
        submission.wasSent = true;
        submission.hadGeneration |= to.hasGeneration();
        observer.onAttempt(submission.tag, action, ++submission.attempts, resubmission);
        return true;
    }

    private long askBarrier(Lane lane, long nowNs) {
        Connection on = connection;
        if (on == null || !on.hasGeneration() || !lane.needsBarrier()) {
            return NEVER;
        }
        long dueNs = lane.barrier.ask(on, nowNs);
        lane.barrier.requireAnswer(on, nowNs);
        return dueNs;
    }

    private long sendLine(CallOrder order, long nowNs) {
        for (Submission passed; (passed = order.firstPassed(overtaking.latestSweepSent())) != null; ) {
            retire(passed, nowNs);
        }
        if (connection != null && nowNs >= order.dueNs()) {
            // No callback runs until all have left, since it might submit a later action.
            var unsent = new ArrayList<Submission>();
            for (Submission next : order.line()) {
                if (!trySend(next, nowNs)) {
                    unsent.add(next);
                }
            }
            for (Submission next : unsent) {
                if (next.state == State.IN_LINE) {
                    rejectUnsent(next, nowNs);
                }
            }
        }
        return connection == null ? NEVER : order.dueNs();
    }

    private long sendDelayed(long nowNs) {
        for (Submission head = delayed.peek(); head != null; head = delayed.peek()) {
            if (head.state != State.DONE && (connection == null || nowNs < head.notBeforeNs)) {
                return connection == null ? NEVER : head.notBeforeNs;
            }
            if (!takeFromQueue(delayed.remove())) {
                continue;
            }
            if (CallOrder.takesPart(head)) {
                giveUp(head);
            } else if (!trySend(head, nowNs)) {
                rejectUnsent(head, nowNs);
            }
        }
        return NEVER;
    }

    /** It can't be sent again. If it was sequenced, the report stream brings its ack. */
    private void retire(Submission passed, long nowNs) {
        if (passed.inDoubt) {
            delay(passed, nowNs + Connection.ANSWER_LIMIT_NS);
        } else {
            giveUp(passed);
        }
    }

    /** Looks at the old ones alone: ends those whose patience is over, and leaves a gateway that owes an answer. */
    private long sweep(long nowNs) {
        long oldAfterNs = Math.min(patience.ns(), Connection.LIMIT_AFTER_STALL_NS);
        Submission oldest = table.oldest();
        if (oldest == null) {
            return NEVER;
        }
        long dueNs = Math.max(nextSweepNs, oldest.submittedNs + oldAfterNs);
        if (nowNs < dueNs) {
            return dueNs;
        }
        nextSweepNs = nowNs + SWEEP_INTERVAL_NS;
        long lastSerial = overtaking.lastSerial();
        long oldestSentNs = NEVER;
        for (Submission old = oldest, newer;
                old != null && old.serial <= lastSerial && nowNs - old.submittedNs >= oldAfterNs;
                old = newer) {
            newer = old.newer;
            if (old.state == State.IN_FLIGHT) {
                oldestSentNs = Math.min(oldestSentNs, old.sentNs);
            }
            if (old.state != State.DONE && nowNs - old.submittedNs >= patience.ns()) {
                expire(old);
            }
        }
        if (connection != null && oldestSentNs != NEVER) {
            connection.requireAnswer(oldestSentNs, nowNs);
        }
        return nextSweepNs;
    }

    private void expire(Submission submission) {
        if (submission.state != State.IN_FLIGHT) {
            giveUp(submission);
        } else if (!submission.overdue) {
            submission.lane.order.onTaken(submission);
            submission.overdue = true;
            overdue++;
            observer.onUnknown(submission.tag, submission.action, submission.attempts);
            listener.onFailed(submission.tag, submission.action, Failure.IN_DOUBT);
        }
    }

    private @Nullable Submission answeredBy(long request) {
        Submission submission = table.inFlight(request);
        return submission == null || dropIfOverdue(submission) ? null : submission;
    }

    private boolean dropIfOverdue(Submission submission) {
        if (!submission.overdue) {
            return false;
        }
        submission.overdue = false;
        overdue--;
        table.close(submission);
        table.recycle(submission);
        return true;
    }

    private void acknowledge(Submission submission, Ack ack, boolean isRepeat) {
        long tag = submission.tag;
        if (!isRepeat) {
            submission.lane.order.onTaken(submission);
        }
        if (close(submission)) {
            table.recycle(submission);
        }
        ack.repeat = isRepeat;
        listener.onAcked(tag, ack);
    }

    private void hold(Submission submission, Ack ack) {
        if (submission.state == State.QUEUED) {
            delayed.remove(submission);
        }
        submission.lane.order.onTaken(submission);
        submission.heldAck = ack.copy();
        submission.become(State.HELD);
    }

    /** If no barrier has passed in time, the ack may be another program's, so the call stays in doubt. */
    private void release(Submission held) {
        Ack ack = Objects.requireNonNull(held.heldAck);
        held.heldAck = null;
        OwnAcks.Verdict verdict = held.lane.ownAcks.judge(held, ack, true);
        if (verdict == OwnAcks.Verdict.UNDECIDED) {
            doubt(held);
            fail(held, Failure.IN_DOUBT);
        } else {
            savePoints.onReport(); // A receipt waits for a save.
            acknowledge(held, ack, verdict == OwnAcks.Verdict.REPEAT);
        }
    }

    private void doubt(Submission submission) {
        observer.onUnknown(submission.tag, submission.action, submission.attempts);
        submission.inDoubt = true;
    }

    private void disprove(Submission lost) {
        lost.inDoubt = false;
        lost.lastReject = Failure.LOST;
        resendAt(lost, loop.nanoTime());
    }

    private void rejectUnsent(Submission submission, long nowNs) {
        if (submission.attempts > 0 && nowNs >= submission.deadlineNs) {
            stopSending(submission);
        } else {
            submission.attempts++;
            reject(submission, RejectCause.UNREACHABLE, 0);
        }
    }

    private void reject(Submission submission, RejectCause cause, int retryAfterMs) {
        observer.onReject(submission.tag, submission.action, submission.attempts, cause);
        submission.lastReject = rejects.of(cause, retryAfterMs);
        if (isSentAgain(submission)) {
            resendAt(submission, loop.nanoTime() + Backoff.afterNs(submission.attempts, retryAfterMs));
        } else {
            giveUp(submission);
        }
    }

    private void resendAt(Submission submission, long notBeforeNs) {
        boolean late = notBeforeNs >= submission.deadlineNs && !submission.inDoubt;
        if (late || settings.retries() == Retries.NONE || notBeforeNs - submission.submittedNs >= patience.ns()) {
            stopSending(submission);
        } else if (CallOrder.takesPart(submission)) {
            submission.notBeforeNs = notBeforeNs;
            submission.become(State.IN_LINE);
        } else {
            delay(submission, notBeforeNs);
        }
    }

    private void delay(Submission submission, long notBeforeNs) {
        submission.become(State.QUEUED);
        submission.notBeforeNs = notBeforeNs;
        delayed.add(submission);
    }

    private void stopSending(Submission submission) {
        if (submission.inDoubt) {
            submission.become(State.LISTENING);
        } else {
            giveUp(submission);
        }
    }

    /** Returns false for one that ended while it was queued. */
    private boolean takeFromQueue(Submission submission) {
        if (submission.state == State.DONE) {
            table.recycle(submission);
            return false;
        }
        submission.become(State.LISTENING);
        return true;
    }

    private void giveUp(Submission submission) {
        if (submission.state == State.HELD) {
            release(submission);
        } else {
            fail(submission, submission.inDoubt ? Failure.IN_DOUBT : submission.lastReject);
        }
    }

    private void fail(Submission submission, Failure failure) {
        if (submission.inDoubt) {
            submission.lane.order.onTaken(submission);
        }
        boolean free = close(submission);
        listener.onFailed(submission.tag, submission.action, failure);
        if (free) {
            table.recycle(submission);
        }
    }

    /** Returns false if a queue still holds it. */
    private boolean close(Submission submission) {
        boolean queued = submission.state == State.QUEUED;
        table.close(submission);
        return !queued;
    }
}
