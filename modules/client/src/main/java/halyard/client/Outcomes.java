package halyard.client;

import halyard.client.Submission.State;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ends each submission once, with what is true of it then, and tells its caller within the patience. */
final class Outcomes {
    private static final long SWEEP_INTERVAL_NS = 10_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final SubmissionTable table;
    private final Patience patience;
    private final ClientListener listener;
    private final AttemptObserver observer;
    private final SavePoints savePoints;

    private int overdue;
    /** All older ones are overdue too. In an overload they are thousands, and a sweep must not visit them again. */
    private @Nullable Submission newestOverdue;

    private long nextSweepNs;
    private long noAnswerOwedUntilNs;

    Outcomes(
            SubmissionTable table,
            Patience patience,
            ClientListener listener,
            AttemptObserver observer,
            SavePoints savePoints) {
        this.table = table;
        this.patience = patience;
        this.listener = listener;
        this.observer = observer;
        this.savePoints = savePoints;
    }

    /** The submissions whose callers have had no answer. */
    int outstanding() {
        return table.size() - overdue;
    }

    /** Looks at the old ones alone: ends those whose patience is over, and leaves a gateway that owes an answer. */
    long sweep(@Nullable Connection connection, long lastSerial, long nowNs) {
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
        for (Submission old = oldestUntold();
                old != null && old.serial <= lastSerial && nowNs - old.submittedNs >= patience.ns();
                old = oldestUntold()) {
            expire(old);
        }
        if (connection != null && nowNs >= noAnswerOwedUntilNs) {
            long sentNs = oldestSendingNs(nowNs);
            noAnswerOwedUntilNs = sentNs + Connection.LIMIT_AFTER_STALL_NS;
            connection.requireAnswer(sentNs, nowNs);
        }
        return nextSweepNs;
    }

    private @Nullable Submission oldestUntold() {
        return newestOverdue == null ? table.oldest() : newestOverdue.newer;
    }

    /** Of the attempts in flight, or now if there is none. None was sent before its submission. */
    private long oldestSendingNs(long nowNs) {
        long sentNs = nowNs;
        for (Submission open = table.oldest(); open != null && open.submittedNs < sentNs; open = open.newer) {
            if (open.state == State.IN_FLIGHT) {
                sentNs = Math.min(sentNs, open.sentNs);
            }
        }
        return sentNs;
    }

    @Nullable
    Submission answeredBy(long request) {
        Submission submission = table.inFlight(request);
        return submission == null || dropIfOverdue(submission) ? null : submission;
    }

    boolean dropIfOverdue(Submission submission) {
        if (!submission.overdue) {
            return false;
        }
        submission.overdue = false;
        overdue--;
        if (submission.equals(newestOverdue)) {
            newestOverdue = submission.older;
        }
        table.close(submission);
        table.recycle(submission);
        return true;
    }

    void acknowledge(Submission submission, Ack ack, boolean isRepeat) {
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

    /** If no barrier has passed in time, the ack may be another program's, so the call stays in doubt. */
    void release(Submission held) {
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

    void doubt(Submission submission) {
        observer.onUnknown(submission.tag, submission.action, submission.attempts);
        submission.inDoubt = true;
    }

    void giveUp(Submission submission) {
        if (submission.state == State.HELD) {
            release(submission);
        } else {
            fail(submission, submission.inDoubt ? Failure.IN_DOUBT : submission.lastReject);
        }
    }

    void fail(Submission submission, Failure failure) {
        if (submission.inDoubt) {
            submission.lane.order.onTaken(submission);
        }
        boolean free = close(submission);
        listener.onFailed(submission.tag, submission.action, failure);
        if (free) {
            table.recycle(submission);
        }
    }

    private void expire(Submission submission) {
        if (submission.state != State.IN_FLIGHT) {
            giveUp(submission);
        } else {
            submission.lane.order.onTaken(submission);
            submission.overdue = true;
            overdue++;
            newestOverdue = submission;
            observer.onUnknown(submission.tag, submission.action, submission.attempts);
            listener.onFailed(submission.tag, submission.action, Failure.IN_DOUBT);
        }
    }

    /** Returns false if a queue still holds it. */
    private boolean close(Submission submission) {
        boolean queued = submission.state == State.QUEUED;
        table.close(submission);
        return !queued;
    }
}
