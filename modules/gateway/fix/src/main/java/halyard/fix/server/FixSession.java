package halyard.fix.server;

import halyard.fix.orders.AllowedTags;
import halyard.fix.orders.OrderEntry;
import halyard.fix.orders.Refusals;
import halyard.fix.session.Arrivals;
import halyard.fix.session.FixThread;
import halyard.fix.session.GuardNews;
import halyard.fix.session.HeldMessages.Held;
import halyard.fix.session.Logon;
import halyard.fix.session.Sequencing;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Header;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Value;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Login;
import halyard.gateway.session.FormerNotes;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Presence;
import halyard.gateway.session.Session;
import halyard.gateway.session.SocketQueue;
import halyard.orders.Generation;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection's life from a good key on: the answer to its Logon, heartbeats, and its Logout. */
final class FixSession implements Sequencing.Listener, OrderEntry.Owner {
    /** What it needs of its connection. */
    interface Socket {
        void logOut(String reason);

        /** Reads what came behind the Logon, which has now been answered. */
        void readOn();

        /** A reset of the numbers is a new logon, since unanswered requests and marks go by the old ones. */
        void startAgain(Message message, Logon logon);
    }

    /** A shard that is slower than this doesn't hold up the others. */
    private static final long SHARDS_LIMIT_NS = 1_000_000_000;

    /** A client that has not asked for the gap by then gets a TestRequest, which it answers only if it ignores the gap. */
    private static final long RESEND_WAIT_NS = 5_000_000_000L;
    /** Many engines count in 32 bits. */
    private static final long MAX_FIRST_NUMBER = 2_000_000_000;
    /** The lowest MsgSeqNum that a report can have. */
    private static final long FIRST_AFTER_LOGON = 2;

    private static final long LOGOUT_LIMIT_NS = 1_000_000_000;

    /** A quiet session's marks still go stale. */
    private static final long MAX_REST_NS = 5_000_000_000L;

    private enum State {
        LOGGING_ON,
        LOGGED_ON,
        LOGGING_OUT,
        CLOSED
    }

    private final FixThread thread;
    private final Socket connection;
    private final Arrivals arrivals;

    private final Set<ThreadShares.SessionId> lateAskers;
    private final ThreadShares.SessionId sessionId;
    private final GatewayCore core;
    private final Logon logon;
    private final Sender sender;
    private final Sequencing sequencing;
    private final OrderEntry orderEntry;
    private final Session session;
    private final CutNews cutNews;
    private final GuardNews guardNews;
    private final Runnable advance = this::advance;
    private final long heartbeatNs;
    private State state = State.LOGGING_ON;
    private long stateNs;
    private long heardNs;
    private long spokeNs;
    private long numberAtTick;
    /** It has been silent for too long, and has been sent a TestRequest. */
    private boolean testing;

    /** The replay waits for the client's ResendRequest, or it would all lie behind the gap, and be asked for again. */
    private boolean awaitsResendRequest;

    /** Why the gateway is logging the client out. It waits only until the journal has the marks that were taken back. */
    private @Nullable String dismissal;

    private boolean probedGap;
    private boolean stirred;

    FixSession(ThreadShares shares, Socket connection, Arrivals arrivals, Sender sender, Login login, Logon logon) {
        thread = shares.thread();
        core = thread.core;
        lateAskers = shares.lateAskers();
        this.connection = connection;
        this.arrivals = arrivals;
        this.sender = sender;
        this.logon = logon;
        sessionId = new ThreadShares.SessionId(login.firm().id(), logon.session(), logon.dropCopy());
        var context = new SessionContext(thread, sender, login, logon, this::stir);
        sequencing = new Sequencing(context, arrivals, this);
        heartbeatNs = TimeUnit.SECONDS.toNanos(logon.heartbeatSeconds());
        stateNs = core.awakeNs();
        orderEntry = new OrderEntry(context, shares.caches(), this);
        session = orderEntry.session;
        guardNews = new GuardNews(session, core.shards.length);
        cutNews = new CutNews(core, orderEntry.marks);
        stir();
    }

    boolean isLoggedOn() {
        return state != State.LOGGING_ON;
    }

    /** A quiet session has no ticks until a message goes either way. */
    void wake() {
        session.timer.wake();
    }

    void onMessage(Message message) {
        wake();
        heardNs = core.awakeNs();
        onInput();
        testing = false;
        Value numberText = message.valueOf(Tag.MSG_SEQ_NUM);
        long number = numberText == null ? -1 : Fields.numberOrNegative(numberText);
        if (isReject(message) && !sequencing.isDuplicate(message, number) && isNews(message, number)) {
            onReject(message, number < logon.number());
            if (state == State.CLOSED) {
                return;
            }
        }
        if (number < (MsgType.of(message) == MsgType.SEQUENCE_RESET ? 0 : 1)) {
            connection.logOut("tag 34 (MsgSeqNum) must be a number from 1 up");
            return;
        }
        if (asksForANewSeries(message)) {
            orderEntry.marks.onNewSeries();
            sequencing.askFromTheFirst();
            stir();
        }
        boolean endsWait = awaitsResendRequest && endsWaitForResendRequest(message);
        checkSendersClock(message);
        try {
            requireCompId(message, Tag.SENDER_COMP_ID, logon.senderCompId());
            requireCompId(message, Tag.TARGET_COMP_ID, logon.targetCompId());
            if (MsgType.of(message) == MsgType.LOGON && Fields.flag(message, Tag.RESET_SEQ_NUM_FLAG)) {
                Logon again = Logon.read(message, logon.key());
                connection.startAgain(message, again.withSession(logon.session()));
            } else if (sequencing.admits(message, number, heardNs)) {
                Deadline deadline = arrivals.newDeadline(message);
                dispatch(message, number, deadline);
                int type = MsgType.of(message);
                if (number < logon.number()) {
                    arrivals.excuseResend();
                } else if (deadline.isShed()
                        && (type == MsgType.NEW_ORDER || type == MsgType.REPLACE)
                        && arrivals.isOverrun(message)) {
                    connection.logOut(SocketQueue.OVERRUN);
                }
            }
        } catch (Malformed e) {
            orderEntry.refusals.malformed(message, number, e);
            if (e.endsSession()) {
                connection.logOut(e.text);
            }
        }
        serveHeld();
        if (endsWait) {
            awaitsResendRequest = false;
            stir();
        }
    }

    /** A client that gave a receipt has read message 1, so the numbers in the marks are of another series than this one's. */
    private boolean asksForANewSeries(Message message) {
        Value first = MsgType.of(message) == MsgType.RESEND_REQUEST ? message.valueOf(Tag.BEGIN_SEQ_NO) : null;
        return first != null && Fields.numberOrNegative(first) == 1 && orderEntry.marks.isBehindGap();
    }

    /** The first message after the Logon's answer takes the session on every shard, so that no earlier connection confirms its reports. */
    private void onInput() {
        boolean hadGeneration = session.tenure.generation() != Generation.NONE;
        session.onInput(arrivals.inputSinceNs());
        if (!hadGeneration && session.tenure.generation() != Generation.NONE) {
            session.tenure.claimAllShards();
        }
    }

    @Override
    public boolean onResendRequest(long first) {
        orderEntry.marks.onResendRequest(first);
        stir();
        return !orderEntry.marks.withdrawEarlierReceiptOf(first) && dismissal == null;
    }

    @Override
    public void onLateResendRequest(long first) {
        lateAskers.add(sessionId);
        dismiss("message " + first + " is no longer kept; log on again, and the reports are replayed");
    }

    @Override
    public void dismiss(String reason) {
        if (!orderEntry.marks.owesWithdrawal()) {
            connection.logOut(reason);
        } else if (dismissal == null) {
            dismissal = reason;
            enter(State.LOGGING_OUT);
        }
    }

    /** Requests wait for the replay's start, so any message will do, unless that has cost this session a logon before. */
    private boolean endsWaitForResendRequest(Message message) {
        char type = MsgType.of(message);
        return !lateAskers.contains(sessionId)
                || type == MsgType.RESEND_REQUEST
                || (type == MsgType.HEARTBEAT && Fields.has(message, Tag.TEST_REQ_ID));
    }

    /** Does what had to wait for an answer from a replica, or until the core could be called. */
    private void advance() {
        stirred = false;
        if (state == State.CLOSED) {
            return;
        }
        orderEntry.marks.advance(isLoggedOn() && !awaitsResendRequest);
        if (isLoggedOn() && cutNews.isOwed()) {
            connection.logOut(OrderEntry.RESUMED); // Only a Logon can say so, and this shard answered too late for it.
            return;
        }
        if (orderEntry.marks.areTakenOver()) {
            connection.logOut("a later connection has the session");
            return;
        }
        if (orderEntry.marks.awaitNotes()) {
            connection.logOut(FormerNotes.UNCOPIED);
            return;
        }
        if (orderEntry.marks.haveMissedAReplay()) {
            connection.logOut("a shard has missed an earlier ReplayAll; log on again, and its reports are replayed");
            return;
        }
        boolean late = core.awakeNs() - stateNs > (state == State.LOGGING_ON ? SHARDS_LIMIT_NS : LOGOUT_LIMIT_NS);
        if (sequencing.holdsResend() && (late || !orderEntry.marks.owesWithdrawal())) {
            sequencing.releaseResend(core.awakeNs());
        }
        if (state == State.LOGGING_ON && orderEntry.marks.areFound(late) && (late || !session.tenure.isRanking())) {
            acceptLogon();
        } else if (state == State.LOGGING_ON && core.awakeNs() - stateNs > Logon.LIMIT_NS) {
            connection.logOut(whyLogonIsLate());
        } else if (state == State.LOGGING_OUT && (late || isSettled())) {
            connection.logOut(Objects.requireNonNullElse(dismissal, "logged out"));
        }
        if (state != State.CLOSED && (orderEntry.release() || state != State.LOGGED_ON || sequencing.holdsResend())) {
            stir();
        }
    }

    private String whyLogonIsLate() {
        if (orderEntry.marks.haveMetFullDisk()) {
            return "a logon must be journaled, and the disks are full; log on again";
        }
        return orderEntry.marks.awaitRank()
                ? "ReplayAll needs shard 0, which has not answered; log on again"
                : "no shard has answered; log on again";
    }

    void onClosed() {
        state = State.CLOSED;
        orderEntry.close();
    }

    private void stir() {
        if (!stirred) {
            stirred = true;
            thread.stir(advance);
        }
    }

    /** Out of turn, since a gap must not keep a clock that was set back from being noticed. */
    private void checkSendersClock(Message message) {
        Value answered = MsgType.of(message) == MsgType.HEARTBEAT ? message.valueOf(Tag.TEST_REQ_ID) : null;
        if (answered != null) {
            arrivals.senderClock.onTestAnswered(answered);
        }
        String question = arrivals.senderClock.question();
        if (question != null) {
            sender.begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, question);
            sender.send();
        }
    }

    private void serveHeld() {
        while (state != State.CLOSED) {
            Held held = sequencing.takeHeld(heardNs);
            if (held == null) {
                return;
            }
            Message message = thread.reader.readAgain(held.frame());
            try {
                if (sequencing.admitsHeld(message)) {
                    dispatch(message, held.number(), held.deadline());
                }
            } catch (Malformed e) {
                orderEntry.refusals.malformed(message, held.number(), e);
            }
        }
    }

    private void dispatch(Message message, long number, Deadline deadline) {
        try {
            serve(message, number, deadline);
        } catch (Malformed e) {
            orderEntry.onMalformed(message, number);
            throw e;
        }
    }

    private void serve(Message message, long number, Deadline deadline) {
        if (isReject(message)) {
            return; // It counted as it was read, and an answer could loop.
        }
        Malformed flaw = thread.reader.flaw();
        if (flaw != null) {
            throw flaw;
        }
        char type = MsgType.of(message);
        Header.check(message);
        switch (type) {
            case MsgType.HEARTBEAT -> {
                AllowedTags.check(message, type);
                if (Fields.has(message, Tag.TEST_REQ_ID)) {
                    orderEntry.marks.onTestAnswered(
                            Fields.required(message, Tag.TEST_REQ_ID), Header.millisOf(message, Tag.SENDING_TIME));
                    stir();
                }
            }
            case MsgType.TEST_REQUEST -> {
                AllowedTags.check(message, type);
                Value id = Fields.required(message, Tag.TEST_REQ_ID);
                sender.begin(MsgType.HEARTBEAT).put(Tag.TEST_REQ_ID, id);
                sender.send();
            }
            case MsgType.LOGOUT -> {
                if (state == State.LOGGED_ON) {
                    if (number < sequencing.expected()) {
                        orderEntry.marks.onLastWord();
                    }
                    enter(State.LOGGING_OUT);
                    stir();
                }
            }
            case MsgType.LOGON -> connection.logOut("a second Logon must have ResetSeqNumFlag");
            default -> {
                if (isNews(message, number)) {
                    orderEntry.onRequest(message, number, deadline);
                }
            }
        }
    }

    /** False for a message from before the Logon that an earlier connection is known to have dealt with. */
    private boolean isNews(Message message, long number) {
        return number > logon.number()
                || !orderEntry.marks.isAnswered(number, Header.millisOf(message, Tag.ORIG_SENDING_TIME));
    }

    private static boolean isReject(Message message) {
        char type = MsgType.of(message);
        return type == MsgType.REJECT || type == MsgType.BUSINESS_REJECT;
    }

    /** It counts out of turn and whatever its flaws. What can't be read of it may mean any report. */
    private void onReject(Message reject, boolean isFromBeforeLogon) {
        Value type = reject.valueOf(Tag.REF_MSG_TYPE);
        Value number = reject.valueOf(Tag.REF_SEQ_NUM);
        Value reason = reject.valueOf(Tag.BUSINESS_REJECT_REASON);
        // An application that has no use for refusals would reject each again, for ever. They change no order.
        boolean isUnsupported = reason != null && Fields.numberOrNegative(reason) == Refusals.UNSUPPORTED_TYPE;
        if (type == null
                || !MsgType.isDefined(type)
                || type.contentEquals(String.valueOf(MsgType.EXECUTION_REPORT))
                || (type.contentEquals(String.valueOf(MsgType.CANCEL_REJECT)) && !isUnsupported)) {
            long rejected = number == null ? -1 : Fields.numberOrNegative(number);
            orderEntry.marks.onReportRejected(rejected);
            long earliest = rejected < 0 && isFromBeforeLogon ? FIRST_AFTER_LOGON : rejected;
            if (earliest > 0 && orderEntry.marks.withdrawEarlierReceiptOf(earliest)) {
                dismiss("that was an earlier connection's report; log on again, and its reports are replayed");
            }
            stir();
        }
    }

    private void acceptLogon() {
        long firstNumber = orderEntry.marks.startNumbers();
        if (logon.hidesNextExpected() && firstNumber > MAX_FIRST_NUMBER) {
            connection.logOut("the session's message numbers are used up; log on with ResetSeqNumFlag");
            return;
        }
        enter(State.LOGGED_ON);
        orderEntry.marks.takeSession();
        heardNs = stateNs;
        sequencing.start(orderEntry.marks.firstUnanswered(), logon.number(), firstNumber, stateNs);
        Draft answer = sender.begin(MsgType.LOGON)
                .put(Tag.ENCRYPT_METHOD, 0)
                .put(Tag.HEART_BT_INT, logon.heartbeatSeconds())
                .putFlag(Tag.RESET_SEQ_NUM_FLAG, logon.resets());
        if (logon.nextExpected() > 0) {
            answer.put(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, sequencing.expected());
        }
        answer.putFlag(Tag.HISTORY_CHANGED, cutNews.isOwed()).putFlag(Tag.FIRST_LOGON, orderEntry.marks.areNew());
        if (logon.graceMs() > 0) {
            answer.put(Tag.CANCEL_ON_DISCONNECT_MS, logon.graceMs());
        }
        if (logon.isNamed()) {
            answer.put(Tag.ORDER_SESSION, logon.session());
        }
        sender.send();
        cutNews.send(sender);
        awaitsResendRequest = logon.hidesNextExpected();
        if (awaitsResendRequest) {
            sequencing.askForGapBeforeLogon();
        }
        orderEntry.marks.advance(!awaitsResendRequest);
        if (logon.graceMs() > 0) {
            sender.begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, "guard"); // Its answer puts the option in force.
            sender.send();
        }
        connection.readOn();
        session.tenure.onAnswer(); // What came with the Logon shows nothing.
    }

    /** A session that logs out with everything confirmed gets no repeats at its next logon. */
    private boolean isSettled() {
        if (dismissal != null) {
            return !orderEntry.marks.owesWithdrawal();
        }
        if (!orderEntry.requests.isEmpty()) {
            return false;
        }
        orderEntry.marks.askForReceipt(sequencing.expected(), true);
        return orderEntry.marks.areSettled();
    }

    @Override
    public void tick() {
        long nowNs = core.awakeNs();
        orderEntry.requests.answerOverdue();
        if (isLoggedOn()) {
            orderEntry.marks.keepCeilingAhead();
        }
        if (orderEntry.marks.hasWork() || orderEntry.lists.hasWork()) {
            stir();
        }
        if (state != State.LOGGED_ON) {
            return;
        }
        long patienceNs = patienceNs();
        if (nowNs - heardNs > 2 * patienceNs) {
            connection.logOut("nothing came in answer to a TestRequest");
            return;
        }
        if (awaitsResendRequest && !probedGap && nowNs - stateNs > RESEND_WAIT_NS) {
            probedGap = true;
            sender.begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, "gap");
            sender.send();
        }
        orderEntry.marks.askForReceipt(orderEntry.requests.firstUnanswered(sequencing.expected()), false);
        if (nowNs - heardNs > patienceNs && !testing) {
            testing = true;
            sender.begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, "silent");
            sender.send();
        }
        boolean lacksGuard = guardNews.send(sender, nowNs);
        if (!testing && sender.nextNumber() == numberAtTick && nowNs >= heartbeatDueNs()) {
            sender.begin(MsgType.HEARTBEAT);
            sender.send();
        }
        if (sender.nextNumber() != numberAtTick) {
            numberAtTick = sender.nextNumber();
            spokeNs = nowNs;
        } else if (isQuiet() && !lacksGuard) {
            session.timer.restFor(Math.min(MAX_REST_NS, Math.min(heartbeatDueNs(), heardNs + patienceNs) - nowNs));
        }
    }

    private boolean isQuiet() {
        return !awaitsResendRequest
                && !stirred
                && orderEntry.requests.isEmpty()
                && orderEntry.marks.areSettled()
                && sender.outbox.backlog() == 0;
    }

    private long heartbeatDueNs() {
        return spokeNs + heartbeatNs - heartbeatNs / 10;
    }

    @Override
    public void logOut(String reason) {
        connection.logOut(reason);
    }

    @Override
    public long responsiveForNs() {
        if (state == State.LOGGING_ON) {
            return Presence.RESPONSIVE_NS;
        }
        // One that has yet to answer the guard's TestRequest may have given this logon up.
        long untilNs =
                session.tenure.hasSpokenSinceAnswer() ? heardNs + patienceNs() : stateNs + Presence.RESPONSIVE_NS;
        return untilNs - core.awakeNs();
    }

    /** The allowance on top of the interval is for the way, and for a client whose timer ticks once a second. */
    private long patienceNs() {
        return heartbeatNs + Math.max(heartbeatNs / 5, TimeUnit.MILLISECONDS.toNanos(1200));
    }

    private void enter(State next) {
        state = next;
        stateNs = core.awakeNs();
    }

    /** One that is missing or empty gets a Reject in its turn, and the session goes on. */
    private static void requireCompId(Message message, int tag, String expected) {
        Value value = message.valueOf(tag);
        if (value != null && value.length() > 0 && !value.contentEquals(expected)) {
            throw new Malformed(tag, Malformed.WRONG_COMP_ID, "must be " + expected + ", as in the Logon");
        }
    }
}
