package halyard.client;

import halyard.client.Submission.State;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** Opens a submission for each action, and finds those that a gateway's answer is for. {@link Attempts} sends them, and {@link Outcomes} ends them. */
final class Submissions {
    private static final long NEVER = Long.MAX_VALUE;

    private final Loop loop;
    private final ClientSettings settings;
    private final AttemptObserver observer;
    private final LongSupplier requests;
    private final SubmissionTable table;
    private final Overtaking overtaking;
    private final AttemptTags attemptTags;
    private final Outcomes outcomes;
    private final Attempts attempts;

    /** By shard. Until the first logon, one stands for all. */
    private Lane[] lanes;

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
        this.observer = observer;
        this.requests = requests;
        long seed = loop.random().nextLong();
        table = new SubmissionTable(seed);
        attemptTags = new AttemptTags(seed);
        overtaking = new Overtaking(settings.session());
        outcomes = new Outcomes(table, patience, listener, observer, savePoints);
        attempts = new Attempts(loop, settings, patience, observer, maySendFor, table, overtaking, outcomes);
        lanes = new Lane[] {new Lane(new Barrier(0, requests))};
    }

    Intermission intermission() {
        return attempts.intermission;
    }

    /** For a request that must not pass earlier calls. */
    void endIntermission() {
        attempts.endIntermission(loop.nanoTime());
    }

    Overtaking overtaking() {
        return overtaking;
    }

    /** Those whose callers have had no answer. */
    int size() {
        return outcomes.outstanding();
    }

    /** Whether a submission has not left at once since the last turn. */
    boolean hasNews() {
        return attempts.hasNews();
    }

    void reserve(int count) {
        table.reserve(Math.min(count, settings.window()));
    }

    void shareSession() {
        attempts.shareSession();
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
        attempts.start(submission, nowNs);
        return true;
    }

    static int limitFor(ActionKind kind, int window) {
        return kind == ActionKind.CANCEL ? window + window / 8 : window;
    }

    void onConnected(Connection connection) {
        attempts.onConnected(connection);
    }

    void onDisconnected() {
        for (Lane lane : lanes) {
            lane.onDisconnected();
        }
        attempts.onDisconnected();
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
            if (!awaitsItsOwn && answered.state != State.HELD && !outcomes.dropIfOverdue(answered)) {
                OwnAcks.Verdict verdict = !isGatewaysRepeat && ack.request == answered.request && answered.wasSent
                        ? OwnAcks.Verdict.OWN
                        : ownAcks.judge(answered, ack, isSaidUsed);
                if (verdict == OwnAcks.Verdict.UNDECIDED) {
                    attempts.hold(answered, ack);
                } else {
                    outcomes.acknowledge(answered, ack, verdict == OwnAcks.Verdict.REPEAT);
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
        for (Submission open : lane.takeAwaitingBarrier()) {
            if (open.state == State.HELD) {
                outcomes.release(open);
            } else if (open.state == State.LEFT_BEHIND) {
                attempts.disprove(open);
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
        Submission submission = outcomes.answeredBy(request);
        if (submission != null) {
            attempts.reject(submission, cause, retryAfterMs);
        }
    }

    void onInvalid(long request, String reason) {
        Submission submission = outcomes.answeredBy(request);
        if (submission != null) {
            observer.onInvalid(submission.tag, submission.action, submission.attempts, reason);
            outcomes.fail(
                    submission,
                    submission.inDoubt ? new Failure(Failure.Kind.UNKNOWN, null, reason) : Failure.invalid(reason));
        }
    }

    void onUnknown(long request) {
        Submission submission = outcomes.answeredBy(request);
        if (submission != null) {
            attempts.onUnknown(submission);
        }
    }

    long work(long nowNs) {
        return attempts.work(lanes, nowNs);
    }

    /** Ends everything, after {@link #onDisconnected}. */
    void failAll() {
        for (Submission oldest = table.oldest(); oldest != null; oldest = table.oldest()) {
            outcomes.giveUp(oldest);
        }
    }

    private Lane laneOf(int instrument) {
        return lanes[Sharding.shardOf(instrument, lanes.length)];
    }
}
