package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.RejectCause;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes each submitted action to one answer within the patience. An action leaves at once or is rejected: the gateway has
 * the only queue. Only what {@link Retries} names is sent again, and only as {@link Overtaking} and {@link Resends} allow.
 */
final class Submissions {
    /** Lets the resumed report stream settle what it can before anything is resubmitted. */
    private static final long RESUME_GRACE_NS = 2_000_000;

    /** A cancel waits for a move to the next gateway. When that takes longer, its caller should know. */
    private static final long LONGEST_MOVE_NS = 1_000_000_000;

    private static final long SWEEP_INTERVAL_NS = 10_000_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Comparator<Submission> BY_TIME_DUE = Comparator.<Submission>comparingLong(
                    submission -> submission.notBeforeNs)
            .thenComparingLong(submission -> submission.serial);

    private final Loop loop;
    /** Hears the instrument of each action that this client's own attempt made, cancels aside. */
    private final IntConsumer onActed;

    private final ClientSettings settings;
    private final Patience patience;
    private final ClientListener listener;
    private final AttemptObserver observer;
    private final IntUnaryOperator shardOf;
    private final IntPredicate maySendFor;
    private final SubmissionTable table;
    private final Rejects rejects = new Rejects();
    /** Rejected in the next turn, so that no callback runs inside {@code submit}. */
    private final ArrayDeque<Submission> unsendable = new ArrayDeque<>();

    private final List<Resends> resendsByShard = new ArrayList<>();
    /** Those that wait only for their time: cancels, rejected actions and retired ones. */
    private final PriorityQueue<Submission> delayed = new PriorityQueue<>(BY_TIME_DUE);

    private final Doubted doubted = new Doubted();
    private final Overtaking overtaking;
    private final AttemptTags attemptTags;

    private @Nullable Connection connection;
    /** When a move will have taken too long, if the client is in the middle of one. */
    private long strandedNs;

    private int overdue;
    private long nextSweepNs;

    /** {@code maySendFor} says whether an instrument's actions may leave now. */
    Submissions(
            Loop loop,
            ClientSettings settings,
            Patience patience,
            ClientListener listener,
            AttemptObserver observer,
            IntUnaryOperator shardOf,
            IntPredicate maySendFor,
            IntConsumer onActed) {
        this.onActed = onActed;
        this.loop = loop;
        this.settings = settings;
        this.patience = patience;
        this.listener = listener;
        this.observer = observer;
        this.shardOf = shardOf;
        this.maySendFor = maySendFor;
        long seed = loop.random().nextLong();
        table = new SubmissionTable(seed);
        attemptTags = new AttemptTags(seed);
        overtaking = new Overtaking(seed, settings.session(), table);
        strandedNs = loop.nanoTime() + LONGEST_MOVE_NS;
    }

    Overtaking overtaking() {
        return overtaking;
    }

    /** Those whose callers have had no answer. */
    int size() {
        return table.size() - overdue;
    }

    boolean hasUnsendable() {
        return !unsendable.isEmpty();
    }

    void reserve(int count) {
        table.reserve(Math.min(count, settings.window()));
    }

    boolean submit(Action action, long tag, boolean reused, long submittedNs, long deadlineNs, long nowNs) {
        if (table.size() >= limitFor(action.kind, settings.window())) {
            return false;
        }
        Submission submission = table.open(action);
        submission.tag = tag;
        submission.action.attemptTag = attemptTags.next();
        overtaking.open(submission);
        submission.submittedNs = submittedNs;
        submission.deadlineNs = switch (action.kind) {
            case CANCEL -> NEVER;
            case REDUCE -> submittedNs + settings.orderLifeNs(); // It can't enter the market, so a retry starts afresh.
            case NEW, REPLACE -> deadlineNs;
        };
        submission.attempts = 0;
        submission.wasSent = false;
        submission.inDoubt = false;
        submission.isPassed = false;
        submission.retired = false;
        submission.reused |= reused;
        submission.lastReject = Failure.NO_GATEWAY;
        if (doubted.blocks(action) || !trySend(submission, nowNs)) {
            submission.state = Submission.State.QUEUED;
            unsendable.add(submission);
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
        strandedNs = loop.nanoTime() + LONGEST_MOVE_NS;
        long resumeNs = loop.nanoTime() + RESUME_GRACE_NS;
        for (Submission submission : table.all()) {
            if (submission.state == Submission.State.IN_FLIGHT && !dropIfOverdue(submission)) {
                doubt(submission, resumeNs);
            }
        }
    }

    /** One ack answers every submission with its ID, but for those that are sure of an answer of their own. */
    void onAck(Ack ack) {
        long lastSerial = overtaking.lastSerial();
        boolean wasUsed = ack.repeat || ack.isEarlier;
        for (Submission answered = table.answeredBy(ack, Long.MIN_VALUE, lastSerial); answered != null; ) {
            long tag = answered.tag;
            long serial = answered.serial;
            boolean mayHaveTwin = answered.reused;
            boolean awaitsItsOwn = ack.namesAnother(answered.request)
                    && !answered.inDoubt
                    && answered.state == Submission.State.IN_FLIGHT;
            if (!awaitsItsOwn && !dropIfOverdue(answered)) {
                ack.repeat =
                        ack.attemptTag == Action.NO_ATTEMPT ? wasUsed : ack.attemptTag != answered.action.attemptTag;
                wasUsed = true;
                if (!ack.repeat && ack.kind != ActionKind.CANCEL) {
                    onActed.accept(ack.instrument);
                    resendsOf(answered).onSequenced(answered);
                }
                if (close(answered)) {
                    table.recycle(answered);
                }
                listener.onAcked(tag, ack);
            }
            answered = mayHaveTwin ? table.answeredBy(ack, serial, lastSerial) : null;
        }
    }

    void onReject(long request, RejectCause cause, int retryAfterMs) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            resendsOf(submission).onRejected(submission);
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

    void onUnknown(long request) {
        Submission submission = answeredBy(request);
        if (submission != null) {
            doubt(submission, loop.nanoTime() + Backoff.afterNs(submission.attempts, 0));
        }
    }

    long work(long nowNs) {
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
        long dueNs = Math.min(Math.min(sweep(nowNs), resend(nowNs)), strandedNs);
        return unsendable.isEmpty() ? dueNs : nowNs;
    }

    /** Fails everything, after {@link #onDisconnected}. */
    void failAll() {
        for (Submission oldest = table.oldest(); oldest != null; oldest = table.oldest()) {
            giveUp(oldest);
        }
    }

    private void returnWaitingCancels() {
        for (Submission waiting : table.all()) {
            // A callback may have ended it, or put a new submission in its place.
            if (waiting.state == Submission.State.QUEUED && waiting.attempts > 0 && !isSentAgain(waiting)) {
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
        if (to == null || !maySendFor.test(action.instrument) || overtaking.wouldOvertakeADelayedSweep(submission)) {
            return false;
        }
        boolean resubmission = submission.inDoubt || submission.reused;
        // Past its deadline, a resubmission only asks what became of its ID.
        if (nowNs >= submission.deadlineNs && !(resubmission && to.keepsDeadlines())) {
            return false;
        }
        overtaking.sendSweepsBefore(submission);
        to.submit(table.newRequest(submission), action, resubmission, submission.deadlineNs);
        submission.state = Submission.State.IN_FLIGHT;
        submission.sentNs = nowNs;
        submission.wasSent = true;
        overtaking.onSent(submission);
        resendsOf(submission).onSent(submission);
        observer.onAttempt(submission.tag, action, ++submission.attempts, resubmission);
        return true;
    }

    private Resends resendsOf(Submission sent) {
        int shard = shardOf.applyAsInt(sent.action.instrument);
        while (resendsByShard.size() <= shard) {
            resendsByShard.add(new Resends());
        }
        return resendsByShard.get(shard);
    }

    private long resend(long nowNs) {
        long dueNs = NEVER;
        for (int shard = 0; shard < resendsByShard.size() && connection != null; shard++) {
            Resends resends = resendsByShard.get(shard);
            if (resends.beginsRound(nowNs)) {
                for (Submission next = resends.next(nowNs); next != null; next = resends.next(nowNs)) {
                    sendDelayedBefore(next, nowNs);
                    takeTurn(next, nowNs);
                }
            }
            dueNs = Math.min(dueNs, resends.dueNs());
        }
        return Math.min(dueNs, sendDelayed(nowNs));
    }

    /** A cancel stays ahead of the orders that followed it, which could otherwise meet the one that it ends. */
    private void sendDelayedBefore(Submission next, long nowNs) {
        for (Submission head = delayed.peek();
                head != null && head.notBeforeNs <= nowNs && BY_TIME_DUE.compare(head, next) < 0;
                head = delayed.peek()) {
            takeTurn(delayed.remove(), nowNs);
        }
    }

    private long sendDelayed(long nowNs) {
        for (Submission head = delayed.peek(); head != null; head = delayed.peek()) {
            if (head.state != Submission.State.DONE && (connection == null || nowNs < head.notBeforeNs)) {
                return connection == null ? NEVER : head.notBeforeNs;
            }
            takeTurn(delayed.remove(), nowNs);
        }
        return NEVER;
    }

    private void takeTurn(Submission submission, long nowNs) {
        if (!takeFromQueue(submission)) {
            return;
        }
        if (submission.overtaken || (submission.isPassed && settings.retries() != Retries.ALL)) {
            retire(submission, nowNs);
        } else if (!trySend(submission, nowNs)) {
            rejectUnsent(submission, nowNs);
        }
    }

    /** If it was sequenced, the report stream brings its ack. Nothing needs to wait for it meanwhile. */
    private void retire(Submission overtaken, long nowNs) {
        if (overtaken.retired || !overtaken.inDoubt) {
            giveUp(overtaken);
        } else {
            overtaken.retired = true;
            doubted.remove(overtaken);
            resendAt(overtaken, nowNs + Connection.ANSWER_LIMIT_NS);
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
            if (old.state == Submission.State.IN_FLIGHT) {
                oldestSentNs = Math.min(oldestSentNs, old.sentNs);
            }
            if (old.state != Submission.State.DONE && nowNs - old.submittedNs >= patience.ns()) {
                expire(old);
            }
        }
        if (connection != null && oldestSentNs != NEVER) {
            connection.requireAnswer(oldestSentNs, nowNs);
        }
        return nextSweepNs;
    }

    private void expire(Submission submission) {
        if (submission.state != Submission.State.IN_FLIGHT) {
            giveUp(submission);
        } else if (!submission.overdue) {
            doubted.remove(submission);
            resendsOf(submission).stopAwaiting(submission);
            submission.overdue = true;
            overdue++;
            observer.onUnknown(submission.tag, submission.action, submission.attempts);
            listener.onFailed(submission.tag, submission.action, unknown(submission));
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
        overtaking.close(submission);
        table.close(submission);
        table.recycle(submission);
        return true;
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

    private void doubt(Submission submission, long resendNs) {
        observer.onUnknown(submission.tag, submission.action, submission.attempts);
        submission.inDoubt = true;
        doubted.add(submission);
        resendsOf(submission).onUnknown(submission);
        if (settings.retries() == Retries.NONE) {
            stopSending(submission);
        } else {
            resendAt(submission, resendNs);
        }
    }

    private void resendAt(Submission submission, long notBeforeNs) {
        boolean late = notBeforeNs >= submission.deadlineNs && !submission.inDoubt;
        if (late || notBeforeNs - submission.submittedNs >= patience.ns()) {
            stopSending(submission);
            return;
        }
        submission.state = Submission.State.QUEUED;
        submission.notBeforeNs = notBeforeNs;
        if (submission.inDoubt && !submission.retired && Resends.takesPart(submission)) {
            resendsOf(submission).add(submission);
        } else {
            delayed.add(submission);
        }
    }

    private void stopSending(Submission submission) {
        if (submission.inDoubt) {
            submission.state = Submission.State.LISTENING;
        } else {
            giveUp(submission);
        }
    }

    /** Returns false for one that ended while it was queued. */
    private boolean takeFromQueue(Submission submission) {
        if (submission.state == Submission.State.DONE) {
            table.recycle(submission);
            return false;
        }
        submission.state = Submission.State.LISTENING;
        return true;
    }

    private void giveUp(Submission submission) {
        fail(submission, submission.inDoubt ? unknown(submission) : submission.lastReject);
    }

    private static Failure unknown(Submission submission) {
        return submission.overtaken ? Failure.OVERTAKEN : Failure.IN_DOUBT;
    }

    private void fail(Submission submission, Failure failure) {
        boolean free = close(submission);
        listener.onFailed(submission.tag, submission.action, failure);
        if (free) {
            table.recycle(submission);
        }
    }

    /** Returns false if a queue still holds it. */
    private boolean close(Submission submission) {
        boolean queued = submission.state == Submission.State.QUEUED;
        doubted.remove(submission);
        if (submission.wasSent) {
            resendsOf(submission).stopAwaiting(submission);
        }
        overtaking.close(submission);
        table.close(submission);
        return !queued;
    }
}
