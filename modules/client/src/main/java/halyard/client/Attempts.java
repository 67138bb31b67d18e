package halyard.client;

import halyard.client.Submission.State;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a submission leaves, and when it leaves again. It leaves at once or is rejected, but for an {@link Intermission}.
 * Only what {@link Retries} names is sent again, and only as its shard's {@link CallOrder} allows.
 */
final class Attempts {
    /** A cancel waits for a move to the next gateway. When that takes longer, its caller should know. */
    private static final long LONGEST_MOVE_NS = 1_000_000_000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final Comparator<Submission> BY_TIME_DUE = Comparator.<Submission>comparingLong(
                    submission -> submission.notBeforeNs)
            .thenComparingLong(submission -> submission.serial);

    final Intermission intermission;

    private final Loop loop;
    private final ClientSettings settings;
    private final Patience patience;
    private final AttemptObserver observer;
    private final IntPredicate maySendFor;
    private final SubmissionTable table;
    private final Overtaking overtaking;
    private final Outcomes outcomes;
    private final Rejects rejects = new Rejects();
    /** Rejected in the next turn, so that no callback runs inside {@code submit}. */
    private final ArrayDeque<Submission> unsendable = new ArrayDeque<>();
    /** Cancels to be sent again, and passed actions in doubt, which end unless a report settles them first. */
    private final PriorityQueue<Submission> delayed = new PriorityQueue<>(BY_TIME_DUE);

    private boolean sharesSession;
    private @Nullable Connection connection;
    /** When a move will have taken too long, if the client is in the middle of one. */
    private long strandedNs;

    private boolean hasNews;

    Attempts(
            Loop loop,
            ClientSettings settings,
            Patience patience,
            AttemptObserver observer,
            IntPredicate maySendFor,
            SubmissionTable table,
            Overtaking overtaking,
            Outcomes outcomes) {
        this.loop = loop;
        this.settings = settings;
        this.patience = patience;
        this.observer = observer;
        this.maySendFor = maySendFor;
        this.table = table;
        this.overtaking = overtaking;
        this.outcomes = outcomes;
        intermission = new Intermission(table);
        strandedNs = loop.nanoTime() + LONGEST_MOVE_NS;
    }

    /** Whether a submission has not left at once since the last turn. */
    boolean hasNews() {
        return hasNews;
    }

    void shareSession() {
        sharesSession = true;
    }

    /** The first attempt leaves at once, or else is rejected in the next turn. */
    void start(Submission submission, long nowNs) {
        if (intermission.isOn()) {
            intermission.add(submission);
        } else if (yieldsToTheLine(submission) || !trySend(submission, nowNs)) {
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
    }

    void onConnected(Connection connection) {
        this.connection = connection;
        strandedNs = NEVER;
        intermission.onConnected(loop.nanoTime());
    }

    /** Starts the calls that have waited, behind any resends. No callback runs meanwhile. */
    void endIntermission(long nowNs) {
        for (Submission call; (call = intermission.release()) != null; ) {
            if (takeFromQueue(call)) {
                start(call, nowNs);
            }
        }
    }

    void onDisconnected() {
        connection = null;
        long nowNs = loop.nanoTime();
        strandedNs = nowNs + LONGEST_MOVE_NS;
        // In a storm they are tens of thousands, and none is in the cache. So each is visited once.
        for (Submission open = table.oldest(), next; open != null; open = next) {
            next = open.newer;
            boolean wasInFlight = open.state == State.IN_FLIGHT && !outcomes.dropIfOverdue(open);
            if (wasInFlight) {
                outcomes.doubt(open);
            }
            boolean awaitsWord = wasInFlight || open.state == State.IN_LINE || open.state == State.LISTENING;
            if (awaitsWord && open.inDoubt && CallOrder.takesPart(open) && !sharesSession) {
                open.become(State.LEFT_BEHIND);
            } else if (wasInFlight) {
                resendAt(open, nowNs);
            }
        }
        if (sharesSession) {
            retireSuperseded(nowNs);
        }
    }

    /** No barrier of this connection can disprove the attempt, so nothing earlier may follow it. */
    void onUnknown(Submission submission) {
        outcomes.doubt(submission);
        submission.lane.order.onTaken(submission);
        resendAt(submission, loop.nanoTime() + Backoff.afterNs(submission.attempts, 0));
    }

    void reject(Submission submission, RejectCause cause, int retryAfterMs) {
        observer.onReject(submission.tag, submission.action, submission.attempts, cause);
        submission.lastReject = rejects.of(cause, retryAfterMs);
        if (isSentAgain(submission)) {
            resendAt(submission, loop.nanoTime() + Backoff.afterNs(submission.attempts, retryAfterMs));
        } else {
            outcomes.giveUp(submission);
        }
    }

    void disprove(Submission lost) {
        lost.inDoubt = false;
        lost.lastReject = Failure.LOST;
        resendAt(lost, loop.nanoTime());
    }

    void hold(Submission submission, Ack ack) {
        if (submission.state == State.QUEUED) {
            delayed.remove(submission);
        }
        submission.lane.order.onTaken(submission);
        submission.heldAck = ack.copy();
        submission.become(State.HELD);
    }

    long work(Lane[] lanes, long nowNs) {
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
        long dueNs = outcomes.sweep(connection, overtaking.lastSerial(), nowNs);
        // Cancels go first. The orders that followed one could otherwise meet the order that it ends.
        sendDelayed(nowNs);
        for (Lane lane : lanes) {
            dueNs = Math.min(dueNs, Math.min(sendLine(lane.order, nowNs), askBarrier(lane, nowNs)));
        }
        dueNs = Math.min(dueNs, Math.min(sendDelayed(nowNs), strandedNs));
        if (nowNs >= intermission.endNs()) {
            endIntermission(nowNs);
        }
        return hasNews ? nowNs : Math.min(dueNs, intermission.endNs());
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
        var laterIds = new HashMap<Order, Set<Long>>();
        var superseded = new ArrayDeque<Submission>();
        List<Submission> calls = table.all();
        for (int i = calls.size() - 1; i >= 0; i--) {
            Submission call = calls.get(i);
            if (CallOrder.takesPart(call)) {
                Action action = call.action;
                String name = action.isQuote() ? "" : (action.hasRef() ? action.refId : action.clientId).toString();
                Set<Long> inDoubt = laterIds.computeIfAbsent(
                        new Order(action.account, action.instrument, name), absent -> new HashSet<>());
                if (inDoubt.size() > (inDoubt.contains(call.hash) ? 1 : 0)) {
                    superseded.addFirst(call);
                }
                if (call.inDoubt) {
                    inDoubt.add(call.hash);
                }
            }
        }
        for (Submission call : superseded) {
            if (call.state == State.IN_LINE) {
                retire(call, nowNs);
            }
        }
    }

    private void returnWaitingCancels() {
        for (Submission waiting : table.all()) {
            // A callback may have ended it, or put a new submission in its place.
            if (waiting.state == State.QUEUED && waiting.attempts > 0 && !isSentAgain(waiting)) {
                outcomes.giveUp(waiting);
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
                outcomes.giveUp(head);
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
            outcomes.giveUp(passed);
        }
    }

    private void rejectUnsent(Submission submission, long nowNs) {
        if (submission.attempts > 0 && nowNs >= submission.deadlineNs) {
            stopSending(submission);
        } else {
            submission.attempts++;
            reject(submission, RejectCause.UNREACHABLE, 0);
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
            outcomes.giveUp(submission);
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
}
